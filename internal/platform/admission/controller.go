// Package admission divides a node's capacity between requests and background jobs.
//
// Each class of jobs has a guaranteed share of the cores, which rises smoothly with its backlog. The classes also
// divide the spare capacity, which falls as requests begin to wait for a worker or for the disk. A job's disk and
// network use follows its CPU time, except for transfers, whose byte rate is scaled instead.
package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	// targetDelay is the mean queue delay at which no capacity is spare.
	targetDelay = time.Millisecond / 3
	// transferTargetDelay replaces it for transfers, which restore redundancy.
	transferTargetDelay = time.Millisecond
	// delayTimeConstant is short against a garbage collection or a stall of the host, so jobs give way during one.
	delayTimeConstant = 20 * time.Millisecond
	// maxDelay lets the mean return to the target within three time constants.
	maxDelay = 7 * time.Millisecond
	// usualSyncCount is the number of syncs over which their usual latency is averaged.
	usualSyncCount = 4096
	// minTransferShare is the part of a transfer's configured rate that needs no spare capacity.
	minTransferShare = 0.25
	// idleTimeout is the time without puts and gets after which batch jobs are not limited.
	idleTimeout = 250 * time.Millisecond
	// coresPerWorker is the inverse of a node's default worker count.
	coresPerWorker = 4.0 / 3
)

// Controller is the admission controller of one node. Its methods are thread-safe.
type Controller struct {
	Delays DelayWindow

	scheduler              sched.Scheduler
	coreCount, workerCount float64
	// hasNewRequests is set if a put or get came after lastRequestTime.
	hasNewRequests atomic.Bool

	mutex   sync.Mutex
	classes [classCount]classState
	// delay is the mean over time of the workers' queue delay, in nanoseconds, as of delayTime.
	delay                 float64
	delayTime             time.Time
	usualSyncLatency      time.Duration
	syncCount             int
	maxQueueDelay         time.Duration
	batchShare, scanShare batchShare
	lastRequestTime       time.Time
	collectionBacklog     collectionBacklog
}

// NewController returns the Controller of a node whose workerCount workers report their delays. metrics may be nil.
func NewController(scheduler sched.Scheduler, workerCount int, metrics prometheus.Registerer) *Controller {
	c := &Controller{scheduler: scheduler, coreCount: float64(workerCount) * coresPerWorker, workerCount: float64(workerCount)}
	c.batchShare.targetDelay, c.scanShare.targetDelay = batchTargetDelay, scanTargetDelay
	factory := promauto.With(metrics)
	runSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tierkv_background_run_seconds_total", Help: "Time for which background jobs computed.",
	}, []string{"class"})
	waitSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tierkv_background_wait_seconds_total", Help: "Time for which background jobs gave way to requests.",
	}, []string{"class"})
	for class, policy := range policies {
		c.classes[class] = classState{
			turn: sched.NewSemaphore(scheduler, 1), guaranteedCores: policy.minShare * c.coreCount,
			isBatchJob: policy.isBatchJob, batchShare: &c.batchShare, stepTurn: sched.NewSemaphore(scheduler, 1),
			runSeconds: runSeconds.WithLabelValues(policy.name), waitSeconds: waitSeconds.WithLabelValues(policy.name),
		}
	}
	c.classes[Scan].batchShare = &c.scanShare
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_spare_capacity_ratio", Help: "Part of the node that background jobs may use beyond their guaranteed shares.",
	}, c.getSpareShare)
	return c
}

// ObserveRequests records that the node serves puts or gets, as a leader or as a follower.
func (c *Controller) ObserveRequests() {
	if !c.hasNewRequests.Load() {
		c.hasNewRequests.Store(true)
	}
}

// isIdle requires the mutex.
func (c *Controller) isIdle(now time.Time) bool {
	if c.hasNewRequests.Swap(false) {
		c.lastRequestTime = now
	}
	return now.Sub(c.lastRequestTime).Abs() >= idleTimeout
}

// ObserveQueueDelay records that a worker took events from its queue, of which the oldest had waited for delay.
func (c *Controller) ObserveQueueDelay(now time.Time, delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxQueueDelay = max(c.maxQueueDelay, delay)
	c.Delays.observeDelay(delay)
	if c.scheduler.IsMarkingHeap() {
		c.collectionBacklog.observeMarkPhase(now, delay)
	}
	c.addDelay(now, delay)
}

// TakeMaxQueueDelay returns the longest queue delay since the previous call.
func (c *Controller) TakeMaxQueueDelay() (delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delay, c.maxQueueDelay = c.maxQueueDelay, 0
	return delay
}

// ObserveSyncLatency records a worker's wait for the WAL. Only the part above twice the usual latency counts as delay,
// since holding jobs back cannot speed up a disk that is always slow.
func (c *Controller) ObserveSyncLatency(now time.Time, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latency = min(max(latency, 0), time.Second)
	c.syncCount = min(c.syncCount+1, usualSyncCount)
	c.usualSyncLatency += (latency - c.usualSyncLatency) / time.Duration(c.syncCount)
	c.addDelay(now, latency-2*c.usualSyncLatency)
}

// addDelay weights delay by the time that it lasted. The caller holds the mutex.
func (c *Controller) addDelay(now time.Time, delay time.Duration) {
	if delay > 0 {
		weight := float64(delay) / float64(delayTimeConstant) / c.workerCount
		c.delay, c.delayTime = min(c.computeDelay(now)+weight*float64(delay), float64(maxDelay)), now
		meanDelay := min(delay, maxDelay) / time.Duration(c.workerCount)
		c.batchShare.addDelay(meanDelay, delay)
		c.scanShare.addDelay(meanDelay, delay)
	}
}

func (c *Controller) computeDelay(now time.Time) float64 {
	return c.delay * math.Exp(-float64(now.Sub(c.delayTime).Abs())/float64(delayTimeConstant))
}

func (c *Controller) computeSpareShare(now time.Time) float64 {
	return c.computeShareBelow(targetDelay, now)
}

// computeShareBelow falls from 1 to 0 as the delay rises to limit.
func (c *Controller) computeShareBelow(limit time.Duration, now time.Time) float64 {
	headroom := max(1-c.computeDelay(now)/float64(limit), 0)
	return headroom * headroom
}

func (c *Controller) getSpareShare() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeSpareShare(c.scheduler.Now())
}

// GetTransferDuration returns the time over which to spread byteCount bytes of a background transfer, whose rate on an
// idle node is bytesPerSecond.
func (c *Controller) GetTransferDuration(byteCount, bytesPerSecond int64) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	spareShare := c.computeShareBelow(transferTargetDelay, c.scheduler.Now())
	rate := float64(bytesPerSecond) * (minTransferShare + (1-minTransferShare)*spareShare)
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

// SetBacklog states how far a class is behind: 0 or less if not at all, and 1 or more if requests are about to suffer.
func (c *Controller) SetBacklog(class Class, backlog float64) {
	backlog = min(max(backlog, 0), 1)
	policy := &policies[class]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.classes[class].guaranteedCores = c.coreCount * (policy.minShare + (policy.maxShare-policy.minShare)*backlog*backlog)
}

// GetConcurrency returns the number of tasks that a class needs in order to use its guaranteed share.
func (c *Controller) GetConcurrency(class Class) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int(math.Ceil(c.classes[class].guaranteedCores / maxTaskShare))
}
