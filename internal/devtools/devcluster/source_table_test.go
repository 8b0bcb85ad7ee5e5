package devcluster

import "testing"

func TestLookupsShareScansAndIgnoreEarlierOnes(t *testing.T) {
	const connectionCount = 100
	sockets, scanCount := map[portPair]*Process{}, 0
	table := newSourceTable(func() map[portPair]*Process {
		if scanCount++; scanCount == 1 {
			return nil // as if the kernel had skipped the sockets
		}
		return sockets
	})
	// The second node reuses the ports of the first. Connections from odd ports have already closed.
	for _, node := range []*Process{{Name: "node1"}, {Name: "node2"}} {
		scanCount = 0
		var lookups []func() *Process
		for port := range connectionCount {
			if port%2 == 0 {
				sockets[portPair{source: port}] = node
			}
			lookups = append(lookups, table.newLookup(portPair{source: port}))
		}
		for port, findSource := range lookups {
			if source, expected := findSource(), sockets[portPair{source: port}]; source != expected {
				t.Fatalf("%s: port %d has source %p, expected %p", node.Name, port, source, expected)
			}
		}
		if scanCount != scansPerLookup {
			t.Errorf("%d lookups made %d scans, expected %d", connectionCount, scanCount, scansPerLookup)
		}
	}
}
