package tiering

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

var (
	agedMinuteCount = flag.Int("aged-minutes", 30, "modelled minutes of TestAgedMainJobCompactsEvenly")
	agedRangeCount  = flag.Int("aged-ranges", 4000, "ranges that the node leads in TestAgedMainJobCompactsEvenly")
	agedGCMinutes   = flag.Int("aged-gc-minutes", 5, "gc_interval of TestAgedMainJobCompactsEvenly")
	agedSeed        = flag.Uint64("aged-seed", 1, "seed of TestAgedMainJobCompactsEvenly")
)

// The model is a node that leads a third of the dense layout at 667,000 puts/s.
const (
	agedMeterCount       = 40e6 / 3
	agedReportsPerSecond = 667e3 / 2 / 3
	agedEntryBytes       = 85
	// agedBacklogBytes gives runs of about 300 kB.
	agedBacklogBytes = 600e6
	agedPollSeconds  = 4
	pollsPerMinute   = 60 / agedPollSeconds
)

// reportCounts is the content of a table: reports from the walk over all meters, and from meters drawn at random.
type reportCounts struct{ walked, drawn float64 }

func (c *reportCounts) addCounts(other reportCounts) {
	c.walked, c.drawn = c.walked+other.walked, c.drawn+other.drawn
}

// getBytes counts a reading for each report, and a state for each distinct meter.
func (c reportCounts) getBytes() int64 {
	meterCount := agedMeterCount / float64(*agedRangeCount)
	stateCount := meterCount * (1 - max(0, 1-c.walked/meterCount)*math.Exp(-c.drawn/meterCount))
	return int64(agedEntryBytes * (c.walked + c.drawn + stateCount))
}

type defaultSettingsHost struct{ emptyHost }

func (defaultSettingsHost) GetSystemState() *system.State {
	return &system.State{Settings: settings.GetDefaults()}
}

// agedNode runs the production policy, manifest edits and request planning on tables that have only a size.
type agedNode struct {
	compactor        *compactor
	random           *rand.Rand
	leaders          []nodeapi.ReplicaStatus
	backlog, history []reportCounts
	contents         map[manifest.Table]reportCounts
	cursor           int
	objectSizes      map[manifest.ObjectID]int64
	epoch            keyspace.GCEpoch
	// next is the position of the next table.
	next                                   manifest.Table
	uploadedBytes, readBytes, writtenBytes float64
	putCount, getCount                     float64
}

func newAgedNode(process *sched.Process) *agedNode {
	s := &service{options: defaultOptions, Services: &nodeapi.Services{Scheduler: process, Host: defaultSettingsHost{}}}
	s.Objects = new(objstore.Client)
	s.metrics.compactionBacklogBytes = prometheus.NewGauge(prometheus.GaugeOpts{Name: "backlog"})
	n := &agedNode{
		compactor: &compactor{dispatcher: dispatcher{service: s}}, random: process.Random(),
		backlog: make([]reportCounts, *agedRangeCount), history: make([]reportCounts, *agedRangeCount),
		contents: map[manifest.Table]reportCounts{}, objectSizes: map[manifest.ObjectID]int64{},
	}
	for id := range keyspace.RangeID(*agedRangeCount) {
		span := keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprintf("%05d", id)))
		state := rangestate.NewState(keyspace.Descriptor{ID: id, Span: span})
		n.leaders = append(n.leaders, nodeapi.ReplicaStatus{State: state, IsLeader: true})
	}
	const preloadRunCount = 3
	for range preloadRunCount {
		n.startObject()
		for index := range n.backlog {
			n.backlog[index].drawn = 240
			n.uploadRange(index)
		}
	}
	n.uploadedBytes, n.putCount = 0, 0
	return n
}

func (n *agedNode) startObject() {
	n.next = manifest.Table{Object: manifest.NewObjectID(n.epoch, n.random), ObjectSize: defaultOptions.getBatchBytes()}
	n.putCount++
}

func (n *agedNode) storeRun(counts reportCounts) manifest.Run {
	stored := n.next
	stored.Info.Size, stored.Info.EntryCount = counts.getBytes(), counts.getBytes()/agedEntryBytes
	stored.Info.RootSize = 1
	n.contents[stored], n.next.Offset = counts, stored.Offset+stored.Info.Size
	n.objectSizes[stored.Object] = n.next.Offset
	return manifest.Run{{Table: stored, Span: keyspace.Span{Start: "a", End: "z"}, Bytes: stored.Info.Size}}
}

