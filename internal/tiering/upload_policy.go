package tiering

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

const (
	// maxPendingPairCount bounds the pairs that merges leave in a range with few writes.
	maxPendingPairCount = 16
	// pressurePollCount is how many polls disk pressure waits for a backlog that is worth an object.
	pressurePollCount = 10
	// minRepairUploadBytes is the least backlog for which a shorter snapshot is worth a run.
	minRepairUploadBytes = 128 << 10
)

// uploadPolicy decides which ranges to upload: by size, by age, or because a replica needs the disk space.
// The Raft log already makes writes durable, so it waits as long as it can, for large objects and few runs.
type uploadPolicy struct {
	options Options
	// oldestWriteAt gives an age to pending pairs without data, which have no ReplicaStatus.OldestWriteAt.
	oldestWriteAt map[pendingKey]time.Time
	// spareMap is the memory of the next oldestWriteAt.
	spareMap map[pendingKey]time.Time
	// ages is the memory of the result of measureAges.
	ages []time.Duration
	// pressureSince is when disk pressure began to wait, or zero.
	pressureSince time.Time
	// repairSince is since when some range has awaited a new member, or zero.
	repairSince time.Time
}

// pendingKey changes when a range's oldest data is uploaded.
type pendingKey struct {
	rangeID    keyspace.RangeID
	generation keyspace.Generation
}

func getBacklog(replica *nodeapi.ReplicaStatus) int64 { return replica.OpenBytes + replica.SealedBytes }

func (p *uploadPolicy) findDueUploads(leaders []nodeapi.ReplicaStatus, values settings.Settings, now time.Time) []*task {
	ages, maxAge := p.measureAges(leaders, now)
	minAge := values.UploadAge
	if maxAge >= minAge {
		// Ranges that will soon be due share the object, instead of each causing a request of its own.
		minAge /= 2
	}
	pressureBytes, hasPressure := p.getPressureThreshold(leaders, now)
	repairDuration := p.measureRepair(leaders, now)
	var tasks []*task
	for i := range leaders {
		replica := &leaders[i]
		backlog, pairCount := getBacklog(replica), len(replica.State.Pending)
		isDue := backlog >= values.UploadSize || ages[i] >= minAge || pairCount > maxPendingPairCount ||
			// Pending pairs keep range deletions from being pruned.
			pairCount > 0 && (replica.State.Manifest.Deletions.IsRewriteDue(0) || replica.HasLargeDeletionMap) || replica.HasDenseTombstones ||
			hasPressure && replica.HasDiskPressure && backlog >= pressureBytes ||
			// The new member's snapshot leaves out what is uploaded by then. The age makes this happen once.
			replica.LacksMember && backlog >= minRepairUploadBytes && ages[i] > repairDuration
		if replica.State.IsAwaitingCapture() {
			tasks = append(tasks, &task{state: replica.State, bytes: replica.SealedBytes, isUrgent: true})
		} else if isDue && (backlog > 0 || pairCount > 0) {
			// While uploads fail, sealing only in proportion to the backlog keeps the pending list short.
			tasks = append(tasks, &task{state: replica.State, bytes: backlog, needsSeal: replica.OpenBytes > replica.SealedBytes/8})
		}
	}
	return tasks
}

// measureAges returns the age of each range's oldest data that is not uploaded. Empty pairs count from when this leader first saw them.
func (p *uploadPolicy) measureAges(leaders []nodeapi.ReplicaStatus, now time.Time) (ages []time.Duration, maxAge time.Duration) {
	previous := p.oldestWriteAt
	if clear(p.spareMap); p.spareMap == nil {
		p.spareMap = map[pendingKey]time.Time{}
	}
	p.ages = append(p.ages[:0], make([]time.Duration, len(leaders))...)
	p.oldestWriteAt, p.spareMap, ages = p.spareMap, previous, p.ages
	for i := range leaders {
		state, since := leaders[i].State, leaders[i].OldestWriteAt
		key := pendingKey{state.Descriptor.ID, state.OpenGeneration}
		if len(state.Pending) > 0 {
			key.generation = state.Pending[0].Generation
			if known, isKnown := previous[key]; isKnown && (since.IsZero() || known.Before(since)) {
				since = known
			} else if since.IsZero() {
				since = now
			}
		}
		if !since.IsZero() {
			// A table's time is in the future if a clock was wrong, which must not postpone its upload.
			p.oldestWriteAt[key], ages[i] = since, now.Sub(since).Abs()
			maxAge = max(maxAge, ages[i])
		}
	}
	return ages, maxAge
}

// getPressureThreshold returns the backlog from which a range under disk pressure is uploaded now, and false if none is.
func (p *uploadPolicy) getPressureThreshold(leaders []nodeapi.ReplicaStatus, now time.Time) (int64, bool) {
	var totalBytes, rangeCount int64
	for i := range leaders {
		if backlog := getBacklog(&leaders[i]); leaders[i].HasDiskPressure && backlog > 0 {
			totalBytes, rangeCount = totalBytes+backlog, rangeCount+1
		}
	}
	if rangeCount == 0 {
		p.pressureSince = time.Time{}
		return 0, false
	}
	if p.pressureSince.IsZero() {
		p.pressureSince = now
	}
	// The pressure may come from ranges that other nodes lead, and then a small upload would not end it.
	if totalBytes < p.options.ObjectSize/8 && now.Sub(p.pressureSince) < pressurePollCount*p.options.PollInterval {
		return 0, false
	}
	p.pressureSince = now
	// A range far below the mean would gain a run and free almost nothing.
	return totalBytes / rangeCount / 4, true
}

// measureRepair returns for how long some range has awaited a new member.
func (p *uploadPolicy) measureRepair(leaders []nodeapi.ReplicaStatus, now time.Time) time.Duration {
	for i := range leaders {
		if leaders[i].LacksMember {
			if p.repairSince.IsZero() {
				p.repairSince = now
			}
			return now.Sub(p.repairSince).Abs()
		}
	}
	p.repairSince = time.Time{}
	return 0
}
