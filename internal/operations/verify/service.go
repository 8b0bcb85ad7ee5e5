// Package verify checks a running cluster: that the replicas of each range agree at one log index, and that every referenced object is intact.
// It has a damaged object rebuilt if a replica still holds its data.
package verify

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	// digestConcurrency bounds the cores that a node spends on digests, and checkConcurrency the tables that it reads at once.
	digestConcurrency = 2
	checkConcurrency  = 16
	// applyTimeout is how long a replica may take to reach the ComputeDigest entry. One that is sent a snapshot never applies it.
	applyTimeout = 10 * time.Second
	// digestWait is how long one getDigest call waits, and digestLifetime how long an uncollected digest is kept.
	digestWait     = time.Second
	digestLifetime = time.Minute
	// compareAttemptCount allows for replicas that move or take a snapshot during a comparison.
	compareAttemptCount = 3
	objectTimeout       = 30 * time.Second
	// suspicionTimeout is how long comparisons wait for a suspected node, which may only have stalled.
	suspicionTimeout, suspicionPollInterval = 5 * time.Second, 100 * time.Millisecond
)

var getDigest = kv.NewQuery[rangestate.DigestID, digestResponse]("verify.get_digest", kv.ForNodes, kv.MetadataMemory)

type digestResponse struct {
	// IsApplied is set once the replica has applied the entry, and Digest once it has finished.
	IsApplied bool    `cbor:"1,keyasint"`
	Digest    *digest `cbor:"2,keyasint,omitempty"`
}

type digestEntry struct {
	id        rangestate.DigestID
	result    *sched.Future[digest]
	isApplied bool
	// userCount counts the computation and the calls that wait for it.
	userCount int
	lastUsed  time.Time
}

type service struct {
	*nodeapi.Services
	digestSlots, checkSlots *sched.Semaphore
	// lastOutage ends the checks that were waiting when one found the bucket unavailable, so that they do not time out one after another.
	lastOutage atomic.Pointer[kv.Error]

	mutex   sync.Mutex
	digests map[rangestate.DigestID]*digestEntry
	// creationOrder lists the digests for expiry.
	creationOrder []*digestEntry
	// suspicionTimes holds when a comparison first found each node suspected, so that a dead node delays only the first ranges.
	suspicionTimes map[keyspace.NodeID]time.Time
}

// Start registers the verification methods and the digest handler. verifyLogs describes the damage in the node's logs.
func Start(services *nodeapi.Services, verifyLogs func() ([]string, error)) {
	s := &service{
		Services: services, digests: map[rangestate.DigestID]*digestEntry{}, suspicionTimes: map[keyspace.NodeID]time.Time{},
		digestSlots: sched.NewSemaphore(services.Scheduler, digestConcurrency), checkSlots: sched.NewSemaphore(services.Scheduler, checkConcurrency),
	}
	s.Host.SetDigestHandler(s.handleDigestEntry)
	nodeapi.RegisterNodeMethod(s.Methods, getDigest, s.serveGetDigest)
	nodeapi.RegisterNodeMethod(s.Methods, checkLogs, func(kv.Empty) ([]string, error) { return verifyLogs() })
	nodeapi.RegisterRangeMethod(s.Methods, checkRange, s.serveCheckRange)
}

// acquireEntry returns the entry of a digest, which the computation or a waiting call creates, whichever is first.
func (s *service) acquireEntry(id rangestate.DigestID, isApplied bool) *digestEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.creationOrder) > 0 && s.creationOrder[0].userCount == 0 && s.Scheduler.Now().Sub(s.creationOrder[0].lastUsed) > digestLifetime {
		delete(s.digests, s.creationOrder[0].id)
		s.creationOrder = s.creationOrder[1:]
	}
	entry := s.digests[id]
	if entry == nil {
		entry = &digestEntry{id: id, result: sched.NewFuture[digest](s.Scheduler)}
		s.digests[id], s.creationOrder = entry, append(s.creationOrder, entry)
	}
	entry.userCount++
	entry.isApplied = entry.isApplied || isApplied
	return entry
}

