package groupcheck

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	activeGroupCount = 2
	// A group is replaced at either limit, which bounds the search.
	maxOperationCount = 300
	maxUnknownCount   = 2
	// maxRangeCount keeps the ranges few, so that one boundary change often meets another.
	maxRangeCount = 4
	versionSize   = 4
)

// Execute runs a request with all its retries.
type Execute func(kv.Request) kv.Response

// Workload is thread-safe, and holds no lock while it waits.
type Workload struct {
	// Rule must be set before atomic writes can succeed.
	Rule keygroup.Rule

	mutex      sync.Mutex
	eventCount int64
	groups     []*group
	// ended has the records that a recovery has cut off.
	ended  []*group
	active [activeGroupCount]*group
}

// NewWorkload returns a workload whose groups are the component after prefix, which has one. No key may start with prefix.
func NewWorkload(prefix keyspace.Key) *Workload {
	return &Workload{Rule: keygroup.Rule{Prefix: prefix, ComponentCount: 2}}
}

// TakePosition returns the next position in the order of all calls and returns.
func (w *Workload) TakePosition() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.eventCount++
	return w.eventCount
}

func (w *Workload) drawGroup(random *rand.Rand) *group {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := random.IntN(activeGroupCount)
	if g := w.active[index]; g == nil || len(g.operations) >= maxOperationCount || g.unknownCount >= maxUnknownCount {
		w.active[index] = &group{prefix: fmt.Sprintf("%s%d-%05d/", w.Rule.Prefix, index, len(w.groups))}
		w.groups = append(w.groups, w.active[index])
	}
	return w.active[index]
}

func (w *Workload) listGroups() []*group {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.groups)
}

func (w *Workload) recordOperation(g *group, o *operation) {
	o.end = w.TakePosition()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if g.operations = append(g.operations, o); o.status == kv.StatusUnknown {
		g.unknownCount++
	} else if len(o.mutations) == 0 {
		g.lastRead = o.read
	}
}

func (g *group) getKey(index int) []byte { return fmt.Appendf(nil, "%s%d", g.prefix, index) }

func (g *group) newSpanRequest(kind kv.Kind) kv.Request {
	return kv.Request{Kind: kind, Key: g.getKey(0), End: g.getKey(keysPerGroup)}
}

// drawMutation gives about half of its versions a value that is late or repeated.
func (w *Workload) drawMutation(g *group, random *rand.Rand) kv.Mutation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	keyIndex := random.IntN(keysPerGroup)
	w.eventCount, g.nextVersion = w.eventCount+1, g.nextVersion+1
	mutation := kv.Mutation{Key: g.getKey(keyIndex), Value: fmt.Appendf(nil, "%0*d#%d", versionSize, g.nextVersion+random.IntN(16), w.eventCount)}
	switch choice := random.IntN(24); choice {
	case 0, 1, 2:
	case 3:
		mutation.IsDelete, mutation.Value = true, nil
	case 4:
		mutation.Condition = kv.ConditionAbsent + kv.Condition(random.IntN(2))
	case 5:
		mutation.Condition, mutation.Expected = kv.ConditionEquals, []byte(g.lastRead[keyIndex])
	case 6:
		mutation.Condition, _ = kv.NewNewerCondition(versionSize - 1)
	default:
		mutation.Condition, _ = kv.NewNewerCondition(versionSize)
	}
	return mutation
}

// RunOperation runs and records a random read or write, and returns its name and status.
func (w *Workload) RunOperation(random *rand.Rand, execute Execute) (name string, _ kv.Status) {
	g, o := w.drawGroup(random), &operation{start: w.TakePosition()}
	var request kv.Request
	switch choice := random.IntN(100); {
	case choice < 25:
		_, err := w.readGroup(g, o.start, execute)
		return "read", kv.GetStatus(err)
	case choice < 29:
		name, request = "range deletion", g.newSpanRequest(kv.KindDeleteRange)
		for index := range keysPerGroup {
			o.mutations = append(o.mutations, kv.Mutation{Key: g.getKey(index), IsDelete: true})
		}
	case choice < 55:
		o.mutations = []kv.Mutation{w.drawMutation(g, random)}
		name, request = "write", o.mutations[0].NewRequest()
	default:
		for range 1 + random.IntN(3) {
			o.mutations = append(o.mutations, w.drawMutation(g, random))
		}
		name, o.isAtomic = "atomic write", true
		request, _ = kv.NewAtomicRequest(nil, o.mutations) // The mutations are valid.
	}
	response := execute(request)
	o.status, o.skipped = response.Status, response.GetSkipped()
	// The condition of a range deletion is that no boundary divides it.
	if o.status == kv.StatusOK || o.status == kv.StatusUnknown || o.status == kv.StatusConditionFailed && request.Kind != kv.KindDeleteRange {
		w.recordOperation(g, o)
	}
	if o.skipped != 0 {
		name += " with a skipped put"
	}
	return name, o.status
}

