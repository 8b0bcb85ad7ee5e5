package rangestate

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// newAgedState returns a range of the main job with 15 runs.
func newAgedState() *State {
	state := NewState(keyspace.Descriptor{ID: 5000, Span: keyspace.NewPrefixSpan("m/0500/"), Epoch: 1})
	for index := range int64(15) {
		stored := manifest.Table{ObjectSize: 50e6, Offset: 3e6 * index, OldestGeneration: 20}
		stored.Info = table.Info{Size: 300e3, MetadataSize: 9000, Checksum: 1 << 31, EntryCount: 3500}
		span := keyspace.Span{Start: "m/0500/00000000/h/20270108/120000", End: "m/0500/99999999/state\x00"}
		state.Manifest = state.Manifest.AddRun(manifest.Run{{Table: stored, Span: span, Bytes: stored.Info.Size}})
	}
	return state
}

func BenchmarkEncodeAgedState(b *testing.B) {
	state, buffer := newAgedState(), new(bytes.Buffer)
	for b.Loop() {
		buffer.Reset()
		codec.MarshalInto(buffer, state)
	}
	b.ReportMetric(float64(buffer.Len()), "bytes")
}

// BenchmarkApplyRangeDeletions decodes and applies a deletion for each of many meters of one range.
func BenchmarkApplyRangeDeletions(b *testing.B) {
	for _, meterCount := range []uint64{2800, 28_000, 280_000} {
		b.Run(fmt.Sprint(meterCount), func(b *testing.B) {
			var entries [][]byte
			for meter := range meterCount {
				span := keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprintf("m/0500/%08d/h/", meter*7919%meterCount)))
				command := &DeleteRange{Span: span, ID: kv.OperationID{Sequence: meter}, IsNumbered: true, ShouldPurge: true}
				entries = append(entries, EncodeCommand(&Command{DeleteRange: command}))
			}
			for b.Loop() {
				state, deduplicator := newAgedState(), &Deduplicator{}
				for _, entry := range entries {
					command, _ := DecodeCommand(entry)
					_, state = ApplyDeleteRange(state, deduplicator, command.DeleteRange)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(meterCount), "ns/deletion")
		})
	}
}
