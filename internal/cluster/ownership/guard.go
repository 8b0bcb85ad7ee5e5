// Package ownership keeps invariant I14: one history owns a cluster's objects and node IDs, and a copy of its data
// directories never displaces a running owner. docs/copies.md describes the four mechanisms:
//
//   - A node that starts at a new location first asks whether its original has run (probe.go, original_watch.go, copy_marker.go).
//   - If its --join list names no recorded member, it stops using the recorded addresses (location.go).
//   - The system leader renews a token in the bucket. A cluster that finds a foreign one stops (renewer.go).
//     Fences and backups stand in for a damaged record (fence.go, backup_slots.go), and a moved cluster waits (takeover.go, claim.go).
//   - A node serves only while it has a lease, which rests on a recent check of that token (lease.go, grantor.go).
//     Writes also need a recent put, which excludes the fence of `recover range` (write_lease.go, rebuild_fence.go).
package ownership

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/tiering/deletion"
)

const (
	// pollIntervalPerNode bounds the rate of getStatus and grantLease calls in a large cluster.
	pollIntervalPerNode = 4 * time.Millisecond
	// stopDelayPolls keeps a fork's system range available until all its nodes have learned the reason.
	stopDelayPolls = 6
)

// ErrCopy is wrapped by the reason for which a copy stops. The node's files are kept.
var ErrCopy = errors.New("the data directory is a copy (see docs/copies.md); its files are kept")

// ErrStopRequested is the result of an Open that Options.IsStopRequested has ended.
var ErrStopRequested = errors.New("the moved node was stopped while it waited for the bucket")

// Range methods of the system range.
var (
	getStatus = kv.NewQuery[kv.Empty, status](
		"ownership.get_status", kv.ForClusterAdmin, kv.OwnMemoryLimit("the bytes are those of one owner record"))
	renewToken = kv.NewCommand[kv.Empty, renewal](
		"ownership.renew_token", kv.ForNodes, kv.AuditName,
		kv.NoFence("the leader renews the token periodically anyway"), kv.MetadataMemory, kv.Repeatable)
	getHistory = kv.NewQuery[kv.Empty, system.Ownership](
		"ownership.get_history", kv.ForNodes, kv.MetadataMemory, kv.Urgent)
	grantLease = kv.NewCommand[leaseRequest, leaseGrant](
		"ownership.grant_lease", kv.ForNodes, kv.AuditName,
		kv.NoFence("only its caller gains the lease, counted from its own request"), kv.MetadataMemory, kv.Repeatable,
		kv.Urgent)
)

// status has only a Term while the system leader does not know whether its history is the owner.
type status struct {
	IsOwner bool `cbor:"1,keyasint,omitempty"`
	// Foreign is the record for which the cluster stops.
	Foreign *ownerRecord `cbor:"4,keyasint,omitempty"`
	// IsStoringToken answers restartTakeover if the bucket may have the takeover's token already.
	IsStoringToken bool `cbor:"5,keyasint,omitempty"`
	// Term is that of the system range.
	Term keyspace.Term `cbor:"6,keyasint,omitempty"`
}

// renewal describes the system state after a new token was committed.
type renewal struct {
	// IsGCPaused is all that release 0.5 sends and reads.
	IsGCPaused    bool            `cbor:"1,keyasint,omitempty"`
	DeletionRules *deletion.Rules `cbor:"210,keyasint,omitempty"`
}

// Options configures a Guard.
type Options struct {
	Scheduler   sched.Scheduler
	Dialer      router.Dialer
	Router      *router.Router
	Logger      *slog.Logger
	ObjectStore objstore.Store

	NodeID keyspace.NodeID
	// IsNew is set if this process has just received NodeID.
	IsNew bool
	// ProcessToken is random, and is never stored in the data directory.
	ProcessToken  system.Token
	Location      Location
	JoinAddresses []string
	// GetSystemState returns the node's copy of the system state.
	GetSystemState func() *system.State
	// IsStopRequested, if set, ends a moved node's wait for the bucket.
	IsStopRequested func() bool

	// Saved is the last value given to Save, or nil. Save durably replaces it, or stops the node.
	Saved []byte
	Save  func([]byte) error
	// SavedLostHistory and SaveLostHistory are the same for the record of RecordLostHistory.
	SavedLostHistory []byte
	SaveLostHistory  func([]byte) error
	// SavedPeers is the value of peer.Options.Saved.
	SavedPeers []byte
	// OnMove is called with the previous Location, once the original is known to be stopped.
	OnMove func(previous Location) error
	// OnOriginalFound durably records that the original has run since this copy was made. The node must then not
	// start again by itself. It returns the reason for which the node stops, which wraps ErrCopy, even if it fails.
	OnOriginalFound func(evidence string) (reason, err error)
	// RecordOutage precedes each lease that rests on an outage of the bucket, or on a stored token.
	RecordOutage func(isBucketUnavailable bool) error
	// OnFork stops the node. reason wraps ErrCopy.
	OnFork func(reason error)
	// OnLost retires a node that a range recovery has removed.
	OnLost func(reason error)
}

