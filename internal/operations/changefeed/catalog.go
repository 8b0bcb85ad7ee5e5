package changefeed

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	startConcurrency = 256
	// Leaders look for deleted feeds within changeCheckInterval of a deletion. A new leader does within stopScanInterval.
	changeCheckInterval, stopScanInterval = time.Second, 10 * time.Second
	// stopChunkLength is the number of StopFeed commands that are proposed in one millisecond.
	stopChunkLength = 8
)

// startMethod is a range method.
var startMethod = kv.NewCommand[feedapi.Reference, startResponse](
	"feed.start_range", kv.ForNodes, kv.AuditName, kv.FenceByField("SystemVersion"), kv.MetadataMemory)

type startResponse struct {
	Span keyspace.Span `cbor:"1,keyasint"`
}

func (r startResponse) GetSpan() keyspace.Span { return r.Span }

func (s *service) serveList(target nodeapi.RangeTarget, _ kv.Empty) (feedapi.Catalog, error) {
	state := target.State.System
	return feedapi.Catalog{Feeds: state.Feeds.Descriptors, Consumers: s.consumers.listReports(), RetainedBytes: s.sweeper.measureBytes(state)}, nil
}

func serveGet(target nodeapi.RangeTarget, name string) (feedapi.Lookup, error) {
	state := target.State.System
	lookup := feedapi.Lookup{SystemVersion: uint64(state.Version), ClusterVersion: state.GetClusterVersion()}
	if feed, isFound := state.Feeds.FindByName(name); isFound {
		lookup.Feed = &feed
	}
	return lookup, nil
}

func (s *service) commitFeedCommand(target nodeapi.RangeTarget, command system.FeedCommand) (*system.State, error) {
	result, err := s.CommitForCaller(target, &rangestate.Command{System: &system.Command{Feed: &command}})
	if err != nil {
		return nil, err
	}
	s.Host.SetSystemState(result.State.System)
	return result.State.System, nil
}

// serveCreate is repeated by the router after any step that fails.
func (s *service) serveCreate(target nodeapi.RangeTarget, request feedapi.CreateRequest) (feed feedmeta.Descriptor, err error) {
	state := target.State.System
	feed, isFound := state.Feeds.FindByName(request.Feed.Name)
	if !isFound {
		if state, err = s.addFeed(target, request); err != nil {
			return feed, err
		}
		feed, _ = state.Feeds.FindByID(request.Feed.ID)
	} else if feed.ID != request.Feed.ID && !feed.IsActive && !feed.IsInterrupted && feed.Prefix == request.Prefix {
		// The caller repeats its lookup, and then finishes this feed.
		return feed, kv.NewError(kv.StatusConditionFailed, "an unfinished feed named %q was added meanwhile", feed.Name)
	} else if feed.ID != request.Feed.ID || feed.IsInterrupted {
		return feed, kv.NewError(kv.StatusInvalid, "a feed named %q already exists", feed.Name)
	}
	if feed.IsActive {
		return feed, nil
	}
	reference := feedapi.Reference{Name: feed.Name, ID: feed.ID, SystemVersion: feed.SystemVersion}
	options := rangewalk.Options{Span: feed.GetSpan(), Concurrency: startConcurrency, CallTimeout: requestTimeout}
	if err := rangewalk.CallAll(s.Router, startMethod, reference, options, func(startResponse) {}); err != nil {
		return feed, kv.NewError(kv.StatusUnknown, "feed %q is not recorded yet by the %v", feed.Name, err)
	}
	if _, err := s.commitFeedCommand(target, system.FeedCommand{Activate: feed.ID}); err != nil {
		return feed, kv.NewError(kv.StatusUnknown, "%v", err)
	}
	s.Logger.Info("created a feed", "name", feed.Name, "id", feed.ID)
	feed.IsActive = true
	return feed, nil
}

func (s *service) addFeed(target nodeapi.RangeTarget, request feedapi.CreateRequest) (*system.State, error) {
	state := target.State.System
	_, isIDInUse := state.Feeds.FindByID(request.Feed.ID)
	readVersion := system.Version(request.Feed.SystemVersion)
	switch err := feedmeta.ValidateName("feed", request.Feed.Name); {
	case err != nil:
		return nil, err
	case len(request.Prefix) > kv.MaxKeySize:
		return nil, kv.NewError(kv.StatusInvalid, "the feed's prefix has %d bytes, expected at most %d", len(request.Prefix), kv.MaxKeySize)
	case request.Feed.ID == 0 || isIDInUse:
		return nil, kv.NewError(kv.StatusInvalid, "feed ID %s is zero or in use", request.Feed.ID)
	case len(state.Feeds.Descriptors) >= system.MaxFeedCount:
		return nil, fmt.Errorf("the cluster has %d feeds, which is the limit; delete one first", len(state.Feeds.Descriptors))
	case readVersion < state.Feeds.ChangeVersion || readVersion > state.Version:
		return nil, kv.NewError(kv.StatusConditionFailed, "another feed was created or deleted meanwhile")
	}
	feed := &feedmeta.Descriptor{ID: request.Feed.ID, Name: request.Feed.Name, Prefix: request.Prefix, CreateTime: s.Scheduler.Now().UnixNano()}
	return s.commitFeedCommand(target, system.FeedCommand{ReadVersion: readVersion, Add: feed})
}

