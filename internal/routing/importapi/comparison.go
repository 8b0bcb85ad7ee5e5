package importapi

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// HiddenRows counts the rows that an import does not make visible.
type HiddenRows struct {
	// EqualCount keys exist with the row's value, and DifferentCount with another.
	EqualCount     int64 `cbor:"1,keyasint,omitempty"`
	DifferentCount int64 `cbor:"2,keyasint,omitempty"`
	DeletedCount   int64 `cbor:"3,keyasint,omitempty"`
	// FirstDifferentKey is the lowest key with another value.
	FirstDifferentKey keyspace.Key `cbor:"4,keyasint,omitempty"`
}

// CountRows returns the total.
func (h *HiddenRows) CountRows() int64 { return h.EqualCount + h.DifferentCount + h.DeletedCount }

// AddRows adds the counts of other rows.
func (h *HiddenRows) AddRows(other HiddenRows) {
	h.EqualCount += other.EqualCount
	h.DifferentCount += other.DifferentCount
	h.DeletedCount += other.DeletedCount
	if other.FirstDifferentKey != "" {
		h.FirstDifferentKey = min(cmp.Or(h.FirstDifferentKey, other.FirstDifferentKey), other.FirstDifferentKey)
	}
}

// Comparison is the result of comparing each row of a run with the stored data, just before the row is loaded.
type Comparison struct {
	HiddenRows
	// IsComplete is not set before cluster version 6, nor by a repeat that only has to release the import's holds.
	IsComplete bool
}

// CompareRequest carries all rows of one input inside Span. Its blocks may hold further rows, which are ignored.
type CompareRequest struct {
	Span   keyspace.Span `cbor:"1,keyasint"`
	Blocks [][]byte      `cbor:"2,keyasint"`
	// RowCount is that of the blocks. It only selects the method of the search.
	RowCount int64 `cbor:"3,keyasint,omitempty"`
}

// CompareResponse covers the request's span from its start up to End.
type CompareResponse struct {
	Hidden HiddenRows   `cbor:"1,keyasint"`
	End    keyspace.Key `cbor:"2,keyasint,omitempty"`
}

// compareLoad counts each row once, whatever ranges split or merge meanwhile, since each call starts where the last ended.
func (c Client) compareLoad(input Input, l load, blocks [][]byte) (hidden HiddenRows, _ error) {
	infos := input.Blocks[l.first:l.end]
	rest := l.span.Intersect(infos[0].Span.Enclose(infos[len(infos)-1].Span))
	for !rest.IsEmpty() {
		first := slices.IndexFunc(infos, func(info BlockInfo) bool { return info.Span.End > rest.Start })
		request := CompareRequest{Span: rest, Blocks: blocks[first:], RowCount: Input{Blocks: infos[first:]}.CountRows()}
		response, err := callRange(c, CompareRows, rest.Start, request)
		if err != nil {
			return hidden, fmt.Errorf("%w; a run without the comparison, as with --skip-comparison, reads no stored key", err)
		} else if err := c.checkCanceled(); err != nil {
			return hidden, err
		}
		if response.End <= rest.Start {
			return hidden, kv.NewError(kv.StatusFailed, "the comparison of %.200s has ended at %.200q", rest, response.End)
		}
		hidden.AddRows(response.Hidden)
		rest.Start = response.End
	}
	return hidden, nil
}

// CheckRun fails if a run with options would be refused now, whatever its input. It changes nothing.
func (c Client) CheckRun(options Options) error {
	_, _, err := c.checkRun(options)
	return err
}

// CompareInput fills options.Comparison as a run would now, and changes nothing.
func (c Client) CompareInput(options Options, input Input) error {
	status, err := c.GetStatus(options.Prefix)
	if err != nil || !status.comparesRows {
		return err
	}
	return c.runLoads(0, options, input, planComparisons(input, &status, []keyspace.Span{status.span}), true)
}

// planComparisons returns loads that send no row.
func planComparisons(input Input, status *Status, spans []keyspace.Span) []load {
	loads := divideSpans(input, status, spans)
	for index := range loads {
		loads[index].isOnlyCompared = true
	}
	return loads
}
