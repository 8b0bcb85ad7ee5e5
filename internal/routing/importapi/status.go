package importapi

import (
	"cmp"
	"slices"
	"sort"

	"github.com/curlew-grid/tierkv/internal/base/importmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// Status lists the ranges, holds and records under a prefix. Entries can overlap if ranges merged during the walk.
type Status struct {
	RangeSpans    []keyspace.Span
	Holds         []Hold
	HasRetention  bool
	ForgottenSpan *keyspace.Span
	endedIDs      []uint64
	// comparesRows is set from cluster version 6 on.
	comparesRows bool

	span keyspace.Span
	// records was read after the holds, and sequence and recoverySequence before them.
	records          []importmeta.Record
	sequence         importmeta.Sequence
	recoverySequence uint64
}

func walkRanges[Request any](c Client, method kv.Method[Request, RangeStatus], request Request, span keyspace.Span) (status Status, _ error) {
	options := rangewalk.Options{Span: span, Concurrency: walkConcurrency, Deadline: c.Deadline, CallTimeout: callTimeout}
	err := rangewalk.CallAll(c.Router, method, request, options, func(response RangeStatus) {
		status.RangeSpans, status.Holds = append(status.RangeSpans, response.Span), append(status.Holds, response.Holds...)
		status.HasRetention = status.HasRetention || response.HasRetention
		status.ForgottenSpan = cmp.Or(status.ForgottenSpan, response.ForgottenSpan)
		status.comparesRows = status.comparesRows || response.ComparesRows
		status.endedIDs = append(status.endedIDs, response.EndedID)
	})
	return status, err
}

func callRange[Request, Response any](c Client, method kv.Method[Request, Response], key keyspace.Key, request Request) (Response, error) {
	return router.CallRange(c.Router, method, key, request, rangewalk.LimitDeadline(c.Deadline, c.Router.GetScheduler().Now().Add(callTimeout)))
}

// GetStatus includes imports of longer and shorter prefixes.
func (c Client) GetStatus(prefix keyspace.Key) (status Status, _ error) {
	request := SpanRequest{Span: GetSpan(prefix)}
	var after RecordList
	before, err := callRange(c, ListRecords, keyspace.SystemKey, request)
	if err == nil {
		status, err = walkRanges(c, DescribeRange, request, request.Span)
	}
	if err == nil {
		after, err = callRange(c, ListRecords, keyspace.SystemKey, request)
	}
	status.span, status.records = request.Span, after.Records
	status.sequence, status.recoverySequence = before.Sequence, before.RecoverySequence
	return status, err
}

// getConsistentStatus returns a status whose records did not change while the holds were read.
func (c Client) getConsistentStatus(prefix keyspace.Key) (Status, error) {
	for {
		status, err := c.GetStatus(prefix)
		// A command that has been cancelled must not act on what a later one has changed (I17).
		if err = cmp.Or(err, c.checkCanceled()); err != nil || !slices.ContainsFunc(status.records, status.hasChanged) {
			return status, err
		}
	}
}

func (s *Status) hasChanged(record importmeta.Record) bool { return record.Sequence > s.sequence }

// findRecord returns the zero value if the import has no record.
func (s *Status) findRecord(id uint64) importmeta.Record {
	if index := slices.IndexFunc(s.records, func(record importmeta.Record) bool { return record.ID == id }); index >= 0 {
		return s.records[index]
	}
	return importmeta.Record{}
}

// listImports returns the imports that are active or still have holds. One that began before cluster version 5, or from
// a client of release 0.4, has no record. It gets one with a zero Sequence, whose phase is all that its holds prove.
func (s *Status) listImports() []importmeta.Record {
	imports := slices.DeleteFunc(slices.Clone(s.records), func(record importmeta.Record) bool { return !record.IsActive() })
	indexes := map[uint64]int{}
	for index, record := range imports {
		indexes[record.ID] = index
	}
	for _, hold := range s.Holds {
		if _, isListed := indexes[hold.ID]; !isListed {
			record := s.findRecord(hold.ID)
			if record.ID == 0 {
				if record = (importmeta.Record{ID: hold.ID, Prefix: hold.Prefix, Phase: importmeta.PhaseBeginning}); slices.Contains(s.endedIDs, hold.ID) {
					record.Phase = importmeta.PhaseAborted
				}
			}
			indexes[hold.ID], imports = len(imports), append(imports, record)
		}
		// An input ID of release 0.4 cannot be compared.
		if record := &imports[indexes[hold.ID]]; record.Sequence == 0 && hold.InputID%2 == 0 {
			record.InputID = cmp.Or(record.InputID, hold.InputID)
		}
	}
	return imports
}

// listGaps returns the parts of span outside the holds that isSelected accepts.
func (s *Status) listGaps(span keyspace.Span, isSelected func(Hold) bool) []keyspace.Span {
	var covered []keyspace.Span
	for _, hold := range s.Holds {
		if isSelected(hold) {
			covered = append(covered, hold.Span)
		}
	}
	return span.ListGaps(covered)
}

func (s *Status) listUnheldSpans(record importmeta.Record) []keyspace.Span {
	return s.listGaps(GetSpan(record.Prefix).Intersect(s.span), func(hold Hold) bool { return hold.ID == record.ID })
}

// ListUnloadedSpans returns the parts of span in which the input is not loaded.
func (s *Status) ListUnloadedSpans(inputID uint64, span keyspace.Span) []keyspace.Span {
	return s.listGaps(span, func(hold Hold) bool { return hold.InputID == inputID })
}

// Summary describes an import to an operator.
type Summary struct {
	Prefix keyspace.Key
	// State is beginning, open, failed or ending.
	State                        string
	RangeCount, LoadedRangeCount int
}

// ListSummaries returns the imports that are active or still have holds, by prefix.
func (s *Status) ListSummaries() (summaries []Summary) {
	rangeSpans := slices.SortedFunc(slices.Values(s.RangeSpans), func(a, b keyspace.Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, record := range s.listImports() {
		summary, hasRows := Summary{Prefix: record.Prefix, State: s.describeState(record)}, map[int]bool{}
		for _, hold := range s.Holds {
			if hold.ID == record.ID {
				index := sort.Search(len(rangeSpans), func(i int) bool { return rangeSpans[i].Start > hold.Span.Start })
				if !hasRows[index] && hold.InputID != 0 {
					summary.LoadedRangeCount++
				}
				hasRows[index] = hasRows[index] || hold.InputID != 0
			}
		}
		summary.RangeCount = len(hasRows)
		summaries = append(summaries, summary)
	}
	slices.SortStableFunc(summaries, func(a, b Summary) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return summaries
}

func (s *Status) describeState(record importmeta.Record) string {
	switch hasGap := len(s.listUnheldSpans(record)) > 0; {
	case !record.IsActive():
		return "ending"
	case record.Phase == importmeta.PhaseBeginning && (hasGap || record.Sequence != 0):
		return "beginning"
	case hasGap && !s.hasChanged(record):
		return "failed"
	}
	return "open"
}
