package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// maxLoadCount is how often one call of RecoverSpan is assumed to load a key at most. It repeats unanswered loads.
const maxLoadCount = 3

// auditRecoveryPoints checks, after each deletion, that the bucket holds every object of the points that it offers.
func (c *cluster) auditRecoveryPoints() {
	for checkedCount := 0; ; c.process.Sleep(10 * pollInterval) {
		if checkedCount == c.bucket.deletionCount {
			continue
		}
		checkedCount = c.bucket.deletionCount
		snapshot := c.bucket.Clone()
		snapshot.SetFaults(objstore.Faults{})
		objects := objstore.NewClient(snapshot, c.process, prometheus.NewRegistry(), objstore.ClientOptions{})
		store := recoverypoint.Store{Objects: objects, Scheduler: c.process}
		points, err := store.ListPoints()
		for index := 0; err == nil && index < len(points); index++ {
			err = c.checkRecoveryPoint(store, snapshot, points[index])
		}
		if err != nil {
			c.failRun("a recovery point is unusable (I8): %w", err)
		}
	}
}

func (c *cluster) checkRecoveryPoint(store recoverypoint.Store, bucket *objstore.Memory, point system.RecoveryPoint) error {
	summary, err := store.ReadSummary(point)
	if err != nil {
		return err
	}
	for _, entry := range summary.Entries {
		content, err := store.ReadContent(point, entry)
		if err != nil {
			return err
		}
		for reference := range content.Manifest.ListReferences() {
			id := reference.Table.Object
			name := id.GetName(summary.State.GetObjectCluster(id.GCEpoch))
			if isLost := c.damagedObjects[name] && c.bucket.deletionNumbers[name] == 0; len(bucket.ListObjects(name)) == 0 && !isLost {
				return fmt.Errorf("point %d names the deleted object %s", point.ID, name)
			}
		}
	}
	return nil
}

// checkRecoveries causes a wrong deletion, the loss of a majority and the loss of all disks, each under load.
func (c *client) checkRecoveries() error {
	if !c.scenario.HasRecoveries {
		return nil
	}
	// Neither I6 nor the survival of node IDs holds from here on.
	c.hasBootstrapped = false
	for _, step := range []action[*client]{
		{"span", (*client).recoverSpan}, {"range", (*client).recoverMajority},
		{"range after an expiry", (*client).recoverMajorityAfterExpiry}, {"cluster", (*client).recoverCluster},
	} {
		c.logger.Info("fault: recovery of a " + step.name)
		start, choice := c.groups.TakePosition(), c.scenario.UncertainKeys
		step.run(c)
		c.auditor.resumeGroups(start, strings.HasPrefix(step.name, "range") && c.scenario.UncertainKeys == recovery.DropUncertainKeys)
		c.scenario.UncertainKeys = choice
		c.requireSuccess("resuming retention", c.waitUntil(c.auditor.resumeRetention))
		c.requireSuccess("read-back", c.auditor.readAllKeys())
		c.requireSuccess("feeds", c.auditor.checkFeedsAfterRecovery(step.name != "span"))
		c.requireSuccess("verification", c.waitUntil(c.auditor.verifyCluster))
	}
	return nil
}

// requireSuccess does not return after an error.
func (c *client) requireSuccess(step string, err error) {
	if err != nil {
		c.failRun("%s in a recovery: %w", step, err)
		c.process.Sleep(progressTimeout)
	}
}

// publishAllKeys returns a point, and the values that it holds.
func (c *client) publishAllKeys() (pointID keyspace.GCEpoch, values map[string]history.ValueID) {
	c.requireSuccess("read-back", c.readAllKeys())
	c.requireSuccess("publishing a point", c.waitUntil(func() error {
		if _, err := tiering.TierSpan(c.router, keyspace.UserSpan, false, c.getDeadline(progressTimeout)); err != nil {
			return err
		}
		report, err := gc.PublishPoint(c.router, 0, c.getDeadline(progressTimeout))
		if pointID = report.PointID; err == nil && report.UnavailableSpans > 0 {
			err = fmt.Errorf("%d spans did not answer", report.UnavailableSpans)
		}
		return err
	}))
	return pointID, maps.Clone(c.workload.lastSeen)
}

