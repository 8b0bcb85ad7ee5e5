package tiering

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// compactionPollCount is the number of upload polls per compaction poll. Waiting fills objects.
	compactionPollCount = 8
	// damageRetryDelay is how long compaction avoids an object that it could not read or repair.
	damageRetryDelay = 10 * time.Minute
)

type compactor struct {
	dispatcher

	sweeps      compactionSweeps
	hiddenBytes hiddenByteSampler

	objectsMutex sync.Mutex
	// isSparse holds the mostly dead objects that the last collection cycle found. It is replaced, never modified.
	isSparse  map[manifest.ObjectID]bool
	damagedAt map[manifest.ObjectID]time.Time

	// requestedRanges holds the ID of each range with a compactRange call in progress.
	requestedRanges sync.Map
	// finishedRequests maps a range's ID to its last finishedRequest, and refusedRequests to a refusedRequest.
	finishedRequests, refusedRequests sync.Map
}

type finishedRequest struct {
	walkID uint64
	span   keyspace.Span
}

// refusedRequest lets the retry of a request keep the steps before startKey.
type refusedRequest struct {
	request  finishedRequest
	startKey keyspace.Key
}

func startCompactor(s *service) *compactor {
	c := &compactor{damagedAt: map[manifest.ObjectID]time.Time{}}
	c.hiddenBytes.samples = map[keyspace.RangeID]*hidingSample{}
	c.dispatcher = dispatcher{
		service: s, kind: "compaction", pollInterval: compactionPollCount * s.options.PollInterval,
		findDueTasks: c.findDueCompactions, runJob: c.runCompactions,
	}
	// One job at a time leaves the other cores to foreground traffic.
	c.class, c.measureBacklog = admission.Compaction, c.measureRunExcess
	c.startDispatching(1)
	return c
}

// measureRunExcess is 1 if a range has three runs too many.
func (c *compactor) measureRunExcess(tasks []*task) (excess float64) {
	for _, t := range tasks {
		excess = max(excess, float64(len(t.state.Manifest.Runs)-c.options.MaxRunCount)/3)
	}
	return excess
}

func (c *compactor) findDueCompactions(leaders []nodeapi.ReplicaStatus) (tasks []*task) {
	if c.options.DisableCompaction {
		return nil
	}
	now := c.Scheduler.Now()
	c.objectsMutex.Lock()
	maps.DeleteFunc(c.damagedAt, func(_ manifest.ObjectID, damagedAt time.Time) bool { return now.Sub(damagedAt) > damageRetryDelay })
	isSparse, damagedAt := c.isSparse, maps.Clone(c.damagedAt)
	c.objectsMutex.Unlock()
	isDamaged := func(r manifest.Reference) bool { return !damagedAt[r.Table.Object].IsZero() }
	isReclaimable := func(t *manifest.Table) bool { return isSparse[t.Object] && damagedAt[t.Object].IsZero() }
	var backlogBytes, upgradeBytes int64
	schedule := NewPurgeSchedule(c.Host.GetSystemState())
	yielder := c.Scheduler.NewYielder()
	systemState := c.Host.GetSystemState()
	isSwept, segments := c.advanceSweeps(leaders), systemState.Retention.Rules.ListSegments()
	mayDemote := !systemState.Retention.IsPaused
	isMostlyHidden := c.hiddenBytes.findMostlyHidden(c.service, leaders)
	for i := range leaders {
		yielder.YieldIfDue()
		state := leaders[i].State
		// The retention rules of a restore, which say what runs may be joined, arrive after its data.
		if state.RestoreFence.SelectNewer(rangestate.NewRestoreFence(systemState)).IsActive {
			continue
		}
		runs := state.Manifest.Runs
		// The runs above a damaged one are still compacted, so that their number stays bounded.
		usableCount := 0
		for usableCount < len(runs) && (len(damagedAt) == 0 || !slices.ContainsFunc(runs[usableCount], isDamaged)) {
			usableCount++
		}
		var plan compactionPlan
		options := c.options.applyRetention(state, segments)
		if usableCount == len(runs) && usableCount <= options.getMaxFullRunCount() && isMostlyHidden[state.Descriptor.ID] {
			plan = planFullCompaction(state.Manifest, state.Descriptor.Span)
		} else if plan = planJoin(state, options); plan.isJoin {
			tasks = append(tasks, &task{state: state, plan: plan, isUrgent: usableCount > c.options.MaxRunCount})
			continue
		}
		if plan.isEmpty() && isSwept[i] && usableCount == len(runs) {
			// Only the run limit makes a swept range due before its turn.
			plan, options.FanIn = c.sweeps.planCompaction(state, options), math.MaxInt
		}
		if plan.isEmpty() {
			plan = planCompaction(state, usableCount, options)
		}
		if plan.isEmpty() && usableCount == len(runs) && usableCount <= options.getMaxFullRunCount() && leaders[i].HasLargeDeletionMap && canShrinkDeletions(state) {
			plan = planFullCompaction(state.Manifest, state.Descriptor.Span)
		}
		if plan.isEmpty() && usableCount == len(runs) {
			plan = planTombstoneRemoval(&leaders[i], now, options)
		}
		if plan.isEmpty() && usableCount == len(runs) && mayDemote {
			plan = planDemotion(state, options.segments, now)
		}
		if plan.isEmpty() {
			plan = planPurge(state, usableCount, schedule, c.options)
		}
		if plan.isEmpty() && len(isSparse) > 0 {
			plan = planRewrite(state.Manifest, isReclaimable)
		}
		// Upgrades are not urgent, and take a quarter of a job.
		if plan.isEmpty() && usableCount == len(runs) && upgradeBytes < c.options.getBatchBytes()/4 {
			plan = planUpgrade(state, c.options)
			upgradeBytes += plan.inputs.GetBytes()
		}
		if !plan.isEmpty() {
			// In a backlog, a range would gain several more runs before its turn.
			isUrgent := usableCount > c.options.MaxRunCount+1
			tasks = append(tasks, &task{state: state, bytes: plan.inputs.GetBytes(), plan: plan, isUrgent: isUrgent})
			backlogBytes += plan.inputs.GetBytes()
		}
	}
	c.metrics.compactionBacklogBytes.Set(float64(backlogBytes))
	return tasks
}

