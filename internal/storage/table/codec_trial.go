package table

import (
	"math/bits"
	"unicode/utf8"

	"github.com/curlew-grid/tierkv/internal/base/columnar"
)

// A Writer with a ColumnarBlockSize stages entries, and stores them as one columnar block if a trial shows that to be
// smaller than zstd blocks. Otherwise they become the row blocks that they would have been without the trial.
const (
	// minColumnarRowCount rows are needed to amortize the headers of the columns.
	minColumnarRowCount = 16
	// maxColumnarStoredSize bounds what a get must fetch, cache and decode.
	maxColumnarStoredSize = 40 << 10
	// A slower codec is chosen only if it needs at most this percentage of the faster one's bytes.
	maxColumnarPercent = 85
	maxZstdPercent     = 80
	// A key starts another series, such as the next meter's, if it shares minSeriesPrefixDrop fewer bytes with its predecessor
	// than that did. A block ends with a series of minAlignedSeriesLength rows. Other runs then have no key inside the block,
	// so a scan can export it.
	minSeriesPrefixDrop    = 8
	minAlignedSeriesLength = 384
	// After n failed trials in sequence, 4^(n-1)-1 times their input is written without one, up to maxFailureCount.
	maxFailureCount = 5
	// After a successful trial, this many columnar blocks that shrink as much skip the comparison with zstd.
	maxUncomparedCount = 7
)

// valueClass holds the outcome of recent trials for similar values, so that incompressible values skip most trials
// and other values beside them do not.
type valueClass struct {
	failureCount, skipBytes int
	// prefersZstd is set if zstd has gained enough over CompressionFast to replace it.
	prefersZstd bool
	// sizeRatio is the stored size for 65,536 bytes of input in the last successful trial.
	uncomparedCount, sizeRatio int
	packed                     packedTrial
}

// codecTrial holds the staged entries and the scratch space of a trial. Its classes outlast a table.
type codecTrial struct {
	// classes is indexed by whether a value is text, and by the bit length of its size.
	classes [2][16]valueClass

	staged       columnar.Rows
	isOutOfOrder []bool
	// stagedBytes is the size of the staged entries in an uncompressed row block.
	stagedBytes int
	// seriesLength counts the rows of the last series, and lastSharedLength the bytes that its last key shares with the one before.
	seriesLength, lastSharedLength int

	encoder            columnar.Encoder
	encoded            columnar.Block
	decoded            columnar.Rows
	entries, rowsBlock []byte
}

func (t *codecTrial) resetStaged() {
	t.staged.Reset()
	t.isOutOfOrder, t.stagedBytes = t.isOutOfOrder[:0], 0
}

func (t *codecTrial) findClass(value []byte) *valueClass {
	classes := &t.classes[0]
	if utf8.Valid(value[:min(len(value), 128)]) {
		classes = &t.classes[1]
	}
	return &classes[min(bits.Len(uint(len(value))), len(classes)-1)]
}

// stageEntry returns false if the entry belongs in a row block. No entry is staged then.
func (w *Writer) stageEntry(key, value []byte, isTombstone, isOutOfOrder bool, sharedLength int) bool {
	trial := w.trial
	if len(key)+len(value) > max(w.options.ColumnarBlockSize/minColumnarRowCount, 1<<10) {
		w.flushStaged()
		return false
	}
	if trial.seriesLength++; sharedLength+minSeriesPrefixDrop <= trial.lastSharedLength {
		if trial.seriesLength > minAlignedSeriesLength {
			w.flushStaged()
		}
		trial.seriesLength = 0
	}
	if trial.lastSharedLength = sharedLength; len(w.entries) > 0 {
		return false
	}
	if len(trial.staged.Entries) == 0 {
		if w.class = trial.findClass(value); w.class.skipBytes > 0 {
			return false
		}
	}
	trial.staged.AddEntry(key, value, isTombstone)
	trial.isOutOfOrder = append(trial.isOutOfOrder, isOutOfOrder)
	trial.stagedBytes += minEntryHeaderSize + len(key) - sharedLength + len(value)
	w.lastKey = trial.staged.Keys[len(trial.staged.Keys)-len(key):]
	if rowCount := len(trial.staged.Entries); rowCount == columnar.MaxRowCount ||
		rowCount >= minColumnarRowCount && len(trial.staged.Keys)+len(trial.staged.Values) >= w.options.ColumnarBlockSize {
		w.flushStaged()
	}
	return true
}

