package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/codec"
	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/replica"
)

// RaftStatus is the Raft state of one local replica, which may have no data.
type RaftStatus struct {
	RangeID   keyspace.RangeID
	ReplicaID keyspace.ReplicaID
	consensus.Status
}

// ListRaftStatuses lets the simulator and tests compare what replicas hold with what they have acknowledged.
func (m *Manager) ListRaftStatuses() (statuses []RaftStatus) {
	m.visitSlots(func(s *slot) {
		statuses = append(statuses, RaftStatus{RangeID: s.rangeID, ReplicaID: s.replica.GetID(), Status: s.replica.GetRaftStatus()})
	})
	return statuses
}

// DecodeEnvelopes lets a simulated network read the payload of a Raft frame. The entries alias payload.
func DecodeEnvelopes(payload []byte) (envelopes []replica.Envelope, err error) {
	for reader := codec.NewReader(payload); reader.HasMore(); {
		envelope := replica.Envelope{Message: &consensus.Message{}}
		if err := readEnvelope(&reader, &envelope); err != nil {
			return nil, err
		}
		envelopes = append(envelopes, envelope)
	}
	return envelopes, nil
}

// OmitRanges lets a simulated network remove the messages of some ranges from the payload of a Raft frame.
func OmitRanges(payload []byte, rangeIDs []keyspace.RangeID) (kept []byte, _ error) {
	for reader := codec.NewReader(payload); reader.HasMore(); {
		envelope, remaining := replica.Envelope{Message: &consensus.Message{}}, reader.GetRemaining()
		if err := readEnvelope(&reader, &envelope); err != nil {
			return nil, err
		}
		if !slices.Contains(rangeIDs, envelope.RangeID) {
			kept = append(kept, remaining[:len(remaining)-len(reader.GetRemaining())]...)
		}
	}
	return kept, nil
}

// ListCommands returns the commands among a message's entries.
func ListCommands(message *consensus.Message) (commands []*rangestate.Command) {
	for _, entry := range message.Entries {
		if len(entry.Data) == 0 || rangestate.IsWriteBatch(entry.Data) {
			continue
		}
		if command, err := rangestate.DecodeCommand(entry.Data); err == nil {
			commands = append(commands, command)
		}
	}
	return commands
}
