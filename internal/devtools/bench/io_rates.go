package bench

import "fmt"

// IORates counts, per second and over all nodes, the operations that batching amortizes.
// A socket write is at least one packet.
type IORates struct {
	WALSyncs     float64 `json:"wal_syncs"`
	PeerWrites   float64 `json:"peer_writes"`
	ClientReads  float64 `json:"client_reads"`
	ClientWrites float64 `json:"client_writes"`
}

func measureIORates(getRate func(name string, labels ...string) float64) IORates {
	return IORates{
		WALSyncs:     getRate("tierkv_wal_syncs_total"),
		PeerWrites:   getRate("tierkv_transport_writes_total"),
		ClientReads:  getRate("tierkv_client_socket_reads_total"),
		ClientWrites: getRate("tierkv_client_socket_writes_total"),
	}
}

func (r IORates) formatPerThousandPuts(putsPerSecond float64) string {
	if putsPerSecond == 0 {
		return "no put was acknowledged"
	}
	factor := 1000 / putsPerSecond
	return fmt.Sprintf("%.1f WAL syncs, %.1f socket writes to peers, %.1f reads from and %.1f writes to clients",
		r.WALSyncs*factor, r.PeerWrites*factor, r.ClientReads*factor, r.ClientWrites*factor)
}
