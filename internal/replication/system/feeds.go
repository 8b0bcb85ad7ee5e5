package system

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// MaxFeedCount bounds the system state, and that of each range.
const MaxFeedCount = 16

// Feeds lists the change feeds.
type Feeds struct {
	// Descriptors is ordered by creation.
	Descriptors []feedmeta.Descriptor `cbor:"1,keyasint,omitempty"`
	// ChangeVersion is State.Version after the last addition or removal, and zero if there has never been a feed.
	ChangeVersion Version `cbor:"2,keyasint,omitempty"`
	// FormerKeyGroups has the rules that were replaced or deleted while there were feeds, oldest first.
	FormerKeyGroups []FormerKeyGroup `cbor:"3,keyasint,omitempty" since:"5"`
}

// FormerKeyGroup is a rule whose atomic writes the feeds may still hold.
type FormerKeyGroup struct {
	Rule keygroup.Rule `cbor:"1,keyasint"`
	// RetireTime is in Unix nanoseconds.
	RetireTime int64 `cbor:"2,keyasint"`
}

// retireKeyGroup keeps the newest keygroup.MaxRuleCount rules.
func (f *Feeds) retireKeyGroup(retired FormerKeyGroup) {
	formers := slices.DeleteFunc(slices.Clone(f.FormerKeyGroups), func(former FormerKeyGroup) bool { return former.Rule == retired.Rule })
	f.FormerKeyGroups = append(formers[max(len(formers)+1-keygroup.MaxRuleCount, 0):], retired)
}

// FindByName returns the feed with the given name.
func (f *Feeds) FindByName(name string) (feedmeta.Descriptor, bool) {
	return f.findFeed(func(feed feedmeta.Descriptor) bool { return feed.Name == name })
}

// FindByID returns the feed with the given ID.
func (f *Feeds) FindByID(id feedmeta.ID) (feedmeta.Descriptor, bool) {
	return f.findFeed(func(feed feedmeta.Descriptor) bool { return feed.ID == id })
}

func (f *Feeds) findFeed(isMatch func(feedmeta.Descriptor) bool) (feedmeta.Descriptor, bool) {
	if index := slices.IndexFunc(f.Descriptors, isMatch); index >= 0 {
		return f.Descriptors[index], true
	}
	return feedmeta.Descriptor{}, false
}

// ListActiveIDs returns the feeds that all ranges of their prefixes have begun to record.
func (f *Feeds) ListActiveIDs() (ids []feedmeta.ID) {
	for _, feed := range f.Descriptors {
		if feed.IsActive {
			ids = append(ids, feed.ID)
		}
	}
	return ids
}

// ListOverlappingIDs returns the feeds that record any key of spans.
func (f *Feeds) ListOverlappingIDs(spans []keyspace.Span) (ids []feedmeta.ID) {
	for _, feed := range f.Descriptors {
		if slices.ContainsFunc(spans, feed.GetSpan().Overlaps) {
			ids = append(ids, feed.ID)
		}
	}
	return ids
}

func (f *Feeds) interruptAllFeeds() {
	f.interruptFeeds(func(feedmeta.Descriptor) bool { return true })
}

// interruptFeeds gives all consumers of the selected feeds a gap.
func (f *Feeds) interruptFeeds(isSelected func(feedmeta.Descriptor) bool) {
	f.Descriptors = slices.Clone(f.Descriptors)
	for i := range f.Descriptors {
		if feed := &f.Descriptors[i]; isSelected(*feed) {
			feed.IsActive, feed.IsInterrupted = true, true
		}
	}
}

// FeedCommand changes Feeds. Exactly one of Add, Activate, Remove and IsInterruption is set.
type FeedCommand struct {
	// ReadVersion is the State.Version that the caller of Add has read. A delayed Add thus cannot undo a removal (I17).
	ReadVersion Version              `cbor:"1,keyasint,omitempty"`
	Add         *feedmeta.Descriptor `cbor:"2,keyasint,omitempty"`
	Activate    feedmeta.ID          `cbor:"3,keyasint,omitempty"`
	Remove      feedmeta.ID          `cbor:"4,keyasint,omitempty"`
	// IsInterruption interrupts the feeds of InterruptedIDs, or all if that is empty.
	IsInterruption bool          `cbor:"5,keyasint,omitempty"`
	InterruptedIDs []feedmeta.ID `cbor:"6,keyasint,omitempty" since:"5"`
}

func (s *State) applyFeedCommand(command *FeedCommand) error {
	feeds := &s.Feeds
	feeds.Descriptors = slices.Clone(feeds.Descriptors)
	s.Version++
	switch {
	case command.Add != nil:
		if command.ReadVersion < feeds.ChangeVersion {
			return fmt.Errorf("the feeds have changed since version %d of the system state", command.ReadVersion)
		}
		added := *command.Add
		added.SystemVersion, added.KeyGroups = uint64(s.Version), s.KeyGroups
		feeds.Descriptors, feeds.ChangeVersion = append(feeds.Descriptors, added), s.Version
	case command.Activate != 0:
		index := slices.IndexFunc(feeds.Descriptors, func(feed feedmeta.Descriptor) bool { return feed.ID == command.Activate })
		if index < 0 {
			return fmt.Errorf("feed %s has been deleted", command.Activate)
		}
		feeds.Descriptors[index].IsActive = true
	case command.IsInterruption:
		feeds.interruptFeeds(func(feed feedmeta.Descriptor) bool {
			return len(command.InterruptedIDs) == 0 || slices.Contains(command.InterruptedIDs, feed.ID)
		})
	case command.Remove != 0:
		feeds.Descriptors = slices.DeleteFunc(feeds.Descriptors, func(feed feedmeta.Descriptor) bool { return feed.ID == command.Remove })
		if feeds.ChangeVersion = s.Version; len(feeds.Descriptors) == 0 {
			feeds.Descriptors, feeds.FormerKeyGroups = nil, nil
		}
	default:
		return errors.New("feed command has no known variant")
	}
	return nil
}
