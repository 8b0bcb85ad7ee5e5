package peer

import (
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// ErrLost is wrapped by the reason for which a node retires after a recovery. The node's ID follows its text.
var ErrLost = errors.New("`tierkv recover range` has removed node")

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
	m.retireNode(fmt.Errorf("node %d reports that %w %d", reporter, ErrLost, m.options.NodeID))
}