func (s *service) releaseEntry(entry *digestEntry) (isApplied bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.userCount, entry.lastUsed = entry.userCount-1, s.Scheduler.Now()
	return entry.isApplied
}

func (s *service) handleDigestEntry(id rangestate.DigestID, view nodeapi.View) {
	defer view.Release()
	entry := s.acquireEntry(id, true)
	s.digestSlots.Acquire(1, time.Time{})
	result, err := computeDigest(s.Engine, view, s.Admission.NewPacer(admission.Maintenance).YieldIfDue)
	s.digestSlots.Release(1)
	if err != nil {
		result.ReadError, result.IsBucketError = err.Error(), errors.Is(err, engine.ErrOverflowUnavailable)
		s.Host.ReportHotError(view.State.Descriptor.ID, err)
	}
	entry.result.Resolve(result, nil)
	s.releaseEntry(entry)
}

func (s *service) serveGetDigest(id rangestate.DigestID) (response digestResponse, _ error) {
	entry := s.acquireEntry(id, false)
	if result, err := entry.result.Wait(s.Scheduler.Now().Add(digestWait)); err == nil {
		response.Digest = &result
	}
	response.IsApplied = s.releaseEntry(entry)
	return response, nil
}

// measureSuspicion returns for how long comparisons have found the node suspected.
func (s *service) measureSuspicion(nodeID keyspace.NodeID) (_ time.Duration, isSuspected bool) {
	isAlive, now := nodeID == s.NodeID || s.Host.IsNodeAlive(nodeID), s.Scheduler.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isAlive {
		delete(s.suspicionTimes, nodeID)
		return 0, false
	}
	if _, isFound := s.suspicionTimes[nodeID]; !isFound {
		s.suspicionTimes[nodeID] = now
	}
	return now.Sub(s.suspicionTimes[nodeID]).Abs(), true
}

func (s *service) fetchDigest(nodeID keyspace.NodeID, id rangestate.DigestID) (digest, error) {
	for applyDeadline := s.Scheduler.Now().Add(applyTimeout); ; {
		if duration, isSuspected := s.measureSuspicion(nodeID); duration > suspicionTimeout {
			return digest{}, errors.New("the node is down")
		} else if isSuspected {
			s.Scheduler.Sleep(suspicionPollInterval)
			continue
		}
		response, err := router.CallNode(s.Router, getDigest, nodeID, id, s.Scheduler.Now().Add(applyTimeout))
		switch {
		case err != nil:
			return digest{}, err
		case response.Digest != nil && response.Digest.IsBucketError:
			return digest{}, errors.New(response.Digest.ReadError)
		case response.Digest != nil:
			return *response.Digest, nil
		case !response.IsApplied && s.Scheduler.Now().After(applyDeadline):
			return digest{}, fmt.Errorf("the replica did not apply the entry within %s", applyTimeout)
		}
	}
}

func (s *service) serveCheckRange(target nodeapi.RangeTarget, options Options) (report rangeReport, err error) {
	var state *rangestate.State
	for range compareAttemptCount {
		if state, report.Problems, err = s.compareReplicas(target.State.Descriptor.ID); err != nil {
			return report, err
		}
		if !slices.ContainsFunc(report.Problems, func(p Problem) bool { return p.Kind == ProblemUnchecked }) || slices.ContainsFunc(report.Problems, Problem.IsFault) {
			break
		}
	}
	references := slices.Collect(state.Manifest.ListReferences())
	problems, earlierOutage := make([][]Problem, len(references)), s.lastOutage.Load()
	err = sched.RunParallel(s.Scheduler, len(references), checkConcurrency, func(index int) (err error) {
		s.checkSlots.Acquire(1, time.Time{})
		defer s.checkSlots.Release(1)
		if outage := s.lastOutage.Load(); outage != earlierOutage {
			return outage
		}
		problems[index], err = s.checkReference(state, *references[index], options)
		return err
	})
	report.Problems = append(report.Problems, dropRepeatedExpirations(slices.Concat(problems...))...)
	for i := range report.Problems {
		report.Problems[i].RangeID = state.Descriptor.ID
	}
	report.RangeID, report.Span, report.ReferenceCount, report.ColdBytes = state.Descriptor.ID, state.Descriptor.Span, len(references), state.Manifest.GetBytes()
	return report, err
}