// readGroup records one scan page, which is one instant of a range, as a read at any position from start on.
func (w *Workload) readGroup(g *group, start int64, execute Execute) (contents, error) {
	o, response := &operation{start: start}, execute(g.newSpanRequest(kv.KindScan))
	if err := response.GetError(); err != nil {
		return o.read, err
	} else if len(response.ResumeKey) > 0 {
		return o.read, kv.NewError(kv.StatusRetry, "the scan of key group %q ended at %q", g.prefix, response.ResumeKey)
	}
	for page := codec.NewReader(response.Value); page.HasMore(); {
		index := getKeyIndex(page.ReadBytes())
		o.read[index] = string(page.ReadBytes())
	}
	w.recordOperation(g, o)
	return o.read, nil
}

// ReadAllGroups adds a read of every group to the record.
func (w *Workload) ReadAllGroups(execute Execute) error {
	for _, g := range w.listGroups() {
		if _, err := w.readGroup(g, w.TakePosition(), execute); err != nil {
			return err
		}
	}
	return nil
}

// CheckHistory reports the first group whose operations no sequential order explains. No operation may be running.
func (w *Workload) CheckHistory() error {
	for _, g := range slices.Concat(w.ended, w.groups) {
		if err := g.checkHistory(); err != nil {
			return err
		}
	}
	return nil
}

// RecordRecovery follows a recovery, during which no operation has run. CheckHistory then requires each group to have
// had its recovered contents at one position since start. The groups continue from those contents.
// With dropsPuts, the recovery may also have kept the deletions of single keys that followed that position.
func (w *Workload) RecordRecovery(start int64, dropsPuts bool, execute Execute) error {
	for _, g := range w.listGroups() {
		recovered, err := w.readGroup(g, start, execute)
		if err != nil {
			return err
		}
		if dropsPuts {
			g.operations[len(g.operations)-1].mayBeAbsent = g.findDeletedKeys(start)
		}
		w.ended = append(w.ended, new(*g))
		g.initial, g.operations, g.unknownCount = recovered, nil, 0
	}
	return nil
}

// findDeletedKeys returns the keys that a write may have deleted since the position start.
func (g *group) findDeletedKeys(start int64) (isDeleted [keysPerGroup]bool) {
	for _, o := range g.operations {
		for _, mutation := range o.mutations {
			if mutation.IsDelete && (o.status == kv.StatusUnknown || o.status == kv.StatusOK && o.end > start) && !o.isRangeDeletion() {
				isDeleted[getKeyIndex(mutation.Key)] = true
			}
		}
	}
	return isDeleted
}

// ChangeRanges splits, merges, evicts or transfers the range of an active group. Some splits try to divide the group.
func (w *Workload) ChangeRanges(random *rand.Rand, r *router.Router, deadline time.Time) (name string, _ error) {
	g := w.drawGroup(random)
	key := keyspace.Key(g.getKey(1))
	route, err := router.CallRange(r, nodeapi.DescribeRange, key, kv.Empty{}, deadline)
	if err != nil {
		return "describe", err
	}
	switch choice, routes := random.IntN(5), r.GetDirectory().List(keyspace.NewPrefixSpan(w.Rule.Prefix)); {
	case choice == 0:
		_, err = tiering.TierSpan(r, route.GetSpan(), true, deadline)
		return "evict", err
	case choice == 1:
		nodeIDs := route.Descriptor.ListNodes()
		_, err = router.CallRange(r, nodeapi.TransferLeadership, key, nodeapi.TransferRequest{NodeID: nodeIDs[random.IntN(len(nodeIDs))]}, deadline)
		return "transfer", err
	case len(routes) > 1+random.IntN(maxRangeCount):
		boundary := routes[1+random.IntN(len(routes)-1)].GetSpan().Start
		err = admin.MergeAt(r, boundary, deadline)
		_ = r.LoadRoutes(keyspace.NewPrefixSpan(w.Rule.Prefix), deadline) // Stale routes only waste a step.
		return "merge", err
	default:
		_, err = router.CallRange(r, nodeapi.SplitRange, key[:len(key)-random.IntN(2)], nodeapi.SplitRequest{IsManual: choice == 2}, deadline)
		return "split", err
	}
}