// advanceSweeps returns, for each of leaders, whether the sweeps are responsible for it.
func (c *compactor) advanceSweeps(leaders []nodeapi.ReplicaStatus) (isSwept []bool) {
	isSwept = make([]bool, len(leaders))
	states, yielder := make([]*rangestate.State, 0, len(leaders)), c.Scheduler.NewYielder()
	for i := range leaders {
		yielder.YieldIfDue()
		state := leaders[i].State
		if len(leaders) >= minSweptRangeCount && isSweepable(state.Manifest, c.options) {
			isSwept[i], states = true, append(states, state)
		}
	}
	c.sweeps.advanceCursors(states)
	return isSwept
}

// runCompactions runs one step of each task's plan.
func (c *compactor) runCompactions(tasks []*task) {
	var references []manifest.Reference
	sources := make([]runSource, len(tasks))
	yielder := c.Scheduler.NewYielder()
	for i, t := range tasks {
		if yielder.YieldIfDue(); t.plan.isJoin {
			t.command, t.err = newJoinCommand(t.state, t.plan), nil
		} else if sources[i], t.err = c.prepareStep(t); t.err == nil {
			references = append(references, slices.Concat(sources[i].replaced...)...)
		}
	}
	inputs := &inputReader{service: c.service}
	loadErr := inputs.loadSmallTables(references)
	packer := c.newPacker(objstore.PriorityCompaction, c.metrics.compactionBytes, manifest.Run(references).GetBytes(), admission.Compaction)
	defer packer.releaseBuffer()
	for i, t := range tasks {
		if t.plan.isJoin {
			continue
		}
		if t.err == nil && loadErr == nil {
			runBytes := manifest.Manifest{Runs: sources[i].replaced}.GetBytes()
			// A compaction that an operator asked for may be the run's last.
			if t.done != nil {
				runBytes = math.MaxInt64
			}
			packer.chooseBlockFormat(runBytes)
			t.err = packer.writeCompaction(t.state, sources[i], inputs, t.command.CommitCompaction)
		} else if t.err == nil {
			t.err = loadErr
		}
	}
	inputs.releaseTables()
	c.commitEdits(packer, tasks)
	for _, t := range tasks {
		if damage, isDamage := errors.AsType[*DamageError](t.err); isDamage {
			c.handleDamage(t, damage)
		} else if t.err == nil && len(t.command.CommitCompaction.Inputs) > 1 && !t.plan.isJoin {
			c.sweeps.recordRun(t.command.CommitCompaction.Output.GetLevel())
		}
	}
}

