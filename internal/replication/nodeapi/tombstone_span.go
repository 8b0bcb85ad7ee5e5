package nodeapi

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// tombstoneSpanLifetime covers an upload and a compaction. Later, the span may hold live keys again.
const tombstoneSpanLifetime = time.Minute

// TombstoneSpan is a span in which whole pages of scans found only tombstones. It is immutable, and nil means none.
type TombstoneSpan struct {
	Span    keyspace.Span
	foundAt time.Time
}

// IsCurrent reports whether the span was found shortly before now.
func (t *TombstoneSpan) IsCurrent(now time.Time) bool {
	return t != nil && now.Sub(t.foundAt).Abs() < tombstoneSpanLifetime
}

// AddPage returns t extended by the span of a page, or only that span if the two do not touch.
func (t *TombstoneSpan) AddPage(page keyspace.Span, now time.Time) *TombstoneSpan {
	if t.IsCurrent(now) && (t.Span.Overlaps(page) || t.Span.End == page.Start || page.End == t.Span.Start) {
		return &TombstoneSpan{Span: t.Span.Enclose(page), foundAt: t.foundAt}
	}
	return &TombstoneSpan{Span: page, foundAt: now}
}
