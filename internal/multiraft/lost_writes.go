package multiraft

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/curlew-grid/tierkv/internal/consensus"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/rangestate"
	"github.com/curlew-grid/tierkv/internal/replica"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/table"
	"github.com/curlew-grid/tierkv/internal/vfs"
)

// LostWritesDirectory keeps the hot data of replicas whose range has continued from a disk that was rolled back.
// Only an operator deletes it.
const LostWritesDirectory = "lost-writes"

// exportedWrite is a line of input for `tierkv batch write`.
type exportedWrite struct {
	KeyHex   string  `json:"key_hex"`
	ValueHex *string `json:"value_hex,omitempty"`
	IsDelete bool    `json:"delete,omitempty"`
}

// rangeTermStarts has the first committed entry of each of a range's recent terms.
type rangeTermStarts struct {
	RangeID    keyspace.RangeID     `cbor:"1,keyasint"`
	TermStarts []consensus.Position `cbor:"2,keyasint"`
}

var listTermStartsMethod = kv.Method[kv.Empty, rangeTermStarts]{Name: "range.list_term_starts", IsReadOnly: true}

func (s *slot) listTermStarts(nodeapi.RangeTarget, kv.Empty) (rangeTermStarts, error) {
	answer := rangeTermStarts{RangeID: s.rangeID}
	s.run(func(r *replica.Replica) { answer.TermStarts = r.GetTermStarts() })
	return answer, nil
}

// saveLostWritesBeforeRemoval compares the log of a replica that has missed its removal, since no append or snapshot does.
// It does not wait for a range without a leader, which may need this node for a new member.
func (s *slot) saveLostWritesBeforeRemoval() error {
	m := s.worker.manager
	var state *rangestate.State
	s.run(func(r *replica.Replica) {
		if r.GetLeaderNode() == 0 {
			state = r.GetState()
		}
	})
	if state != nil {
		answer, err := router.CallRange(m.Router, listTermStartsMethod, state.Descriptor.Span.Start, kv.Empty{}, m.getDeadline(stepTimeout))
		if err == nil && answer.RangeID == s.rangeID {
			s.run(func(r *replica.Replica) { r.CompareTermStarts(answer.TermStarts) })
		}
	}
	err := s.saveLostWrites()
	s.run(func(r *replica.Replica) {
		if err == nil && r.HasUnsavedConflict() {
			err = replica.ErrConflictUnsaved
		}
	})
	return err
}

// saveLostWrites reports a conflict of committed entries, and exports the replica's hot data, which may be the last
// copy of the writes that the leader lacks (I15). Only then may a snapshot replace it.
func (s *slot) saveLostWrites() error {
	m := s.worker.manager
	s.acquireLease()
	defer s.releaseLease()
	var conflictIndex keyspace.LogIndex
	var capture replica.Capture
	var name string
	s.run(func(r *replica.Replica) {
		if conflictIndex = r.GetUnsavedConflict(); conflictIndex != 0 {
			applied := r.GetApplied()
			capture, name = r.CaptureState(), path.Join(LostWritesDirectory, fmt.Sprintf("range-%d-%d-%d.jsonl", s.rangeID, applied.Term, applied.Index))
		}
	})
	if conflictIndex == 0 {
		return nil
	}
	defer capture.View.Release()
	proof := fmt.Errorf("node %d and the leader of range %d have committed different entries at index %d", m.NodeID, s.rangeID, conflictIndex)
	var err error
	if m.RecordLostWrites != nil {
		err = m.RecordLostWrites(proof)
	}
	if err == nil && s.rangeID != keyspace.SystemRangeID {
		err = m.exportHotData(&capture, name)
	}
	if err != nil {
		m.Logger.Error("cannot save the writes that a range has lost", "proof", proof, "error", err)
		return err
	}
	m.Logger.Error("a range has lost acknowledged writes, because another node served from an old copy of its disk", "proof", proof)
	s.run(func(r *replica.Replica) { r.MarkConflictSaved() })
	return nil
}

func (m *Manager) exportHotData(capture *replica.Capture, name string) error {
	if err := m.FS.CreateDirectory(LostWritesDirectory); err != nil {
		return err
	}
	temporaryName := name + ".tmp"
	file, err := m.FS.Create(temporaryName)
	if err != nil {
		return err
	}
	if err := errors.Join(writeHotData(capture, vfs.NewAppender(file)), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, m.FS.Remove(temporaryName))
	}
	if err := m.FS.Rename(temporaryName, name); err != nil {
		return err
	}
	return m.FS.SyncDirectory(LostWritesDirectory)
}

// exportSink implements rangestate.Sink. Its encoder's bufio.Writer keeps the first error for Flush.
type exportSink struct{ encoder *json.Encoder }

func (s exportSink) Put(key, value []byte) {
	_ = s.encoder.Encode(exportedWrite{KeyHex: hex.EncodeToString(key), ValueHex: new(hex.EncodeToString(value))})
}

func (s exportSink) Delete(key []byte) {
	_ = s.encoder.Encode(exportedWrite{KeyHex: hex.EncodeToString(key), IsDelete: true})
}

// writeHotData ends with the writes of the log's tail, since the replica may not have learned of their commit.
func writeHotData(capture *replica.Capture, output io.Writer) error {
	view, buffered := &capture.View, bufio.NewWriterSize(output, 64<<10)
	span, sink := view.State.Descriptor.Span, exportSink{json.NewEncoder(buffered)}
	entries := table.Merge(table.Forward, append(view.OpenMemtables(span, table.Forward), view.Hot.NewIterator(span, table.Forward))...)
	defer table.Close(entries)
	for entries.Next() {
		if key, value, isTombstone := entries.GetEntry(); isTombstone {
			sink.Delete(key)
		} else {
			sink.Put(key, value)
		}
	}
	scope := view.State.GetWriteScope()
	deduplicator, err := rangestate.DecodeDeduplicator(capture.Checkpoint.Deduplication)
	for _, entry := range capture.Checkpoint.Entries {
		if err == nil && rangestate.IsWriteBatch(entry.Data) {
			_, err = rangestate.ApplyWriteBatch(&scope, deduplicator, entry.Data, sink, nil)
		}
	}
	return errors.Join(err, entries.GetError(), buffered.Flush())
}