// serveStart never registers an active feed. That would hide the gap of a range that a recovery has rebuilt.
func (s *service) serveStart(target nodeapi.RangeTarget, reference feedapi.Reference) (startResponse, error) {
	feed, err := findFeed(s.Services, reference)
	if err != nil || feed.IsActive {
		return startResponse{target.State.Descriptor.Span}, err
	}
	start := &rangestate.StartFeed{ID: feed.ID, SystemVersion: system.Version(feed.SystemVersion), Span: feed.GetSpan()}
	result, err := s.CommitCommand(target.State.Descriptor.ID, &rangestate.Command{StartFeed: start})
	if err != nil {
		return startResponse{}, err
	}
	return startResponse{result.State.Descriptor.Span}, nil
}

func (s *service) serveDelete(target nodeapi.RangeTarget, reference feedapi.Reference) (_ kv.Empty, err error) {
	state := target.State.System
	if feed, isFound := state.Feeds.FindByID(reference.ID); isFound {
		if _, err = s.commitFeedCommand(target, system.FeedCommand{Remove: feed.ID}); err != nil {
			return kv.Empty{}, kv.NewError(kv.StatusUnknown, "%v", err)
		}
		s.Logger.Info("deleted a feed", "name", feed.Name, "id", feed.ID)
	}
	return kv.Empty{}, nil
}

// interruptMethod is routed by keyspace.SystemKey.
var interruptMethod = kv.NewCommand[interruptRequest, kv.Empty](
	"feed.interrupt", kv.ForNodes, kv.AuditName, kv.FenceByField("IDs"), kv.MetadataMemory)

type interruptRequest struct {
	// IDs keeps a delayed attempt from interrupting a later feed (I17).
	IDs []feedmeta.ID `cbor:"1,keyasint,omitempty"`
}

// InterruptFeeds gives the consumers of feeds a gap, once the system range answers. It follows an operator's acceptance
// of lost writes. A cursor that has read any of those has a gap even without it, by its epoch.
func InterruptFeeds(r *router.Router, feeds []feedmeta.Descriptor) {
	var request interruptRequest
	for _, feed := range feeds {
		request.IDs = append(request.IDs, feed.ID)
	}
	_, _ = router.CallRange(r, interruptMethod, keyspace.SystemKey, request, time.Time{}) // It is repeated until the node stops.
}

func (s *service) serveInterrupt(target nodeapi.RangeTarget, request interruptRequest) (_ kv.Empty, err error) {
	state, command := target.State.System, system.FeedCommand{IsInterruption: true, InterruptedIDs: request.IDs}
	if slices.ContainsFunc(state.Feeds.Descriptors, func(feed feedmeta.Descriptor) bool {
		return !feed.IsInterrupted && slices.Contains(request.IDs, feed.ID)
	}) {
		_, err = s.commitFeedCommand(target, command)
	}
	return kv.Empty{}, err
}

// findFeed needs the system range only if the node has not learned of the reference's version.
func findFeed(s *nodeapi.Services, reference feedapi.Reference) (feedmeta.Descriptor, error) {
	if uint64(s.Host.GetSystemState().Version) < reference.SystemVersion {
		state, err := router.CallRange(s.Router, control.GetSystemState, keyspace.SystemKey, kv.Empty{}, s.Scheduler.Now().Add(lookupTimeout))
		if err != nil {
			return feedmeta.Descriptor{}, kv.NewError(kv.StatusRetry, "node %d cannot read the list of feeds: %v", s.NodeID, err)
		}
		s.Host.SetSystemState(state)
	}
	feed, isFound := s.Host.GetSystemState().Feeds.FindByID(reference.ID)
	if !isFound {
		return feed, kv.NewError(kv.StatusInvalid, "feed %.200q has been deleted", reference.Name)
	}
	return feed, nil
}

// maintainFeeds makes the ranges that this node leads stop recording the feeds that the system state no longer lists,
// and seal their full generations.
func (s *service) maintainFeeds() {
	var seenVersion system.Version
	for scanTime := s.Scheduler.Now(); ; sched.SleepUntilTick(s.Scheduler, changeCheckInterval) {
		state, now := s.Host.GetSystemState(), s.Scheduler.Now()
		if s.consumers.updateMetrics(state); state.Feeds.ChangeVersion != seenVersion || now.Sub(scanTime).Abs() >= stopScanInterval {
			seenVersion, scanTime = state.Feeds.ChangeVersion, now
			s.proposeStops(state)
			s.sealFullGenerations()
		}
	}
}

func (s *service) proposeStops(state *system.State) {
	replicas, stopCount := s.Host.ListNonFollowers(), 0
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	for i := range replicas {
		for _, registration := range replicas[i].State.Feeds.GetRegistrations() {
			if _, isFound := state.Feeds.FindByID(registration.ID); isFound || state.Version < registration.SystemVersion || !replicas[i].IsLeader {
				continue
			}
			s.Host.Propose(replicas[i].State.Descriptor.ID, &rangestate.Command{StopFeed: &rangestate.StopFeed{ID: registration.ID}})
			if stopCount++; stopCount%stopChunkLength == 0 {
				s.Scheduler.Sleep(time.Millisecond)
			}
		}
	}
}