// runUnderLoad calls run while clients and operators are active, and returns once all their calls have ended.
func (c *client) runUnderLoad(run func()) {
	c.isQuiescing = false
	tasks := []func(){
		func() { c.runTasks(2*clientConcurrency, c.runRandomOperation, c.scenario.MaxThinkTime/2) },
		func() { c.runTasks(c.scenario.OperatorCount, c.runAdminOperation, 300*time.Millisecond) },
		func() {
			c.process.Sleep(drawDuration(c.random, 500*time.Millisecond, 3*time.Second))
			run()
			c.isQuiescing = true
		},
	}
	tasks = append(tasks, c.listGroupTasks()...)
	_ = sched.RunParallel(c.process, len(tasks), len(tasks), func(index int) error {
		tasks[index]()
		return nil
	})
	c.pauseGroups()
}

func (c *client) newRecoveryClient() recovery.Client {
	return recovery.Client{
		Router: c.router, Deadline: c.getDeadline(progressTimeout),
		// The checks accept any value that was written after the last complete point, and no older one.
		Choices:    recovery.Choices{UncertainKeys: c.scenario.UncertainKeys},
		ReportLoss: func(sentence string) { c.logger.Debug("recovery", "loss", sentence) },
	}
}

// recoverSpan records the recovery as writes of the point's values, so the history must stay linearizable.
func (c *client) recoverSpan() {
	operations := c.scenario.AdminOperations
	c.scenario.AdminOperations = slices.DeleteFunc(slices.Clone(operations), func(n string) bool { return n == "collect" })
	c.requireSuccess("keeping points", admin.SetSetting(c.router, "recovery_points", "99", c.getDeadline(progressTimeout)))
	pointID, values := c.publishAllKeys()
	c.runUnderLoad(func() {
		c.pauseGroups()
		span, start := c.workload.drawSpan(c.random), c.takeInstant()
		c.requireSuccess("the command", c.newRecoveryClient().RecoverSpan(span, pointID))
		for _, key := range c.workload.keys {
			for count := 0; count < maxLoadCount && span.ContainsKey(keyspace.Key(key)); count++ {
				c.recordOperation(key, history.Operation{IsWrite: true, Value: values[key], Start: start, End: c.takeInstant()})
				c.allowExpiry(key, start)
			}
		}
	})
	c.scenario.AdminOperations = operations
}

func (c *client) recoverMajority() {
	_, values := c.publishAllKeys()
	start := c.takeInstant()
	c.drawLostMachines()
	var restartLost func()
	c.runUnderLoad(func() { restartLost = c.holdMachines(c.lostMachines) })
	c.recoverRanges(values, start, restartLost)
}

// recoverMajorityAfterExpiry restarts the survivors, which then do not know that their last entries are committed.
// They have received all entries, so only a key without a surviving replica may return to the point.
func (c *client) recoverMajorityAfterExpiry() {
	if c.retentionRules == nil {
		return
	}
	c.runUnderLoad(func() {})
	_, values := c.publishAllKeys()
	c.requireSuccess("expiry", c.waitUntil(c.checkExpiry))
	c.requireSuccess("replication", c.compareReplicas())
	start, survivors := c.takeInstant(), c.drawLostMachines()
	for _, m := range c.machines {
		m.recordRoutes()
	}
	for _, m := range survivors {
		for _, status := range m.listReplicas() {
			for _, key := range c.workload.keys {
				// A replica that a move has just removed may not know it yet, and will be deleted. Its range may have merged since.
				isRemoved := false
				if route := c.newestRoutes.Find([]byte(key)); route != nil {
					_, isMember := route.Descriptor.FindReplicaOnNode(m.getNodeID())
					isRemoved = !isMember
				}
				if !isRemoved && !isChanging(status.State) && status.State.Descriptor.Span.ContainsKey(keyspace.Key(key)) {
					values[key] = c.workload.lastSeen[key]
				}
			}
		}
	}
	restartLost := c.holdMachines(c.lostMachines)
	for _, m := range survivors {
		m.holdNode(false)()
	}
	c.process.Sleep(5 * time.Second)
	c.recoverRanges(values, start, restartLost)
}

