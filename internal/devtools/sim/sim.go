// Package sim runs the production code of a whole cluster on one thread, from one seed, under injected faults, and checks its promises.
// internal/devtools/sim/README.md describes the faults and the checks.
package sim

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/groupcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
)

// Options selects one run. Only Seed and Profile affect what happens in it.
type Options struct {
	Seed uint64
	// Profile, if set, replaces the faults that Seed selects. It must pass CheckProfile.
	Profile string
	// Log receives the events of the simulator and of all nodes from LogLevel up. It may be nil.
	Log      io.Writer
	LogLevel slog.Level
}

// Coverage counts faults, outcomes, observed states, log messages and node counters, by name.
type Coverage map[string]int64

// Result is the outcome of one run.
type Result struct {
	Seed    uint64
	Profile string
	// Err describes the first violation, or is nil.
	Err error
	// TraceHash covers the task and time of every task switch.
	TraceHash     uint64
	SimulatedTime time.Duration
	Coverage      Coverage
}

// FormatFailure returns the violation and the command that replays it.
func (r Result) FormatFailure() string {
	command := fmt.Sprintf("go run ./cmd/tierkv-sim -seed %d -log info", r.Seed)
	if r.Profile != "" {
		command += " -profile " + r.Profile
	}
	return fmt.Sprintf("seed %d failed at %.3f s: %v\nreplay: %s", r.Seed, r.SimulatedTime.Seconds(), r.Err, command)
}

// cluster is the state of one run. Tasks run one at a time, so it needs no locks.
type cluster struct {
	simulation *sched.Simulation
	// process runs the tasks of the simulator itself; no fault affects it.
	process  *sched.Process
	random   *rand.Rand
	logger   *slog.Logger
	coverage Coverage
	scenario scenario

	network        *network
	bucket         *bucket
	machines       []*machine
	clients        []*client
	workload       *workload
	clusterID      keyspace.ClusterID
	retentionRules expiry.Rules
	// hasHadWrongMajority is set by countUndetectableClocks. Keys may then expire at any time.
	hasHadWrongMajority bool
	// auditor is a client that no fault targets.
	auditor *client

	faultState
	groupState
	messageState
	observations
	// hasBootstrapped is set if every range had all its replicas before the faults began.
	hasBootstrapped bool
	// lostMachines are those whose nodes a recovery removes.
	lostMachines []*machine
	// isQuiescing is set once the faults and the workload must stop.
	isQuiescing bool
}

// Run simulates the cluster, workload and faults that the seed selects. Runs may proceed in parallel.
func Run(options Options) Result {
	c := &cluster{simulation: sched.NewSimulation(options.Seed), coverage: Coverage{}, observations: newObservations()}
	c.logger = newLogger(options.Log, options.LogLevel, c.simulation, c.coverage)
	err := c.simulation.Run(func(process *sched.Process) {
		c.process, c.random = process, process.Random()
		c.startCluster(options.Profile)
		if err := c.runPhases(); err != nil {
			c.failRun("%w", err)
		}
	})
	c.recordLifetimes()
	c.workload.addSnapshotReads()
	if violation := errors.Join(c.workload.history.CheckLinearizability(), c.groups.CheckHistory(), c.checkImports()); err == nil {
		err = violation
	} else if violation != nil {
		err = fmt.Errorf("%w\nlater: %w", violation, err)
	}
	return Result{
		Seed: options.Seed, Profile: options.Profile, Err: err,
		TraceHash: c.simulation.GetTraceHash(), SimulatedTime: c.simulation.GetElapsedTime(), Coverage: c.coverage,
	}
}

