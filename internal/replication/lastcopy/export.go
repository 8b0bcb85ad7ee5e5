package lastcopy

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/replica"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// LostWritesDirectory keeps the writes of replicas whose range has continued without them.
// Only an operator deletes it.
const LostWritesDirectory = "lost-writes"

// The files of one replica's export.
const (
	writesSuffix    = ".jsonl"
	deletionsSuffix = ".range-deletions"
	temporarySuffix = ".tmp"
)

// exportedWrite is a line of input for `tierkv batch write`.
type exportedWrite struct {
	KeyHex   string  `json:"key_hex"`
	ValueHex *string `json:"value_hex,omitempty"`
	IsDelete bool    `json:"delete,omitempty"`
	// IsLost keeps that command from undoing later writes of the key. Release 0.5 refuses a line with it.
	IsLost bool `json:"lost,omitempty"`
}

type exportedSpan struct {
	StartHex string `json:"start_hex"`
	EndHex   string `json:"end_hex"`
}

// newLineWriter returns the function that encodes the lines of an export.
func (k *Keeper) newLineWriter(output io.Writer) writeVisitor {
	encoder, isLost := json.NewEncoder(output), k.ActiveVersion.Supports(version.Cluster6)
	return func(key, value []byte, isDelete bool) error {
		line := exportedWrite{KeyHex: hex.EncodeToString(key), IsDelete: isDelete, IsLost: isLost}
		if !isDelete {
			line.ValueHex = new(hex.EncodeToString(value))
		}
		return encoder.Encode(line)
	}
}

// ExportReplicas writes the data of all user ranges to LostWritesDirectory. mayHaveUploaded is as in ExportCapture.
func (k *Keeper) ExportReplicas(mayHaveUploaded bool) error {
	isUserRange := func(status ReplicaStatus) bool { return status.State.Descriptor.ID != keyspace.SystemRangeID }
	for _, holder := range k.Host.SelectReplicas(isUserRange) {
		if err := k.ExportReplica(holder, mayHaveUploaded); err != nil {
			return err
		}
	}
	return nil
}

// ExportReplica is ExportCapture for the current data of holder, if it has any.
func (k *Keeper) ExportReplica(holder Replica, mayHaveUploaded bool) error {
	capture := holder.CaptureData(nil)
	if capture == nil {
		return nil
	}
	defer capture.View.Release()
	return k.ExportCapture(capture, mayHaveUploaded)
}

// ExportCapture exports the hot data, and ends with the log's tail, since the replica may not have learned of its
// commit. If lost writes may have been uploaded and evicted, a later task adds those, since a snapshot must not wait
// for the bucket (I5).
func (k *Keeper) ExportCapture(capture *replica.Capture, mayHaveUploaded bool) error {
	saved, view := &capture.Checkpoint, capture.View.IncludeUnverified()
	baseName := formatExportName(saved)
	k.exports.fileMutex.Lock()
	defer k.exports.fileMutex.Unlock()
	tail, err := replayTail(saved)
	if err == nil {
		err = k.FS.CreateDirectory(LostWritesDirectory)
	}
	if err == nil {
		err = k.replaceExportFile(baseName+writesSuffix, temporarySuffix, func(output io.Writer) error {
			return visitNewestWrites(&view, tail, k.newLineWriter(output))
		})
	}
	if err == nil && len(tail.deletedSpans) > 0 {
		err = k.replaceExportFile(baseName+deletionsSuffix, temporarySuffix, func(output io.Writer) error {
			return writeDeletions(tail, output)
		})
	}
	if err != nil || !mayHaveUploaded {
		return err
	}
	evicted := view.SelectEvictedRuns()
	for _, span := range tail.deletedSpans {
		evicted = evicted.DeleteSpan(span, false)
	}
	return k.addPendingExport(baseName, evicted)
}

func formatExportName(saved *replica.Checkpoint) string {
	name := fmt.Sprintf("range-%d-%d-%d", saved.RangeID, saved.Applied.Term, saved.Applied.Index)
	return path.Join(LostWritesDirectory, name)
}

// RefreshExportBytes returns the size of LostWritesDirectory, which counts against the disk limit.
func (k *Keeper) RefreshExportBytes() int64 {
	if k.exports.byteCount.Load() > 0 {
		// An operator may have deleted files.
		k.measureExports()
	}
	return k.exports.byteCount.Load()
}

