package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

const walkConcurrency = 64

var checkRange = kv.NewCommand[Options, rangeReport](
	"verify.check_range", kv.ForClusterAdmin, kv.AuditSome(describeOptions),
	kv.NoFence("it replaces only a table that is still referenced and damaged, by equal content"), kv.MetadataMemory,
	kv.Repeatable)

// Options configures CheckSpanWithOptions.
type Options struct {
	// AcceptsUnverifiedCopies lets a damaged object be rebuilt from hot tables of release 0.4, which may lack writes.
	AcceptsUnverifiedCopies bool `cbor:"1,keyasint,omitempty"`
}

// describeOptions leaves out an ordinary check, whose repairs change no value.
func describeOptions(options Options) (arguments string, isRecorded bool) {
	return kv.FormatFields(options), options.AcceptsUnverifiedCopies
}

// ProblemKind classifies a Problem.
type ProblemKind string

const (
	// ProblemDivergence means that two replicas differ at one log index.
	ProblemDivergence ProblemKind = "divergence"
	// ProblemHotData means that a replica's local tables are unreadable. A corrupt replica is replaced.
	ProblemHotData ProblemKind = "hot_data"
	// ProblemObject means that a referenced object is missing, truncated or corrupt.
	ProblemObject ProblemKind = "object"
	// ProblemExpiration means that a lifecycle rule will delete a referenced object. A Report names only one.
	ProblemExpiration ProblemKind = "expiration"
	// ProblemLog means that a node's WAL or checkpoints are damaged. It has no range.
	ProblemLog ProblemKind = "log"
	// ProblemUnchecked means that a replica did not answer.
	ProblemUnchecked ProblemKind = "unchecked"
)

// Problem is one finding about the keys of Span.
type Problem struct {
	Kind    ProblemKind      `cbor:"1,keyasint"`
	RangeID keyspace.RangeID `cbor:"2,keyasint"`
	Span    keyspace.Span    `cbor:"3,keyasint"`
	// NodeID is set for a problem of a replica, and Object, the name in the bucket, for a problem of an object.
	NodeID     keyspace.NodeID `cbor:"4,keyasint,omitempty"`
	Object     string          `cbor:"5,keyasint,omitempty"`
	Detail     string          `cbor:"6,keyasint"`
	IsRepaired bool            `cbor:"7,keyasint,omitempty"`
}

// IsFault reports whether the check found something wrong, as opposed to being incomplete.
func (p Problem) IsFault() bool { return p.Kind != ProblemUnchecked }

// String describes the problem.
func (p Problem) String() string {
	if p.RangeID == 0 {
		return fmt.Sprintf("node %d: %s", p.NodeID, p.Detail)
	}
	text := fmt.Sprintf("range %d, keys %s: ", p.RangeID, p.Span)
	if p.Object != "" && p.Kind != ProblemExpiration {
		text += fmt.Sprintf("object %s is damaged: ", p.Object)
	}
	if text += p.Detail; p.IsRepaired {
		text += "; repaired from a hot copy"
	}
	return text
}

type rangeReport struct {
	RangeID        keyspace.RangeID `cbor:"1,keyasint"`
	Span           keyspace.Span    `cbor:"2,keyasint"`
	ReferenceCount int              `cbor:"3,keyasint"`
	ColdBytes      int64            `cbor:"4,keyasint"`
	Problems       []Problem        `cbor:"5,keyasint"`
}

func (r rangeReport) GetSpan() keyspace.Span { return r.Span }

// Report is the result of a verification. The counts are of user ranges.
type Report struct {
	RangeCount, ReferenceCount int
	ColdBytes                  int64
	// Problems is in key order, and empty if everything was checked and is intact.
	Problems []Problem
}

// CheckSpan verifies the ranges that overlap span, and the system range and the nodes' logs if span starts at or before the first user key.
// After an error the report holds what was found so far. A zero deadline never passes.
func CheckSpan(r *router.Router, span keyspace.Span, deadline time.Time) (Report, error) {
	return CheckSpanWithOptions(r, span, Options{}, deadline)
}

// CheckSpanWithOptions is CheckSpan with other than the default options.
func CheckSpanWithOptions(r *router.Router, span keyspace.Span, request Options, deadline time.Time) (Report, error) {
	var report Report
	isCounted := map[keyspace.RangeID]bool{}
	options := rangewalk.Options{Span: span, Concurrency: walkConcurrency, Deadline: deadline}
	err := rangewalk.CallAll(r, checkRange, request, options, func(checked rangeReport) {
		report.Problems = append(report.Problems, checked.Problems...)
		if !isCounted[checked.RangeID] {
			isCounted[checked.RangeID] = true
			report.RangeCount++
			report.ReferenceCount += checked.ReferenceCount
			report.ColdBytes += checked.ColdBytes
		}
	})
	if err == nil && span.Start <= keyspace.MinKey {
		var checked rangeReport
		checked, err = router.CallRange(r, checkRange, keyspace.SystemKey, request, deadline)
		report.Problems = append(report.Problems, checked.Problems...)
	}
	if err == nil && span.Start <= keyspace.MinKey {
		var problems []Problem
		problems, err = checkNodeLogs(r, deadline)
		report.Problems = append(report.Problems, problems...)
	}
	// The newest recovery point may name the damaged objects.
	if slices.ContainsFunc(report.Problems, func(p Problem) bool { return p.IsRepaired }) {
		if pointErr := gc.StorePoint(r, deadline); pointErr != nil {
			err = errors.Join(err, fmt.Errorf("no recovery point has the repaired tables, so run `tierkv gc run`: %w", pointErr))
		}
	}
	slices.SortStableFunc(report.Problems, func(a, b Problem) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
	report.Problems = dropRepeatedExpirations(report.Problems)
	return report, err
}

// dropRepeatedExpirations keeps the first, since one rule usually affects every object.
func dropRepeatedExpirations(problems []Problem) []Problem {
	isExpiration := func(p Problem) bool { return p.Kind == ProblemExpiration }
	keptCount := slices.IndexFunc(problems, isExpiration) + 1
	return append(problems[:keptCount], slices.DeleteFunc(problems[keptCount:], isExpiration)...)
}