// Peers is what a Guard needs of the node's peer connections.
type Peers interface {
	GetAddress(keyspace.NodeID) string
	IsResponding(keyspace.NodeID) bool
	IsAlive(keyspace.NodeID) bool
	IsUnopposed() bool
	HasSilentPeer() bool
	HasMachineContinuity() bool
	EncodePosition() []byte
	VerifyPosition(encoded []byte, witness string) error
}

// Guard is one node's part in I14. Its methods are thread-safe.
type Guard struct {
	options    Options
	isOwner    atomic.Bool
	leaseStart checkTime
	// writeLeaseStart precedes the last put that `recover range` can observe. claimSignal wakes the claimRenewer.
	writeLeaseStart checkTime
	claimSignal     sched.Signal
	// leaderFailure and bucketFailure are nil if the last renewal from that source succeeded.
	leaderFailure, bucketFailure atomic.Pointer[error]
	// isForked is the system leader's last verdict.
	isForked atomic.Bool
	// hasHadLease is set once a moved node has had a lease.
	hasHadLease atomic.Bool
	// hasRunWithoutLease is set if an earlier process has run since the move, and none has had a lease.
	hasRunWithoutLease bool
	// isStaleCopy is set once the node is stopping for a running original.
	isStaleCopy atomic.Bool
	// earlierClaims are those of this node ID at the start of the process.
	earlierClaims *sched.Future[[]claim]
	// lostHistory is the last argument of RecordLostHistory, or nil.
	lostHistory atomic.Pointer[system.Ownership]
	// writer names this process in the tokens that it issues. It starts as ProcessToken.
	writer atomic.Pointer[system.Token]
	// renewer is set by Start.
	renewer *renewer
	// The rest is that of the locationRecord.
	formerAddress  string
	pendingEpoch   system.AddressEpoch
	isMoved        atomic.Bool
	startCount     uint64
	markerSequence system.OwnerSequence
}

// Open must precede any use of the node's ID. It returns an error that wraps ErrCopy if the original has run.
// Only a moved node blocks: for some seconds, or throughout an outage of the bucket (I5).
func Open(options Options) (*Guard, error) {
	g := &Guard{options: options, claimSignal: options.Scheduler.NewSignal()}
	// No copy can be older than the process that created the cluster.
	g.isOwner.Store(options.IsNew && options.NodeID == system.FirstNodeID)
	g.writer.Store(&options.ProcessToken)
	if err := g.loadLostHistory(); err != nil {
		return g, err
	}
	return g, g.updateLocation()
}

// Start registers the Guard's methods and starts its tasks.
func (g *Guard) Start(services *nodeapi.Services, peers Peers) {
	r := &renewer{Services: services, guard: g, peers: peers, mutex: sched.NewMutex(services.Scheduler)}
	r.checkSignal, r.backupSignal = services.Scheduler.NewSignal(), services.Scheduler.NewSignal()
	r.renewalSignal, g.renewer = services.Scheduler.NewSignal(), r
	if g.IsOwner() {
		r.recordCheck.Store(new(services.Scheduler.Now()))
		g.leaseStart.Store(r.recordCheck.Load())
		g.writeLeaseStart.Store(r.recordCheck.Load())
	}
	g.startClaimListing(services.Host)
	nodeapi.RegisterRangeMethod(services.Methods, getHistory, serveGetHistory)
	nodeapi.RegisterRangeMethod(services.Methods, grantLease, r.serveGrantLease)
	nodeapi.RegisterRangeMethod(services.Methods, getStatus, r.serveGetStatus)
	nodeapi.RegisterRangeMethod(services.Methods, restartTakeover, r.serveRestartTakeover)
	nodeapi.RegisterRangeMethod(services.Methods, renewToken, r.serveRenewToken)
	nodeapi.RegisterNodeMethod(services.Methods, describeMember, func(caller keyspace.NodeID) (memberView, error) {
		return g.buildView(peers, caller), nil
	})
	nodeapi.RegisterNodeMethod(services.Methods, readLeaderHistory, r.history.buildReport)
	startBucketComparer(r)
	services.Scheduler.Go(r.runLoop)
	services.Scheduler.Go(r.runBackups)
	services.Scheduler.Go(r.runRecordChecks)
	services.Scheduler.Go(g.pollStatus)
	if g.formerAddress != "" {
		services.Scheduler.Go(g.watchOriginal)
	}
	h := &leaseHolder{Guard: g, peers: peers, objects: services.Objects, fallbackSignal: services.Scheduler.NewSignal()}
	h.processStartTime = services.Scheduler.Now()
	services.Scheduler.Go(h.runLeaderRenewals)
	services.Scheduler.Go(h.runBucketRenewals)
	services.Scheduler.Go(h.runLateClaim)
	services.Scheduler.Go((&claimRenewer{leaseHolder: h, host: services.Host}).runRenewals)
}