// compareReplicas returns the state at the entry at which it compared the voters.
func (s *service) compareReplicas(rangeID keyspace.RangeID) (state *rangestate.State, problems []Problem, err error) {
	id := rangestate.DigestID(s.Scheduler.Random().Uint64())
	result, err := s.CommitCommand(rangeID, &rangestate.Command{ComputeDigest: &rangestate.ComputeDigest{ID: id}})
	if err != nil {
		return nil, nil, err
	}
	addProblem := func(kind ProblemKind, nodeID keyspace.NodeID, detail string) {
		problems = append(problems, Problem{Kind: kind, Span: result.State.Descriptor.Span, NodeID: nodeID, Detail: detail})
	}
	var nodeIDs []keyspace.NodeID
	var digests []digest
	for _, replica := range result.State.Descriptor.Replicas {
		if replica.Role == keyspace.RoleLearner {
			continue
		}
		current, err := s.fetchDigest(replica.NodeID, id)
		if err != nil {
			addProblem(ProblemUnchecked, replica.NodeID, fmt.Sprintf("the replica on node %d was not compared: %v", replica.NodeID, err))
			continue
		}
		if current.ReadError != "" {
			addProblem(ProblemHotData, replica.NodeID, fmt.Sprintf("node %d cannot read its hot tables: %s", replica.NodeID, current.ReadError))
			continue
		}
		if current.DiffersFromBucket {
			addProblem(ProblemDivergence, replica.NodeID, fmt.Sprintf("the hot tables that node %d has from an earlier release differ from the bucket; "+
				"reads skip them, and `tierkv range tier --evict` drops them", replica.NodeID))
		}
		// Every pair is compared, because each pair of replicas may have different generations in common.
		for i, other := range digests {
			if difference := findDifference(other, current); difference != "" {
				addProblem(ProblemDivergence, replica.NodeID, fmt.Sprintf("between nodes %d and %d, %s", nodeIDs[i], replica.NodeID, difference))
			}
		}
		nodeIDs, digests = append(nodeIDs, replica.NodeID), append(digests, current)
	}
	return result.State, problems, nil
}

// checkReference returns an error if the bucket is unavailable or the range must be checked again.
func (s *service) checkReference(state *rangestate.State, reference manifest.Reference, options Options) (problems []Problem, err error) {
	s.Admission.AwaitAllowance(admission.Maintenance, admission.EstimateTransfers(1, reference.Bytes))
	checkErr := tiering.CheckReference(s.Services, reference, objectTimeout)
	if checkErr == nil {
		checkErr = tiering.CheckObject(s.Services, reference, objectTimeout)
	}
	if expiration, isExpiring := errors.AsType[*objstore.ExpirationError](checkErr); isExpiring {
		detail := keyspace.FormatText(expiration.Error()) + "; remove that rule"
		return []Problem{{Kind: ProblemExpiration, Span: reference.Span, Object: expiration.Name, Detail: detail}}, nil
	}
	if checkErr == nil {
		return nil, nil
	}
	damage, isDamage := errors.AsType[*tiering.DamageError](checkErr)
	if !isDamage {
		outage := &kv.Error{Status: kv.StatusFailed, Message: checkErr.Error()}
		s.lastOutage.Store(outage)
		return nil, outage
	}
	repairReference := tiering.RepairReference
	if options.AcceptsUnverifiedCopies {
		repairReference = tiering.RepairFromAnyCopy
	}
	remaining, err := tiering.FindCurrentReferences(s.Services, state, reference)
	for _, current := range remaining {
		problem := Problem{Kind: ProblemObject, Span: current.Span, Object: damage.ObjectName, Detail: damage.Cause.Error(), IsRepaired: true}
		if repairErr := repairReference(s.Services, state, current); kv.GetStatus(repairErr) == kv.StatusRetry {
			return nil, repairErr
		} else if repairErr != nil {
			problem.Detail, problem.IsRepaired = fmt.Sprintf("%s; not repaired: %v", problem.Detail, repairErr), false
		}
		problems = append(problems, problem)
	}
	return problems, err
}