// drawLostMachines sets lostMachines to a majority of a range's replicas or more, and returns the others.
func (c *client) drawLostMachines() (survivors []*machine) {
	machines := c.shuffleOtherMachines(nil)
	lostCount := len(machines) - 1 - c.random.IntN(len(machines)-1-c.scenario.Settings.Replicas/2)
	c.lostMachines = machines[:lostCount]
	return machines[lostCount:]
}

func (c *client) recoverRanges(values map[string]history.ValueID, start history.Instant, restartLost func()) {
	// A new command has the current addresses. The only survivor may have changed its own.
	recoverer := c.addClient("recoverer")
	err := recoverer.newRecoveryClient().RecoverRanges(nil)
	if err != nil && strings.Contains(err.Error(), "drop could leave a part of an atomic write") {
		// The operator follows the refusal's advice, and the checks then excuse no dropped put.
		c.scenario.UncertainKeys = recovery.KeepUncertainKeys
		err = recoverer.newRecoveryClient().RecoverRanges(nil)
	}
	c.requireSuccess("the command", err)
	c.acceptRecoveredValues(values, start)
	for _, m := range c.lostMachines {
		if c.random.IntN(4) == 0 {
			m.attachDisk(vfs.NewMemory(c.cluster.process))
		}
	}
	restartLost()
	c.requireSuccess("convergence", c.waitUntil(c.checkConvergence))
}

func (c *client) recoverCluster() {
	_, values := c.publishAllKeys()
	start, lostID := c.takeInstant(), c.clusterID
	var restartAll func()
	c.runUnderLoad(func() { restartAll = c.holdMachines(c.machines) })
	for _, m := range c.machines {
		m.attachDisk(vfs.NewMemory(c.cluster.process))
	}
	// No message of the lost cluster may count as one of the new cluster's.
	c.process.Sleep(time.Second)
	c.observations, c.auditor = newObservations(), c.addClient("successor")
	clear(c.acknowledged)
	clear(c.heartbeats)
	restartAll()
	c.requireSuccess("init", c.initializeCluster(version.Cluster))
	c.requireSuccess("joining", admin.WaitUntilReady(c.auditor.router, len(c.machines), c.getDeadline(progressTimeout)))
	c.requireSuccess("the command", c.auditor.newRecoveryClient().RecoverCluster(lostID, 0))
	c.auditor.acceptRecoveredValues(values, start)
	c.auditor.runUnderLoad(func() {})
}

// acceptRecoveredValues requires each key to have its value in a point, or one written after start, which followed
// that point. A key under a retention rule may also be absent. The history continues from there.
func (c *client) acceptRecoveredValues(values map[string]history.ValueID, start history.Instant) {
	keys := c.workload.keys
	c.requireSuccess("reading", sched.RunParallel(c.process, len(keys), 32, func(index int) error {
		key, found := keys[index], history.Operation{IsWrite: true, Start: c.takeInstant()}
		switch response := c.executeRequest("get", kv.Request{Kind: kv.KindGet, Key: []byte(key)}, progressTimeout); {
		case response.Status == kv.StatusOK:
			found.Value = c.identifyValue(key, response.Value)
		case response.Status != kv.StatusNotFound:
			return response.GetError()
		}
		isSource := func(o *history.Operation) bool {
			return o.IsWrite && o.Value == found.Value && o.Start.Order > start.Order &&
				(o.Status == kv.StatusOK || o.Status == kv.StatusUnknown)
		}
		mayHaveExpired := found.Value == history.ValueAbsent && c.hasFiniteRule(key)
		if found.Value != values[key] && !mayHaveExpired && !slices.ContainsFunc(c.workload.history[key], isSource) {
			return fmt.Errorf("key %q has value %d, expected %d or a later one", key, found.Value, values[key])
		}
		found.End = c.takeInstant()
		c.recordOperation(key, found)
		c.allowExpiry(key, found.Start)
		return nil
	}))
}