// IsOwner reports whether this process has learned that its history owns the cluster's objects.
// Until then, the node must store nothing in the bucket that is evidence about a node ID.
func (g *Guard) IsOwner() bool { return g.isOwner.Load() }

// RenewToken returns nil once this history has stored a token that it issued after the call.
func (g *Guard) RenewToken(deadline time.Time) error {
	_, err := g.requestRenewal(deadline)
	return err
}

// AuthorizeDelete precedes every deletion by a node. It is RenewToken, and also applies the system leader's
// deletion.Rules, of which the caller's system state may not know yet.
func (g *Guard) AuthorizeDelete(names []string, deadline time.Time) error {
	response, err := g.requestRenewal(deadline)
	if err != nil {
		return err
	}
	rules := response.DeletionRules
	if rules == nil {
		// The leader runs release 0.5.
		rules = new(deletion.GetRules(g.options.GetSystemState()))
		rules.IsPaused = response.IsGCPaused
	}
	return rules.Authorize(names)
}

func (g *Guard) requestRenewal(deadline time.Time) (renewal, error) {
	response, err := router.CallRange(g.options.Router, renewToken, keyspace.SystemKey, kv.Empty{}, deadline)
	if err != nil {
		return response, fmt.Errorf("renew the ownership token: %w", err)
	}
	return response, nil
}

// StopDisplacedNode stops a node whose data directory was copied to another location, where the copy became the owner.
func (g *Guard) StopDisplacedNode(evidence error) {
	g.isForked.Store(true)
	g.leaseStart.Store(nil)
	reason := fmt.Errorf("%w: %w. If that node is permanently gone, follow \"Returning to snapshots of all disks\" "+
		"in docs/runbooks.md, or keep this directory and use another --data-dir to join as a new node", ErrCopy, evidence)
	g.options.Logger.Error("stopping", "reason", reason)
	g.options.OnFork(reason)
}

// pollStatus asks the system leader while ownership is in doubt, and stops the node of a fork.
func (g *Guard) pollStatus() {
	for scheduler := g.options.Scheduler; ; {
		if g.options.GetSystemState().Ownership.IsForked {
			g.isOwner.Store(false)
		}
		if !g.IsOwner() {
			response := g.requestStatus(getStatus)
			if response.Foreign != nil {
				g.stopForkedNode(response.Foreign)
				return
			}
			g.isOwner.CompareAndSwap(false, response.IsOwner)
		}
		if g.IsOwner() && g.isMoved.Swap(false) && g.saveLocation() != nil {
			return
		}
		if g.IsMoved() && g.CheckLease() == nil && !g.hasHadLease.Swap(true) && g.saveLocation() != nil {
			return
		}
		scheduler.Sleep(g.getPollInterval())
	}
}

// requestStatus returns zero if the system leader does not answer.
func (g *Guard) requestStatus(method kv.Method[kv.Empty, status]) status {
	deadline := g.options.Scheduler.Now().Add(firstTimeout)
	response, _ := router.CallRange(g.options.Router, method, keyspace.SystemKey, kv.Empty{}, deadline)
	return response
}

func (g *Guard) stopForkedNode(foreign *ownerRecord) {
	clusterID := g.options.GetSystemState().ClusterID
	g.isForked.Store(true)
	g.leaseStart.Store(nil)
	g.options.Scheduler.Sleep(stopDelayPolls * g.getPollInterval())
	if slices.Contains(foreign.LostNodes, g.options.NodeID) {
		g.stopLostNode(fmt.Sprintf("object %q", GetObjectName(clusterID)))
		return
	}
	reason := fmt.Errorf("%w: %s", ErrCopy, foreign.describeFork(clusterID))
	g.options.Logger.Error("stopping", "reason", reason)
	g.options.OnFork(reason)
}

func (g *Guard) getPollInterval() time.Duration {
	return max(tickInterval, time.Duration(len(g.options.GetSystemState().Nodes))*pollIntervalPerNode)
}
