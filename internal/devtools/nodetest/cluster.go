// Package nodetest runs a cluster of production nodes in simulated time, for directed tests. Nothing fails unless the test asks for it.
package nodetest

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/raftwire"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

const (
	maxJoinAddressCount = 9
	// operationTimeout is in simulated time.
	operationTimeout = 5 * time.Minute
)

// Options configures a Cluster. The zero value is three nodes with default settings, except that ranges never split or merge by themselves.
type Options struct {
	Seed      uint64
	NodeCount int
	// ZoneCount, if set, puts the initial nodes in that many zones, in turn.
	ZoneCount int
	// LogLevel replaces slog.LevelWarn.
	LogLevel slog.Leveler
	// LogOutput, if set, replaces the output of the test.
	LogOutput io.Writer
	Tuning    node.Tuning
	// MemoryLimit is node.Config.MemoryLimit.
	MemoryLimit int64
	// MemoryBudget, if set, is shared by all nodes.
	MemoryBudget *memorybudget.Budget
	// Settings holds NAME=VALUE assignments.
	Settings []string
	// ClusterVersion replaces version.Cluster as the initial active version.
	ClusterVersion int
	// SkipsInit leaves the nodes waiting for admin.Initialize.
	SkipsInit bool
	// WrapStore, if set, intercepts a node's object requests.
	WrapStore func(objstore.Store) objstore.Store
	// OpenBucket returns another bucket, if a backup asks a node for one.
	OpenBucket func(scheduler sched.Scheduler, name string) objstore.Store
}

// Cluster is a running cluster and the contents that it should have. A method that cannot do its job fails the test.
type Cluster struct {
	// Process is the scheduler of the test.
	*sched.Process
	Router *router.Router
	Bucket *objstore.Memory
	Nodes  []*Member

	t       testing.TB
	options Options
	filters []*MessageFilter
	// stoppedRanges exchange no Raft messages.
	stoppedRanges []keyspace.RangeID
	decoder       raftwire.EnvelopeDecoder
	// membersByAddress holds the member that last started at each address.
	membersByAddress map[string]*Member
	expected         map[string]string
	// deletedKeys lists keys that must not be found, unless they are in expected.
	deletedKeys []string
}

// Member is one node. Node is nil while it is down.
type Member struct {
	*node.Node
	Address string
	Zone    string
	Disk    *vfs.Memory
	// AdvertisedAddress and Join, if set, replace Address and the first nodes' addresses in the node's configuration.
	AdvertisedAddress string
	Join              []string
	// DiskLimit applies from the next start, and may be below the smallest setting.
	DiskLimit int64
	// WorkerCount, if set, replaces 2 from the next start on.
	WorkerCount int
	// InitialClockError is the error of the wall clock from the next start on.
	InitialClockError time.Duration
	// IsStopAllowed makes a fatal error cut the node's power and set StopError, instead of failing the test.
	IsStopAllowed bool
	StopError     error
	// Traffic counts over all of the node's processes.
	Traffic Traffic
	// volatile is the machine's memory. It is nil after a reboot.
	volatile *vfs.Memory
	process  *sched.Process
	streams  []*countedStream
	links    map[*Member]*link
}

