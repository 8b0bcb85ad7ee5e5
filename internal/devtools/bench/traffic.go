package bench

import "fmt"

const (
	metricPeerBytes         = "tierkv_transport_sent_bytes_total"
	metricClientSocketBytes = "tierkv_client_socket_bytes_total"
)

// TrafficRates holds the network bytes per second of all nodes, without TCP and TLS headers and object storage.
type TrafficRates struct {
	Replication float64 `json:"replication"`
	NodeCalls   float64 `json:"node_calls"`
	Requests    float64 `json:"requests"`
	Responses   float64 `json:"responses"`
	// BetweenZones counts all traffic between nodes, and a part of the requests and responses. Shares with zones measure
	// that part. Otherwise it is that of clients that are spread evenly over up to three zones.
	BetweenZones float64 `json:"between_zones"`
}

func measureTrafficRates(getRate func(name string, labels ...string) float64, nodeCount int) TrafficRates {
	rates := TrafficRates{
		Replication: getRate(metricPeerBytes),
		NodeCalls:   getRate(metricClientSocketBytes, `caller="node"`),
		Requests:    getRate(metricClientSocketBytes, `caller="client"`, `direction="received"`),
		Responses:   getRate(metricClientSocketBytes, `caller="client"`, `direction="sent"`),
	}
	const zoneCount = 3
	rates.setRemoteShare(1 - 1/float64(min(max(nodeCount, 1), zoneCount)))
	return rates
}

func (r *TrafficRates) setRemoteShare(share float64) {
	r.BetweenZones = r.Replication + r.NodeCalls + share*(r.Requests+r.Responses)
}

func (r TrafficRates) formatPerPut(putsPerSecond float64) string {
	if putsPerSecond == 0 {
		return "no put was acknowledged"
	}
	return fmt.Sprintf("%.0f between zones; replication %.0f, calls between nodes %.0f, requests %.0f, responses %.0f",
		r.BetweenZones/putsPerSecond, r.Replication/putsPerSecond, r.NodeCalls/putsPerSecond,
		r.Requests/putsPerSecond, r.Responses/putsPerSecond)
}
