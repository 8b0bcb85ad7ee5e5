package engine

// spareReferenceCount is the number of flushes that follow a copy of a list without needing another.
const spareReferenceCount = 7

// ReferenceBuffer lets the successive lists of one replica share memory. The zero value is ready.
type ReferenceBuffer struct {
	// spare is the unused memory before the last list. Its capacity includes that list.
	spare []Reference
}

// PrependReferences returns newest, which is not empty, followed by list. No earlier result changes.
func (b *ReferenceBuffer) PrependReferences(newest, list []Reference) []Reference {
	start := len(b.spare) - len(newest)
	if start < 0 || len(list) == 0 || &list[0] != &b.spare[:cap(b.spare)][len(b.spare)] {
		start = min(len(list), spareReferenceCount)
		b.spare = append(make([]Reference, start+len(newest), start+len(newest)+len(list)), list...)
	}
	end := start + len(newest) + len(list)
	b.spare = b.spare[:start]
	copy(b.spare[start:end], newest)
	return b.spare[start:end:end]
}
