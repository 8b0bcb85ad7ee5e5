package transport

import (
	"net"

	"github.com/prometheus/client_golang/prometheus"
)

// CallerKind is the label under which a ClientListener counts the bytes of a connection.
type CallerKind string

// A connection is a CallerClient until SetCallerKind.
const (
	CallerClient CallerKind = "client"
	CallerNode   CallerKind = "node"
)

// byteCounters holds the counters of one CallerKind.
type byteCounters struct{ received, sent prometheus.Counter }

func newSocketBytesMetric() *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "tierkv_client_socket_bytes_total",
		Help: "Bytes on the connections of clients and of other nodes' routers, without TCP and TLS headers.",
	}, []string{"caller", "direction"})
}

// SetCallerKind labels the later bytes of a connection from a ClientListener. It ignores any other connection.
func SetCallerKind(connection net.Conn, kind CallerKind) {
	if accepted, isCounted := connection.(*prefixedConnection); isCounted {
		metric := accepted.listener.socketBytes
		accepted.byteCounters.Store(&byteCounters{
			received: metric.WithLabelValues(string(kind), "received"),
			sent:     metric.WithLabelValues(string(kind), "sent"),
		})
	}
}