func (n *agedNode) setManifest(index int, m manifest.Manifest) {
	state := *n.leaders[index].State
	state.Manifest, n.leaders[index].State = m, &state
}

func (n *agedNode) uploadRange(index int) {
	run := n.storeRun(n.backlog[index])
	n.setManifest(index, n.leaders[index].State.Manifest.AddRun(run))
	n.compactor.sweeps.recordRun(0)
	n.history[index].addCounts(n.backlog[index])
	n.backlog[index], n.uploadedBytes = reportCounts{}, n.uploadedBytes+float64(run.GetBytes())
}

// ingestReports sends a fifth of a poll interval's reports to the 2% of the ranges from firstBusyIndex on.
func (n *agedNode) ingestReports(firstBusyIndex int) {
	const reportCount = agedReportsPerSecond * agedPollSeconds
	rangeCount, busyCount, backlogBytes := len(n.backlog), max(1, len(n.backlog)/50), int64(0)
	for offset := range busyCount {
		n.backlog[(firstBusyIndex+offset)%rangeCount].drawn += 0.2 * reportCount / float64(busyCount)
	}
	for index := range n.backlog {
		n.backlog[index].walked += 0.8 * reportCount / float64(rangeCount)
		backlogBytes += n.backlog[index].getBytes()
	}
	for ; backlogBytes > agedBacklogBytes; backlogBytes -= n.next.Offset {
		for n.startObject(); n.next.Offset < defaultOptions.getBatchBytes(); n.cursor = (n.cursor + 1) % rangeCount {
			n.uploadRange(n.cursor)
		}
	}
}

func (n *agedNode) runDueCompactions(t testing.TB) {
	for tasks := n.compactor.findDueCompactions(n.leaders); len(tasks) > 0; {
		var inputs manifest.Run
		for n.startObject(); len(tasks) > 0 && inputs.GetBytes() < defaultOptions.getBatchBytes(); tasks = tasks[1:] {
			plan, counts := tasks[0].plan, reportCounts{}
			for reference := range plan.inputs.ListReferences() {
				counts.addCounts(n.contents[reference.Table])
				delete(n.contents, reference.Table)
				inputs = append(inputs, *reference)
			}
			output := n.storeRun(counts)
			markOverwrites(output, plan.inputs.GetBytes()/agedEntryBytes)
			if setOutputLevel(output, plan.inputs.Runs); len(plan.inputs.Runs) > 1 {
				n.compactor.sweeps.recordRun(output.GetLevel())
			}
			m, err := tasks[0].state.Manifest.ReplaceRuns(plan.span, plan.inputs.Runs, output, plan.depth)
			if err != nil {
				t.Fatal(err)
			}
			n.setManifest(int(tasks[0].getRangeID()), m)
		}
		n.readBytes, n.writtenBytes = n.readBytes+float64(inputs.GetBytes()), n.writtenBytes+float64(n.next.Offset)
		n.getCount += float64(len(planExtents(inputs, defaultOptions.ObjectSize)))
	}
}

// collectGarbage deletes the unreferenced objects, and has those that are less than 70% referenced rewritten.
func (n *agedNode) collectGarbage() {
	n.epoch++
	referencedBytes := map[manifest.ObjectID]int64{}
	for stored := range n.contents {
		referencedBytes[stored.Object] += stored.Info.Size
	}
	for _, leader := range n.leaders {
		leader.State.GCEpoch = n.epoch
	}
	var sparse []manifest.ObjectID
	for id, size := range n.objectSizes {
		if isOld := id.GCEpoch+1 < n.epoch; isOld && referencedBytes[id] == 0 {
			delete(n.objectSizes, id)
		} else if isOld && 10*referencedBytes[id] < 7*size {
			sparse = append(sparse, id)
		}
	}
	_, _ = n.compactor.serveReclaimObjects(sparse)
}

