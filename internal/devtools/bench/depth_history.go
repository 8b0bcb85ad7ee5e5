package bench

import (
	"bytes"
	"context"
	"math/rand/v2"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	storedReadingSize = 73
	coldTableSize     = 64 << 20
	// readingsPerUpload is a meter's share of an upload of the reference range.
	readingsPerUpload = 290
	// One reading of each correctionInterval is overwritten or deleted, at a random later time.
	correctionInterval = 1000
)

// uploadsPerRun is the shape that size-tiered compaction gives a manifest, oldest run first.
var uploadsPerRun = []uint32{125, 125, 125, 25, 25, 25, 5, 5, 5, 1, 1, 1}

// deepHistory defines the cold data of one range: half a year of readings for each meter, and its state.
type deepHistory struct {
	schema
	readingCount uint32 // of each meter
}

func newDeepHistory(byteCount int64, seed uint64) deepHistory {
	h := deepHistory{schema: schema{runID: seed}}
	for _, uploadCount := range uploadsPerRun {
		h.readingCount += uploadCount * readingsPerUpload
	}
	h.meterCount = uint32(byteCount / storedReadingSize / int64(h.readingCount))
	return h
}

// getCorrection returns the corrected reading of the interval that holds readingIndex, and the reading at whose time
// the correction was written. That may lie beyond the history.
func (h deepHistory) getCorrection(meter, readingIndex uint32) (correctedIndex, writeIndex uint32) {
	first := readingIndex - readingIndex%correctionInterval
	hash := h.hashWrite(record{kindHistory, meter, first}, 0)
	correctedIndex = first + uint32(hash)%correctionInterval
	return correctedIndex, correctedIndex + 1 + uint32(hash>>32)%(h.readingCount-first)
}

// getVersion returns the version of a reading just before the time of reading endIndex.
func (h deepHistory) getVersion(r record, endIndex uint32) version {
	correctedIndex, writeIndex := h.getCorrection(r.meter, r.readingIndex)
	if correctedIndex == r.readingIndex && writeIndex < endIndex {
		return 1
	}
	return 0
}

// writeBackup stores the history as a backup, and returns its manifest.
func (h deepHistory) writeBackup(ctx context.Context, location backup.Location) (m manifest.Manifest, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	random, runs := rand.New(rand.NewPCG(h.runID, 0)), make([]manifest.Run, len(uploadsPerRun))
	var writtenCount uint32
	for runIndex, uploadCount := range uploadsPerRun {
		first, end := writtenCount, writtenCount+uploadCount*readingsPerUpload
		metersPerTable := coldTableSize / storedReadingSize / (end - first)
		runs[runIndex], writtenCount = make(manifest.Run, (h.meterCount+metersPerTable-1)/metersPerTable), end
		for tableIndex := range runs[runIndex] {
			id, firstMeter := manifest.NewObjectID(0, random), uint32(tableIndex)*metersPerTable
			tasks.Go(func() error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				reference, data, err := h.buildTable(firstMeter, min(firstMeter+metersPerTable, h.meterCount), first, end)
				if err != nil {
					return err
				}
				reference.Table.Object = id
				runs[runIndex][tableIndex] = reference
				return backup.WriteGeneratedObject(location, id, data)
			})
		}
	}
	if err := tasks.Wait(); err != nil {
		return m, err
	}
	for _, run := range runs {
		m = m.AddRun(run)
	}
	return m, backup.WriteGeneratedCatalog(location, m)
}

// buildTable returns what the meters [firstMeter, endMeter) wrote at the times of the readings [first, end).
func (h deepHistory) buildTable(firstMeter, endMeter, first, end uint32) (manifest.Reference, []byte, error) {
	output := bytes.NewBuffer(make([]byte, 0, (endMeter-firstMeter)*(end-first)*storedReadingSize*9/8))
	writer, buffer := table.NewWriter(output, table.ColdOptions), make([]byte, 0, maxKeySize+valueSize)
	addRecord := func(r record, v version) {
		key := h.appendKey(buffer, r)
		writer.Add(key, h.appendValue(key[len(key):], r, v), h.isDelete(r, v))
	}
	for meter := firstMeter; meter < endMeter; meter++ {
		for readingIndex := uint32(0); readingIndex < first; readingIndex += correctionInterval {
			correctedIndex, writeIndex := h.getCorrection(meter, readingIndex)
			if correctedIndex < first && first <= writeIndex && writeIndex < end {
				addRecord(record{kindTiered, meter, correctedIndex}, 1)
			}
		}
		for r := (record{kindTiered, meter, first}); r.readingIndex < end; r.readingIndex++ {
			addRecord(r, h.getVersion(r, end))
		}
		addRecord(record{kind: kindState, meter: meter}, version(end))
	}
	info, err := writer.Finish()
	span := keyspace.NewPrefixSpan(keyspace.Key(h.appendMeterPrefix(nil, endMeter-1)))
	span.Start = keyspace.Key(h.appendMeterPrefix(nil, firstMeter))
	stored := manifest.Table{ObjectSize: info.Size, Info: info}
	return manifest.Reference{Table: stored, Span: span, Bytes: info.Size}, output.Bytes(), err
}
