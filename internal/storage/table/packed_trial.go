package table

import (
	"github.com/curlew-grid/tierkv/internal/base/columnar"
	"github.com/curlew-grid/tierkv/internal/base/invariant"
)

// A Writer that packs blocks encodes one now and then with S2 too. That trial decides for the next blocks of similar values.
const (
	// packedBlockFactor enlarges packed blocks. Their constant bytes then weigh less, and a get does not expand them.
	packedBlockFactor = 2
	// packedTrialPeriod blocks follow a trial.
	packedTrialPeriod = 64
	// A block with fewer rows is mostly constant bytes, which S2 also compresses.
	minPackedRowCount = 4
	// The last block of a table is a trial only if it has minTrialRowCount rows.
	minTrialRowCount = 16
)

// packedTrial is the outcome of the last trial for a valueClass.
type packedTrial struct {
	remainingCount int
	isPreferred    bool
	// sizeRatio is the packed size for 1,024 bytes of keys and values.
	sizeRatio int
}

// packingState is the part of a Writer that packs blocks.
type packingState struct {
	packedEncoder
	// trial decides about the rows of packedEncoder.
	trial   *packedTrial
	scratch []byte
}

// tryStageRow adds a row to a block that may become a packed one. After false the open block, if any, is a row block.
func (w *Writer) tryStageRow(key, value []byte, isTombstone bool) bool {
	p := w.packing
	if p.rowCount == 0 {
		if w.index.isVersion1 {
			return false
		}
		p.trial = &w.trial.findClass(value).packed
		if p.trial.remainingCount > 0 && !p.trial.isPreferred {
			p.trial.remainingCount--
			return false
		}
	}
	if !p.tryAddRow(key, value, isTombstone) {
		if p.rowCount > 0 {
			// The next blocks of such values would probably be copied twice too.
			*p.trial = packedTrial{remainingCount: packedTrialPeriod}
			w.convertStagedRows()
			p.resetRows()
		}
		return false
	}
	w.blockDataBytes += len(key) + len(value)
	if w.blockDataBytes >= packedBlockFactor*w.options.BlockSize || p.rowCount == maxPackedRowCount {
		w.finishStagedBlock(true)
	}
	return true
}

// convertStagedRows copies the staged rows to the open row block.
func (w *Writer) convertStagedRows() {
	var previousKey []byte
	w.packing.visitRows(func(key, value []byte, isTombstone bool) {
		w.entries = appendEntry(w.entries, key, value, isTombstone, CountSharedPrefix(previousKey, key))
		w.encoder.addRow(len(w.entries), len(key), len(value))
		previousKey = key
	})
}

// finishStagedBlock writes the staged rows in the better form. isFull is false for the last block of a table.
func (w *Writer) finishStagedBlock(isFull bool) {
	p := w.packing
	defer p.resetRows()
	isTypical := isFull || p.rowCount >= minTrialRowCount
	if p.rowCount < minPackedRowCount || (!isTypical && !p.trial.isPreferred) {
		w.convertStagedRows()
		w.finishBlock()
		return
	}
	p.scratch = p.encodeBlock(p.scratch)
	sizeRatio := len(p.scratch) << 10 / max(w.blockDataBytes, 1)
	p.trial.remainingCount--
	// Constant bytes weigh more in the last block of a table, so its ratio says nothing about a change of the values.
	hasChanged := isFull && !isSimilarSize(sizeRatio, p.trial.sizeRatio)
	if isTypical && (p.trial.remainingCount < 0 || hasChanged) {
		w.convertStagedRows()
		w.stored = appendBlock(w.stored[:0], w.entries, w.options.Compression)
		w.encoder.rows = w.encoder.rows[:0]
		isPreferred := len(p.scratch) <= len(w.stored)+len(w.stored)/maxExcessDivisor
		*p.trial = packedTrial{packedTrialPeriod, isPreferred, sizeRatio}
	}
	if p.trial.isPreferred {
		if invariant.IsExhaustive() {
			p.requireRoundTrip(p.scratch)
		}
		w.stored, p.scratch = p.scratch, w.stored
		w.index.hasPackedBlock = true
	}
	w.closeBlock()
}

// requireRoundTrip checks that stored decodes to the encoder's rows.
func (e *packedEncoder) requireRoundTrip(stored []byte) {
	var expected, decoded columnar.Rows
	e.visitRows(expected.AddEntry)
	if err := decodePackedBlock(&decoded, stored); err != nil || !decoded.IsEqual(&expected) {
		invariant.Fail("I2", "a packed block of %d rows does not decode to its input: %v", e.rowCount, err)
	}
}