// flushStaged may leave the last of the staged entries in the open row block.
func (w *Writer) flushStaged() {
	trial := w.trial
	rowCount, writtenCount := len(trial.staged.Entries), 0
	if rowCount >= minColumnarRowCount {
		if writtenCount = w.writeColumnarBlocks(0, rowCount); writtenCount > 0 {
			w.class.failureCount = 0
		} else {
			w.recordFailedTrial()
		}
	}
	for row := writtenCount; row < rowCount; row++ {
		key, value, isTombstone := trial.staged.GetEntry(row)
		w.addRow(key, value, isTombstone, trial.isOutOfOrder[row], CountSharedPrefix(w.index.getLastKey(), key))
	}
	trial.resetStaged()
}

func (w *Writer) recordFailedTrial() {
	staged, class := &w.trial.staged, w.class
	class.failureCount = min(class.failureCount+1, maxFailureCount)
	// The row blocks of the staged entries also count against skipBytes.
	class.skipBytes = (len(staged.Keys)+len(staged.Values))<<(2*class.failureCount-2) - w.options.BlockSize
	class.prefersZstd = 100*w.measureRowBlocks(staged, CompressionZstd, 1) <= maxZstdPercent*w.measureRowBlocks(staged, CompressionFast, 1)
}

// writeColumnarBlocks writes the staged entries from first on, at most to end, and returns the index of the next one.
func (w *Writer) writeColumnarBlocks(first, end int) int {
	trial := w.trial
	rows := columnar.Rows{Keys: trial.staged.Keys, Values: trial.staged.Values, Entries: trial.staged.Entries[first:end]}
	if !trial.encoder.EncodeRows(&trial.encoded, &rows) {
		return first
	}
	w.yieldIfSet()
	w.stored = appendColumnarBlock(w.stored[:0], trial.encoded)
	if !w.isColumnarPreferred(&rows) {
		return first
	}
	if middle := (first + end) / 2; len(w.stored) > maxColumnarStoredSize && middle > first {
		if next := w.writeColumnarBlocks(first, middle); next < middle {
			return next
		}
		return w.writeColumnarBlocks(middle, end)
	}
	if err := decodeColumnarBlock(&trial.decoded, w.stored); err != nil || !trial.decoded.IsEqual(&rows) {
		if w.options.OnCodecMismatch != nil {
			w.options.OnCodecMismatch(err)
		}
		return first
	}
	for row := first; row < end; row++ {
		key, value, isTombstone := trial.staged.GetEntry(row)
		w.lastKey = w.index.addKey(key, CountSharedPrefix(w.index.getLastKey(), key), row == first, trial.isOutOfOrder[row])
		w.index.addValue(key, value, isTombstone)
	}
	w.writeStoredBlock()
	w.yieldIfSet()
	return end
}

// isColumnarPreferred compares w.stored, the columnar form of rows, with zstd blocks.
func (w *Writer) isColumnarPreferred(rows *columnar.Rows) bool {
	class, first, last := w.class, &rows.Entries[0], &rows.Entries[len(rows.Entries)-1]
	sizeRatio := len(w.stored) << 16 / int(1+last.KeyEnd-first.KeyStart+last.ValueEnd-first.ValueStart)
	if class.uncomparedCount > 0 && isSimilarSize(sizeRatio, class.sizeRatio) {
		class.uncomparedCount--
		return true
	}
	minZstdBytes := len(w.stored) * 100 / maxColumnarPercent
	if w.measureRowBlocks(rows, CompressionZstd, minZstdBytes) < minZstdBytes {
		class.uncomparedCount = 0
		return false
	}
	class.uncomparedCount, class.sizeRatio = maxUncomparedCount, sizeRatio
	return true
}

// measureRowBlocks returns the stored size of rows as row blocks, or of as many of those as it takes to reach limitBytes.
func (w *Writer) measureRowBlocks(rows *columnar.Rows, compression Compression, limitBytes int) (storedBytes int) {
	trial, blockSize := w.trial, max(w.options.BlockSize, w.options.ColumnarBlockSize/ColumnarBlockFactor, 1)
	for row := 0; row < len(rows.Entries) && storedBytes < limitBytes; {
		var previousKey []byte
		trial.entries = trial.entries[:0]
		for dataBytes := 0; row < len(rows.Entries) && dataBytes < blockSize; row++ {
			key, value, isTombstone := rows.GetEntry(row)
			trial.entries = appendEntry(trial.entries, key, value, isTombstone, CountSharedPrefix(previousKey, key))
			previousKey, dataBytes = key, dataBytes+len(key)+len(value)
		}
		trial.rowsBlock = appendBlock(trial.rowsBlock[:0], trial.entries, compression)
		storedBytes += len(trial.rowsBlock)
		w.yieldIfSet()
	}
	return storedBytes
}