// measureManifests returns the mean and the largest run count, and the bytes in the bucket per live byte.
func (n *agedNode) measureManifests() (meanRunCount float64, maxRunCount int, spaceRatio float64) {
	var bucketBytes, liveBytes int64
	for _, size := range n.objectSizes {
		bucketBytes += size
	}
	for index, leader := range n.leaders {
		m := leader.State.Manifest
		meanRunCount += float64(len(m.Runs)) / float64(len(n.leaders))
		maxRunCount = max(maxRunCount, len(m.Runs))
		liveBytes += n.history[index].getBytes()
	}
	return meanRunCount, maxRunCount, float64(bucketBytes) / float64(liveBytes)
}

// TestAgedMainJobCompactsEvenly counts the work of the compaction policy over 1.2 billion puts, and checks G6.
func TestAgedMainJobCompactsEvenly(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	err := sched.NewSimulation(*agedSeed).Run(func(process *sched.Process) {
		n := newAgedNode(process)
		var readRatios, requestRates, putRates []float64
		for minute := 1; minute <= *agedMinuteCount; minute++ {
			before, firstBusyIndex := *n, n.random.IntN(len(n.leaders))
			for range pollsPerMinute {
				n.ingestReports(firstBusyIndex)
				n.runDueCompactions(t)
			}
			const ingestedBytes, nodeCount = 60 * 2 * agedReportsPerSecond * agedEntryBytes, 3
			putRate := nodeCount * (n.putCount - before.putCount) / 60
			readRatios, putRates = append(readRatios, (n.readBytes-before.readBytes)/ingestedBytes), append(putRates, putRate)
			// A HEAD confirms each PUT.
			requestRates = append(requestRates, 2*putRate+nodeCount*(n.getCount-before.getCount)/60)
			if minute%*agedGCMinutes == 0 {
				n.collectGarbage()
			}
			if minute%15 == 0 {
				meanRunCount, maxRunCount, spaceRatio := n.measureManifests()
				t.Logf("minute %d: %.2f bytes read and %.2f written per byte uploaded; %.1f runs, at most %d; %.2f bytes per live byte",
					minute, n.readBytes/n.uploadedBytes, n.writtenBytes/n.uploadedBytes, meanRunCount, maxRunCount, spaceRatio)
			}
		}
		t.Logf("bytes read per byte ingested, by minute: %.1f", readRatios)
		readRatio, requestRate, putRate := slices.Max(readRatios), slices.Max(requestRates), slices.Max(putRates)
		t.Logf("worst minute: %.2f bytes read per byte, %.0f requests/s, %.1f PUT/s", readRatio, requestRate, putRate)
		if readRatio > 1.5 || requestRate > 300 || putRate > 10 {
			t.Error("expected at most 1.5 bytes read per byte, 300 requests/s and 10 PUT/s")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// BenchmarkDispatcherScan searches the ranges that a node of the aged main job leads, all under disk pressure.
func BenchmarkDispatcherScan(b *testing.B) {
	for _, kind := range []string{"upload", "compaction"} {
		b.Run(kind, func(b *testing.B) {
			_ = sched.NewSimulation(1).Run(func(process *sched.Process) {
				n := newAgedNode(process)
				for range 15 * pollsPerMinute {
					n.ingestReports(n.random.IntN(len(n.leaders)))
					n.runDueCompactions(b)
				}
				host := listingHost{}
				for _, index := range n.random.Perm(len(n.leaders)) {
					leader := n.leaders[index]
					leader.OpenBytes, leader.OldestWriteAt, leader.HasDiskPressure = n.backlog[index].getBytes(), process.Now(), true
					host.leaders = append(host.leaders, leader)
				}
				d, policy := &n.compactor.dispatcher, uploadPolicy{options: defaultOptions}
				if d.Host, d.findDueTasks = host, n.compactor.findDueCompactions; kind == "upload" {
					d.findDueTasks = func(leaders []nodeapi.ReplicaStatus) []*task {
						return policy.findDueUploads(leaders, settings.GetDefaults(), process.Now())
					}
				}
				for b.Loop() {
					d.isBusy = map[keyspace.RangeID]bool{}
					d.takeBatch()
				}
			})
		})
	}
}

type listingHost struct {
	defaultSettingsHost
	leaders []nodeapi.ReplicaStatus
}

func (h listingHost) ListNonFollowers() []nodeapi.ReplicaStatus { return slices.Clone(h.leaders) }