// DiskLimits relates the disk limit to the exports.
type DiskLimits struct {
	// CountedBytes is the result of RefreshExportBytes that the current limit counts.
	CountedBytes int64
	// These are the disk limit if LostWritesDirectory were empty, and if it had at least one byte.
	WithoutExports, WithExports int64
}

// SetDiskLimits follows each change of the disk limit.
func (k *Keeper) SetDiskLimits(limits DiskLimits) { k.exports.limits.Store(&limits) }

// measureExports keeps the last size if a file is renamed meanwhile.
func (k *Keeper) measureExports() {
	if byteCount, err := vfs.MeasureFiles(k.FS, LostWritesDirectory); err == nil {
		k.exports.byteCount.Store(byteCount)
	}
}

// replaceExportFile durably gives name the output of write, or leaves it unchanged. suffix names the temporary file.
func (k *Keeper) replaceExportFile(name, suffix string, write func(io.Writer) error) error {
	temporaryName := name + suffix
	defer k.measureExports()
	file, err := k.FS.Create(temporaryName)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(vfs.NewAppender(file), 64<<10)
	if err := errors.Join(write(buffered), buffered.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, k.FS.Remove(temporaryName))
	}
	if err := k.FS.Rename(temporaryName, name); err != nil {
		return err
	}
	return k.FS.SyncDirectory(LostWritesDirectory)
}

// exportedTail is the effect of a replica's unapplied entries.
type exportedTail struct {
	// writes omits those that a later entry has removed.
	writes []effect.Write
	// deletedSpans lists the range deletions, and hidden has the same spans.
	deletedSpans []keyspace.Span
	hidden       deletion.Map
}

func replayTail(saved *replica.Checkpoint) (*exportedTail, error) {
	tail := new(exportedTail)
	_, err := rangestate.ReplayLog(saved.State, saved.Deduplication, saved.Entries, tail.handleEffect)
	return tail, err
}

func (t *exportedTail) handleEffect(_ *rangestate.Step, change effect.Effect) (rangestate.Verdict, error) {
	switch change := change.(type) {
	case effect.KeysWritten:
		t.writes = append(t.writes, change.Writes...)
	case effect.SpanDeleted:
		t.deletedSpans, t.hidden = append(t.deletedSpans, change.Span), t.hidden.Add(change.Span)
		t.writes = slices.DeleteFunc(t.writes, func(write effect.Write) bool { return change.Span.Contains(write.Key) })
	case effect.SpanReplaced, effect.DataExpired:
		// The earlier writes stay. These entries may have been aborted, and the cluster can repeat them.
	case effect.RowsImported:
		// The operator has the import's files.
	case effect.GenerationSealed, effect.ColdTablesChanged, effect.UploadProgressed, effect.GCEpochAdvanced,
		effect.OperationBegun, effect.RangeSplit, effect.RangeFrozen, effect.MergeCommitted, effect.MembersChanged,
		effect.DigestRequested:
	}
	return rangestate.AcceptEntry, nil
}

// writeVisitor receives a key and a value that are valid only during the call.
type writeVisitor func(key, value []byte, isDelete bool) error

// visitEntries closes entries.
func visitEntries(entries table.Iterator, visit writeVisitor) (err error) {
	defer table.Close(entries)
	for err == nil && entries.Next() {
		err = visit(entries.GetEntry())
	}
	return errors.Join(err, entries.GetError())
}

// visitAppliedWrites omits the keys that tail deletes.
func visitAppliedWrites(view *replica.View, tail *exportedTail, visit writeVisitor) error {
	span := view.State.Descriptor.Span
	merged := view.NewHotIterator(span, table.Forward)
	return visitEntries(tail.hidden.Filter(merged, span, 0, table.Forward), visit)
}

// writeDeletions lists the range deletions of tail, which `tierkv batch write` cannot repeat. The state has no record
// of the applied ones: its purges are wider, and include span recoveries, imports and deletions that the cluster has
// too.
func writeDeletions(tail *exportedTail, output io.Writer) error {
	for _, span := range tail.deletedSpans {
		line := exportedSpan{hex.EncodeToString([]byte(span.Start)), hex.EncodeToString([]byte(span.End))}
		if err := json.NewEncoder(output).Encode(line); err != nil {
			return err
		}
	}
	return nil
}
