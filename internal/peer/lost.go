package peer

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

func (m *Manager) isLost(id keyspace.NodeID) bool {
	return m.options.IsLost != nil && m.options.IsLost(id)
}

// rejectLostNode answers a heartbeat at once, so that lost voters that return together stop before they can serve.
func (m *Manager) rejectLostNode(header frameHeader, payload []byte) {
	var message heartbeat
	if header.kind == frameHeartbeat && codec.Unmarshal(payload, &message) == nil && !message.IsReceiverLost {
		m.sendFrame(frameHeartbeat, header.from, message.Address, codec.Marshal(heartbeat{IsReceiverLost: true}))
	}
}

func (m *Manager) retireLostNode(reporter keyspace.NodeID) {
	m.retireNode(fmt.Errorf("node %d reports that `tierkv recover range` has removed node %d", reporter, m.options.NodeID))
}