// prepareStep advances the task's plan by one step, and sets the task's command except for its output.
func (c *compactor) prepareStep(t *task) (runSource, error) {
	replica, isFound := c.Host.GetReplica(t.getRangeID())
	if !isFound || !replica.IsLeader {
		return runSource{}, kv.NewError(kv.StatusRetry, "node %d no longer leads range %d", c.NodeID, t.getRangeID())
	}
	// The task may have waited for an automatic compaction of its range, which has replaced some of its inputs.
	if state := replica.State; t.needsFullPlan && state.Descriptor.Span.ContainsSpan(t.plan.span) {
		if plan := planFullCompaction(state.Manifest, t.plan.span); !plan.isEmpty() {
			t.plan = plan
		}
	}
	t.needsFullPlan = false
	step, rest := t.plan.takeStep(c.options.getStepBytes())
	if t.stepStartKey = step.span.Start; t.isResumed {
		step, rest = t.plan.shortenStepToSegment(step, rest, c.Host.GetSystemState().Retention.Rules.ListSegments())
	}
	t.state, t.plan, t.bytes, t.hasMoreSteps = replica.State, rest, rest.inputs.GetBytes(), !rest.isEmpty()
	edit, source, err := prepareEdit(t.state, step)
	t.command = &rangestate.Command{CommitCompaction: edit}
	// The rewrite of a single run must be able to join its fragments, or it would be planned again and again.
	if len(source.replaced) > 1 {
		source.boundaries = c.listHotBoundaries(t.getRangeID())
	}
	return source, err
}

// listHotBoundaries returns the bounds of the range's hot tables, which include those of the ranges that it has absorbed.
// A table that spans both sides of a merge cannot be rebuilt once either side has evicted an input.
func (c *compactor) listHotBoundaries(rangeID keyspace.RangeID) (boundaries []keyspace.Key) {
	if view, isFound := c.Host.AcquireView(rangeID); isFound {
		defer view.Release()
		for _, reference := range view.Hot.GetReferences() {
			boundaries = append(boundaries, reference.Span.Start, reference.Span.End)
		}
	}
	return boundaries
}

// prepareEdit checks that the plan's inputs are still in state. It returns the edit without its output, and the source without its entries.
func prepareEdit(state *rangestate.State, plan compactionPlan) (*rangestate.CommitCompaction, runSource, error) {
	// The plan survives a split that took away none of its inputs.
	span := plan.span.Intersect(state.Descriptor.Span)
	older, err := state.Manifest.GetOlderRuns(span, plan.inputs.Runs)
	if err != nil {
		return nil, runSource{}, fmt.Errorf("%w: %w", rangestate.ErrRefused, err)
	}
	source := runSource{older: older, replaced: plan.inputs.Runs, isDemotion: plan.isDemotion}
	runs := state.Manifest.Runs
	source.deeperRuns = slices.Concat(older.Runs, runs[len(runs)-min(plan.depth, len(runs)):])
	clippedRuns := state.Manifest.Clip(span).Runs
	source.shallowerRuns = clippedRuns[:len(clippedRuns)-len(older.Runs)-len(source.replaced)]
	edit := &rangestate.CommitCompaction{Epoch: state.Descriptor.Epoch, Span: span, Inputs: plan.inputs.Runs, Depth: plan.depth}
	edit.Drop.BeginCount, source.drop = state.Import.BeginCount, &edit.Drop
	return edit, source, nil
}

// refreshEpoch lets an edit survive the splits and merges that happened during its job, if they left its inputs as they were.
func (s *service) refreshEpoch(rangeID keyspace.RangeID, edit *rangestate.CommitCompaction) {
	replica, isFound := s.Host.GetReplica(rangeID)
	if !isFound || !replica.State.Descriptor.Span.ContainsSpan(edit.Span) {
		return
	}
	if _, err := replica.State.Manifest.GetOlderRuns(edit.Span, edit.Inputs); err == nil {
		edit.Epoch = replica.State.Descriptor.Epoch
	}
}

// handleDamage repairs an unreadable input if it can. The task's caller then retries; otherwise it gets the damage.
func (c *compactor) handleDamage(t *task, damage *DamageError) {
	// The collector may have deleted the object after another leader replaced it.
	remaining, err := FindCurrentReferences(c.Services, t.state, damage.Reference)
	for _, reference := range remaining {
		if repairErr := RepairReference(c.Services, t.state, reference); kv.GetStatus(repairErr) == kv.StatusRetry {
			break
		} else if repairErr != nil {
			c.Logger.Error("cold data is damaged", "range", t.getRangeID(), "error", damage, "repair_error", repairErr)
			c.objectsMutex.Lock()
			defer c.objectsMutex.Unlock()
			c.damagedAt[reference.Table.Object] = c.Scheduler.Now()
			return
		}
	}
	if t.err = err; err == nil {
		t.err = kv.NewError(kv.StatusRetry, "an input was replaced: %v", damage)
	}
}