func (c *cluster) startCluster(profileName string) {
	c.scenario = drawScenario(c.random)
	c.scenario.applyProfile(profileName)
	c.logger.Debug("scenario", "values", fmt.Sprintf("%+v", c.scenario))
	c.simulation.SetSchedulingDelay(c.scenario.SchedulingDelayRate, c.scenario.MaxSchedulingDelay)
	c.workload = newWorkload(c.random, c.scenario.KeyCount)
	c.groups = groupcheck.NewWorkload(groupPrefix)
	c.network = &network{process: c.process, maxLatency: c.scenario.NetworkLatency, inspectFrame: c.inspectFrame}
	c.damagedObjects = map[string]bool{}
	c.acknowledged = map[replicaKey]acknowledgements{}
	c.bucket = newBucket(c.process, c.scenario.BucketLatency)
	for index := range c.scenario.MachineCount {
		c.machines = append(c.machines, c.newMachine(fmt.Sprintf("n%d", index+1)))
	}
	for _, m := range c.machines {
		m.startNode()
	}
	c.auditor = c.addClient("auditor")
	for index := range c.scenario.ClientCount {
		c.clients = append(c.clients, c.addClient(fmt.Sprintf("client%d", index+1)))
	}
	c.process.Go(c.observeNodes)
	c.process.Go(c.auditRecoveryPoints)
	c.process.Go(c.confirmDisksAfterDamage)
}

func (c *cluster) runPhases() error {
	if err := c.initializeCluster(c.scenario.ClusterVersion); err != nil {
		return err
	}
	if !c.scenario.HasBootstrapFaults {
		if err := admin.WaitUntilReady(c.auditor.router, len(c.machines), c.auditor.getDeadline(progressTimeout)); err != nil {
			return fmt.Errorf("bootstrap without faults: %w", err)
		}
		c.hasBootstrapped = true
	}
	if c.scenario.HasRetention {
		c.retentionRules = drawRetentionRules(c.random)
		c.auditor.process.Go(c.auditor.setRetentionRules)
	}
	c.process.GoAfter(c.scenario.FaultPhaseDuration, func() { c.isQuiescing = true })
	tasks := []func(){c.injectFaults, c.auditor.auditObjects}
	for _, worker := range c.clients {
		tasks = append(tasks, func() { worker.runTasks(clientConcurrency, worker.runRandomOperation, c.scenario.MaxThinkTime) })
		if c.scenario.HasCounter {
			tasks = append(tasks, func() { worker.runTasks(clientConcurrency, worker.incrementCounter, 2*c.scenario.MaxThinkTime) })
		}
	}
	operator := c.addClient("operator")
	tasks = append(tasks, func() {
		operator.runTasks(c.scenario.OperatorCount, operator.runAdminOperation, c.scenario.MaxAdminPause)
	})
	if c.scenario.HasKeyGroups {
		tasks = append(append(tasks, operator.setGroupRule), c.clients[0].listGroupTasks()...)
	}
	if c.scenario.HasSnapshots {
		tasks = append(tasks, func() { operator.runTasks(2, operator.runSnapshotOperation, 2*c.scenario.MaxAdminPause) })
	}
	// An open import suspends retention.
	if c.scenario.HasImports && !c.scenario.HasRetention {
		tasks = append(tasks, func() { operator.runTasks(1, operator.runImport, 2*c.scenario.MaxAdminPause) })
	}
	tasks = append(tasks, c.listFeedTasks()...)
	if c.scenario.HasDelayedCommands {
		tasks = append(tasks, c.addClient("administrator").runDelayedCommands)
	}
	if c.scenario.ClusterVersion < version.Cluster {
		upgrader := c.addClient("upgrader")
		tasks = append(tasks, func() { c.finalizeUpgrade(upgrader) })
	}
	// A task that never ends is a liveness bug, such as a call that ignores its deadline.
	finished := sched.NewFuture[struct{}](c.process)
	c.process.Go(func() {
		finished.Resolve(struct{}{}, sched.RunParallel(c.process, len(tasks), len(tasks), func(index int) error {
			tasks[index]()
			return nil
		}))
	})
	if _, err := finished.Wait(c.process.Now().Add(c.scenario.FaultPhaseDuration + progressTimeout)); err != nil {
		return fmt.Errorf("a client or fault did not finish: %w", err)
	}
	c.logger.Info("faults have ended")
	return c.auditor.runFinalChecks()
}

// failRun ends the run with a violation once the calling task blocks.
func (c *cluster) failRun(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	c.logger.Error("violation", "error", err)
	c.logReplicas()
	c.simulation.Abort(err)
}

func (c *cluster) listAddresses() (addresses []string) {
	for _, m := range c.machines {
		addresses = append(addresses, m.address)
	}
	return addresses
}
