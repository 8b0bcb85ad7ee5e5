package columnar

import "slices"

// Summary describes a block without its values.
type Summary struct {
	RowCount int
	// DecodedSize is the total length of the keys and values.
	DecodedSize       int
	FirstKey, LastKey []byte
	HasTombstones     bool
}

// Summarize overwrites summary, and reuses its buffers. It formats two keys and no value.
func (d *Decoder) Summarize(summary *Summary, block Block) error {
	keys, values := &d.sides[keySide], &d.sides[valueSide]
	if !d.parseBlock(block) || d.rowCount == 0 || !d.decodeSide(keys, d.rowCount) {
		return errMalformed
	}
	templateIDs := allocateSlice(&d.numberArena, d.rowCount)
	if !values.storedTemplateIDs.decodeSeries(templateIDs, &d.scratch) {
		return errMalformed
	}
	d.item = keys.allocateOutput(d.item)
	firstLength := d.putItem(d.item, 0, keys, 0)
	summary.FirstKey = append(summary.FirstKey[:0], d.item[:firstLength]...)
	lastLength := d.putItem(d.item, 0, keys, d.rowCount-1)
	summary.LastKey = append(summary.LastKey[:0], d.item[:lastLength]...)
	if max(firstLength, lastLength) > keys.decodedSize {
		return errMalformed
	}
	summary.RowCount, summary.DecodedSize = d.rowCount, keys.decodedSize+values.decodedSize
	summary.HasTombstones = slices.Contains(templateIDs, tombstoneTemplate)
	return nil
}