func (c *compactor) serveCompactRange(target nodeapi.RangeTarget, request compactRequest) (compactResponse, error) {
	state := target.State
	// The steps of two plans for one range would invalidate each other for ever.
	if _, isRequested := c.requestedRanges.LoadOrStore(state.Descriptor.ID, true); isRequested {
		return compactResponse{}, kv.NewError(kv.StatusRetry, "another compaction of range %d is in progress", state.Descriptor.ID)
	}
	defer c.requestedRanges.Delete(state.Descriptor.ID)
	response := compactResponse{Span: state.Descriptor.Span}
	// If ranges merge during a walk, the call for each of them arrives at the merged range.
	finished := finishedRequest{walkID: request.WalkID, span: response.Span}
	if previous, _ := c.finishedRequests.Load(state.Descriptor.ID); previous == finished && request.WalkID != 0 {
		return response, nil
	}
	// An expiry or a range deletion can remove an input of a later step, more often than a whole pass takes.
	span := state.Descriptor.Span
	previous, _ := c.refusedRequests.Load(state.Descriptor.ID)
	refused, isResumed := previous.(refusedRequest)
	if isResumed = isResumed && refused.request == finished && request.WalkID != 0; isResumed {
		span.Start = refused.startKey
	}
	if plan := planFullCompaction(state.Manifest, span); !plan.isEmpty() {
		t := &task{state: state, bytes: plan.inputs.GetBytes(), plan: plan, needsFullPlan: true, isResumed: isResumed, stepStartKey: span.Start}
		if err := c.executeTask(t); err != nil {
			if errors.Is(t.err, rangestate.ErrRefused) && t.state.Descriptor.Epoch == state.Descriptor.Epoch {
				c.refusedRequests.Store(state.Descriptor.ID, refusedRequest{request: finished, startKey: t.stepStartKey})
			}
			return response, err
		}
		c.finishedRequests.Store(state.Descriptor.ID, finished)
	}
	return response, nil
}

func (c *compactor) serveReclaimObjects(objects []manifest.ObjectID) (kv.Empty, error) {
	isSparse := make(map[manifest.ObjectID]bool, len(objects))
	for _, id := range objects {
		isSparse[id] = true
	}
	c.objectsMutex.Lock()
	defer c.objectsMutex.Unlock()
	c.isSparse = isSparse
	return kv.Empty{}, nil
}

// countingIterator adds one to *entryCount for each entry.
type countingIterator struct {
	table.Iterator
	entryCount *int64
}

func (it countingIterator) Next() bool {
	hasEntry := it.Iterator.Next()
	if hasEntry {
		*it.entryCount++
	}
	return hasEntry
}

// lazyCountingIterator lets a merge read a block only once its keys are next. Otherwise each input would hold a value.
type lazyCountingIterator struct {
	table.LazyIterator
	entryCount *int64
}

func (it lazyCountingIterator) Next() bool { return table.StepToEntry(it) }

func (it lazyCountingIterator) Step() table.Position {
	position := it.LazyIterator.Step()
	if position == table.AtEntry {
		*it.entryCount++
	}
	return position
}

func mayHaveLargeBlock(reference manifest.Reference) bool {
	return reference.Table.Info.Size > maxRetainedBlockSize
}

// joinFragments replaces adjacent references to one table by one that encloses them, so that the table is read once.
// gaps holds the keys between them, which are not visible.
func joinFragments(run manifest.Run) (joined manifest.Run, gaps deletion.Map) {
	if len(run) == 1 {
		return run, gaps
	}
	for _, reference := range run {
		if last := len(joined) - 1; last >= 0 && joined[last].Table == reference.Table {
			gaps = gaps.Add(keyspace.Span{Start: joined[last].Span.End, End: reference.Span.Start})
			joined[last].Span.End = reference.Span.End
		} else {
			joined = append(joined, reference)
		}
	}
	return joined, gaps
}

// newMergedIterator merges runs, newest first, and counts their entries in *inputEntryCount. It opens one table of each run at a time.
func (r *inputReader) newMergedIterator(
	runs []manifest.Run, deletions deletion.Map, inputEntryCount *int64,
) table.Iterator {
	chunkBytes := r.options.ObjectSize / 2 / int64(max(maxInputRunCount, len(runs)))
	iterators := make([]table.Iterator, len(runs))
	for i, run := range runs {
		entries := r.openRun(run, deletions, chunkBytes)
		if lazy, isLazy := entries.(table.LazyIterator); isLazy && slices.ContainsFunc(run, mayHaveLargeBlock) {
			iterators[i] = lazyCountingIterator{lazy, inputEntryCount}
		} else {
			iterators[i] = countingIterator{entries, inputEntryCount}
		}
	}
	return table.Merge(table.Forward, iterators...)
}

func (r *inputReader) openRun(run manifest.Run, deletions deletion.Map, chunkBytes int64) table.Iterator {
	joined, gaps := joinFragments(run)
	return table.Concatenate(table.Forward, len(joined), func(index int) (table.Iterator, error) {
		reference := joined[index]
		entries, err := r.openReference(reference, chunkBytes)
		entries = gaps.Filter(entries, reference.Span, 0, table.Forward)
		return deletions.Filter(entries, reference.Span, reference.Table.LastDeletion, table.Forward), err
	})
}