// Run starts a cluster, waits until it serves requests and calls test.
func Run(t testing.TB, options Options, test func(*Cluster)) {
	t.Helper()
	testcheck.SkipSimulationUnderRace(t)
	options.ClusterVersion = cmp.Or(options.ClusterVersion, version.Cluster)
	err := sched.NewSimulation(options.Seed).Run(func(process *sched.Process) {
		c := &Cluster{Process: process, Bucket: objstore.NewMemory(process), t: t, options: options, expected: map[string]string{}, membersByAddress: map[string]*Member{}}
		for index := range cmp.Or(options.NodeCount, 3) {
			c.Nodes = append(c.Nodes, &Member{Address: fmt.Sprintf("node%d:7401", index+1), Disk: vfs.NewMemory(process)})
			if options.ZoneCount > 0 {
				c.Nodes[index].Zone = fmt.Sprint("zone", index%options.ZoneCount+1)
			}
		}
		for _, member := range c.Nodes {
			c.StartNode(member)
		}
		c.Router = c.NewRouter()
		if options.SkipsInit {
			test(c)
			return
		}
		assignments, err := settings.ParseAssignments(append([]string{"auto_split=false", "auto_merge=false"}, options.Settings...))
		c.RequireNoError(err)
		values, err := settings.GetDefaults().ApplyAssignments(assignments)
		c.RequireNoError(err)
		_, err = admin.InitializeAtVersion(c.Router, c.Nodes[0].Address, values, options.ClusterVersion, c.GetDeadline())
		c.RequireNoError(err)
		c.RequireNoError(admin.WaitUntilReady(c.Router, len(c.Nodes), c.GetDeadline()))
		test(c)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (c *Cluster) listAddresses() (addresses []string) {
	for _, member := range c.Nodes[:min(len(c.Nodes), maxJoinAddressCount)] {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// StartNode starts a node that is down, on its disk.
func (c *Cluster) StartNode(member *Member) {
	c.t.Helper()
	process := c.GetSimulation().NewProcess(member.Address)
	process.SetWallClockError(member.InitialClockError)
	var store objstore.Store = c.Bucket.WithScheduler(process)
	if c.options.WrapStore != nil {
		store = c.options.WrapStore(store)
	}
	logger := slog.New(slog.NewTextHandler(cmp.Or(c.options.LogOutput, c.t.Output()), &slog.HandlerOptions{Level: cmp.Or[slog.Leveler](c.options.LogLevel, slog.LevelWarn)})).With("address", member.Address)
	if member.volatile == nil {
		member.volatile = vfs.NewMemory(c.Process)
	}
	join := member.Join
	if join == nil {
		join = c.listAddresses()
	}
	started, err := node.Start(
		node.Config{
			Address: cmp.Or(member.AdvertisedAddress, member.Address), Zone: member.Zone, Join: join,
			DiskLimit: member.DiskLimit, WorkerCount: cmp.Or(member.WorkerCount, 2), Tuning: c.options.Tuning,
			MemoryLimit: c.options.MemoryLimit,
		},
		node.Environment{Scheduler: process, FS: member.Disk, VolatileFS: member.volatile, Network: network{c, member}, Dialer: network{c, member}, ObjectStore: store, Logger: logger,
			OpenBucket: c.newBucketOpener(process), NewWriteAuthorizer: auth.NewWriteAuthorizer[*node.Node], MemoryBudget: c.options.MemoryBudget})
	if member.StopError = err; err != nil && member.IsStopAllowed {
		process.Kill()
		return
	}
	c.RequireNoError(err)
	member.Node, member.process, c.membersByAddress[member.Address] = started, process, member
	process.Go(func() {
		if member.StopError = started.Wait(); member.IsStopAllowed {
			c.Go(func() { c.KillNode(member) })
		} else {
			c.GetSimulation().Abort(fmt.Errorf("node %s stopped: %w", member.Address, member.StopError))
		}
	})
}

func (c *Cluster) newBucketOpener(scheduler sched.Scheduler) func(string, string, string) (objstore.Store, error) {
	if c.options.OpenBucket == nil {
		return nil
	}
	return func(name, _, _ string) (objstore.Store, error) { return c.options.OpenBucket(scheduler, name), nil }
}

// SetClockOffset shifts a node's clock until its next start.
func (c *Cluster) SetClockOffset(member *Member, offset time.Duration) {
	member.process.SetClockOffset(offset)
}

// CutPower is KillNode with a reboot, after which the node needs evidence from elsewhere that its disk is current.
func (c *Cluster) CutPower(member *Member) {
	c.KillNode(member)
	member.volatile = nil
}

// KillNode kills a node's process, and also drops its unsynced writes.
func (c *Cluster) KillNode(member *Member) {
	member.process.Kill()
	for _, stream := range member.streams {
		stream.Close()
	}
	member.Node, member.streams = nil, nil
	member.Disk.Crash()
}

// PauseNode stops a node's tasks until it is killed or resumed, so that its calls go unanswered.
func (c *Cluster) PauseNode(member *Member) { member.process.Pause() }

// FreezeNode is PauseNode until the node is killed, and also silences its open streams. The node's end of a stream runs
// in the cluster's process, so under PauseNode it keeps sending heartbeats, and no client sees a stall.
func (c *Cluster) FreezeNode(member *Member) {
	c.PauseNode(member)
	for _, stream := range member.streams {
		stream.isFrozen = true
	}
}

// ResumeNode ends a pause.
func (c *Cluster) ResumeNode(member *Member) { member.process.Resume() }

// GetDeadline returns a deadline that only a stuck operation reaches.
func (c *Cluster) GetDeadline() time.Time { return c.Now().Add(operationTimeout) }

// RequireNoError fails the test if err is not nil.
func (c *Cluster) RequireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("after %s: %v", c.GetSimulation().GetElapsedTime(), err)
	}
}

// WaitUntil polls until isDone, which description states, returns true.
func (c *Cluster) WaitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for deadline := c.GetDeadline(); !isDone(); c.Sleep(100 * time.Millisecond) {
		if c.Now().After(deadline) {
			c.t.Fatalf("timed out after %s waiting until %s", operationTimeout, description)
		}
	}
}

// SumMetric adds up a counter or gauge over the running nodes, and over the series that have all of labelValues.
func (c *Cluster) SumMetric(name string, labelValues ...string) (total float64) {
	c.t.Helper()
	for _, member := range c.Nodes {
		if member.Node == nil {
			continue
		}
		families, err := member.GetMetrics().Gather()
		c.RequireNoError(err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				missing := slices.Clone(labelValues)
				for _, label := range metric.GetLabel() {
					missing = slices.DeleteFunc(missing, func(value string) bool { return value == label.GetValue() })
				}
				if family.GetName() == name && len(missing) == 0 {
					total += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
				}
			}
		}
	}
	return total
}

// ListDataObjects returns the objects that hold tables.
func (c *Cluster) ListDataObjects() []objstore.ObjectInfo {
	return slices.DeleteFunc(c.Bucket.ListObjects(""), func(object objstore.ObjectInfo) bool { return !strings.Contains(object.Name, "/data/") })
}
