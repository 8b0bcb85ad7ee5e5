package rangestate

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
)

// FeedRegistration says that the range has recorded all changes of Span for a feed, from FirstGeneration on.
type FeedRegistration struct {
	ID feedmeta.ID `cbor:"1,keyasint"`
	// SystemVersion is that of the feed's descriptor. A later system state without the feed proves its deletion.
	SystemVersion   system.Version      `cbor:"2,keyasint"`
	Span            keyspace.Span       `cbor:"3,keyasint"`
	FirstGeneration keyspace.Generation `cbor:"4,keyasint,omitempty"`
}

// FeedState is a range's part of the change feeds. It is immutable.
type FeedState struct {
	// Registrations is not empty. Those of one feed have disjoint spans.
	Registrations []FeedRegistration `cbor:"1,keyasint"`
	// Segments holds the uploaded changes.
	Segments changeindex.List `cbor:"2,keyasint,omitempty"`
	// Epoch rises with each Term. Unlike that, it continues across splits and merges.
	Epoch feedmeta.Epoch `cbor:"3,keyasint,omitempty"`
	// Term is that of the last applied entry, unless the range is frozen.
	Term keyspace.Term `cbor:"4,keyasint,omitempty"`
	// Forks is sorted by Epoch.
	Forks []FeedFork `cbor:"5,keyasint,omitempty"`
}

// StartFeed registers a feed for the range's keys in Span that lack it. It seals the open generation if there are any.
type StartFeed struct {
	ID            feedmeta.ID    `cbor:"1,keyasint"`
	SystemVersion system.Version `cbor:"2,keyasint"`
	Span          keyspace.Span  `cbor:"3,keyasint"`
}

// StopFeed removes a feed's registrations.
type StopFeed struct {
	ID feedmeta.ID `cbor:"1,keyasint"`
}

// GetRegistrations also accepts nil.
func (f *FeedState) GetRegistrations() []FeedRegistration {
	if f == nil {
		return nil
	}
	return f.Registrations
}

// ListUnregisteredSpans returns the parts of span for which the range does not record a feed.
func (f *FeedState) ListUnregisteredSpans(id feedmeta.ID, span keyspace.Span) []keyspace.Span {
	var covered []keyspace.Span
	for _, registration := range f.GetRegistrations() {
		if registration.ID == id {
			covered = append(covered, registration.Span)
		}
	}
	return span.ListGaps(covered)
}

// NeedsChangeTable reports whether a feed can need the changes of generation in span from the hot tier.
func (s *State) NeedsChangeTable(generation keyspace.Generation, span keyspace.Span) bool {
	return s.Feeds != nil && !s.IsUploaded(generation, span) &&
		slices.ContainsFunc(s.Feeds.Registrations, func(r FeedRegistration) bool { return r.FirstGeneration <= generation })
}

func (s *State) applyStartFeed(start *StartFeed, term keyspace.Term) error {
	spans := s.Feeds.ListUnregisteredSpans(start.ID, start.Span.Intersect(s.Descriptor.Span))
	if len(spans) == 0 || !start.Span.Overlaps(s.Descriptor.Span) {
		return nil
	}
	next := FeedState{Term: term}
	if s.Feeds != nil {
		next = *s.Feeds
		next.Registrations = slices.Clone(next.Registrations)
	}
	for _, span := range spans {
		next.Registrations = append(next.Registrations, FeedRegistration{start.ID, start.SystemVersion, span, s.OpenGeneration + 1})
	}
	s.Feeds = &next
	return s.applySeal(&Seal{Generation: s.OpenGeneration})
}

func (s *State) applyStopFeed(stop *StopFeed) {
	if s.Feeds != nil {
		isStopped := func(registration FeedRegistration) bool { return registration.ID == stop.ID }
		s.Feeds = s.Feeds.replaceRegistrations(slices.DeleteFunc(slices.Clone(s.Feeds.Registrations), isStopped))
	}
}

// replaceRegistrations returns a copy, or nil if there are none.
func (f *FeedState) replaceRegistrations(registrations []FeedRegistration) *FeedState {
	if len(registrations) == 0 {
		return nil
	}
	next := *f
	next.Registrations = registrations
	return &next
}

// replaceSegments applies CommitUpload.ChangeSegments. Only uploads and boundary changes edit the list, and either
// would have made the range refuse this upload.
func (f *FeedState) replaceSegments(segments changeindex.List) *FeedState {
	if f == nil || segments == nil {
		return f
	}
	next := *f
	next.Segments = segments
	return &next
}

func (f *FeedState) clipToSpan(span keyspace.Span) *FeedState {
	if f == nil {
		return nil
	}
	var registrations []FeedRegistration
	for _, registration := range f.Registrations {
		if registration.Span = registration.Span.Intersect(span); !registration.Span.IsEmpty() {
			registrations = append(registrations, registration)
		}
	}
	clipped := f.replaceRegistrations(registrations)
	if clipped != nil {
		clipped.Segments, clipped.Forks = f.Segments.Clip(span), clipForks(f.Forks, span)
	}
	return clipped
}

// mergeFeedStates keeps each side's first generation, since the generations of ranges that merge are unrelated.
func mergeFeedStates(left, right *FeedState) *FeedState {
	if left == nil {
		return right
	} else if right == nil {
		return left
	}
	registrations := slices.Clone(left.Registrations)
	for _, added := range right.Registrations {
		index := slices.IndexFunc(registrations, func(r FeedRegistration) bool {
			return r.ID == added.ID && r.FirstGeneration == added.FirstGeneration && r.Span.End == added.Span.Start
		})
		if index >= 0 {
			registrations[index].Span.End = added.Span.End
		} else {
			registrations = append(registrations, added)
		}
	}
	return &FeedState{
		Registrations: registrations, Segments: changeindex.Concatenate(left.Segments, right.Segments),
		Epoch: max(left.Epoch, right.Epoch), Term: left.Term, Forks: mergeForks(left.Forks, right.Forks),
	}
}
