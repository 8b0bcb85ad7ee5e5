package replicarecord

import (
	"encoding/binary"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
)

// LogUpdate is one replica's part of a WAL record. Its entries replace the log from their first index on.
type LogUpdate struct {
	RangeID   keyspace.RangeID
	ReplicaID keyspace.ReplicaID
	HardState consensus.HardState
	Entries   []consensus.Entry
}

// AppendLogUpdate appends the encoding of update to record.
func AppendLogUpdate(record []byte, update LogUpdate) []byte {
	state := update.HardState
	for _, field := range [...]uint64{uint64(update.RangeID), uint64(update.ReplicaID), uint64(state.Term), uint64(state.Vote), uint64(state.Commit)} {
		record = binary.AppendUvarint(record, field)
	}
	return consensus.AppendEntries(record, update.Entries)
}

// ReadLogUpdate decodes one update. It appends the entries to entryBuffer, and their data aliases the reader's.
func ReadLogUpdate(reader *codec.Reader, entryBuffer []consensus.Entry) (LogUpdate, error) {
	update := LogUpdate{
		RangeID: keyspace.RangeID(reader.ReadUvarint()), ReplicaID: keyspace.ReplicaID(reader.ReadUvarint()),
		HardState: consensus.HardState{
			Term: keyspace.Term(reader.ReadUvarint()), Vote: keyspace.ReplicaID(reader.ReadUvarint()), Commit: keyspace.LogIndex(reader.ReadUvarint()),
		},
		Entries: consensus.ReadEntries(reader, entryBuffer),
	}
	if err := reader.GetError(); err != nil {
		return LogUpdate{}, fmt.Errorf("log update of range %d: %w", update.RangeID, err)
	}
	return update, nil
}
