package consensus

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// benchmarkRange drives three groups with instant syncs and no checks.
type benchmarkRange [3]Group

// benchmarkBuffers are shared by all ranges, as a worker's are.
type benchmarkBuffers struct {
	output  Output
	message Message
	frame   []byte
	pending []int
}

func (r *benchmarkRange) runUntilIdle(buffers *benchmarkBuffers) {
	pending := append(buffers.pending[:0], 0)
	for next := 0; next < len(pending); next++ {
		group, output := r[pending[next]], &buffers.output
		group.TakeOutput(output)
		frame := buffers.frame[:0]
		for _, messages := range [][]Message{output.Messages, output.SyncedMessages} {
			for i := range messages {
				frame = AppendMessage(frame, &messages[i])
			}
		}
		if output.SyncToken != 0 {
			group.MarkSynced(output.SyncToken)
			pending = append(pending, pending[next])
		}
		for entry, isCommitted := group.GetNextCommitted(); isCommitted; entry, isCommitted = group.GetNextCommitted() {
			group.MarkApplied(nil)
			group.CompactLog(entry.Index - 1)
		}
		for reader := codec.NewReader(frame); reader.HasMore(); {
			ReadMessage(&reader, &buffers.message)
			r[buffers.message.To-1].Step(&buffers.message)
			pending = append(pending, int(buffers.message.To-1))
		}
		buffers.frame, buffers.pending = frame, pending
	}
}

// BenchmarkReplicateEntry measures one 160-byte entry on three replicas, message encoding included, in turn on 12,000 ranges.
func BenchmarkReplicateEntry(b *testing.B) {
	for _, core := range cores {
		b.Run(core.name, func(b *testing.B) {
			var buffers benchmarkBuffers
			ranges, members := make([]benchmarkRange, 12000), listVoterMembers(3)
			for i := range ranges {
				for j, member := range members {
					ranges[i][j] = core.newGroup(Config{ID: member.ID, Members: members, Applied: initialPosition})
				}
				ranges[i][0].Campaign()
				ranges[i].runUntilIdle(&buffers)
			}
			data := make([]byte, 160)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				r := &ranges[i%len(ranges)]
				position, _ := r[0].Propose(data)
				if r.runUntilIdle(&buffers); r[0].GetStatus().Commit != position.Index {
					b.Fatalf("entry %d is not committed", position.Index)
				}
			}
		})
	}
}
