package sim

import (
	"math/rand/v2"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
)

// scenario is what a seed selects before the run begins. Each run enables only some faults and operations,
// since a mixture of all of them rarely lets any one go far.
type scenario struct {
	MachineCount, WorkerCount int
	MemoryLimit, DiskLimit    int64
	Settings                  settings.Settings
	Tuning                    node.Tuning

	NetworkLatency, DiskLatency, BucketLatency time.Duration
	SchedulingDelayRate                        float64
	MaxSchedulingDelay                         time.Duration

	ClientCount, KeyCount, MaxValueSize int
	DeleteRangePercent                  int
	// PlainPercent is the share of operations that can only be a get or an unconditional put.
	PlainPercent                       int
	HasRetention                       bool
	HasRecoveries                      bool
	UncertainKeys                      recovery.UncertainKeysChoice
	HasDelayedCommands                 bool
	HasCounter, HasKeyGroups           bool
	HasSnapshots, HasImports, HasFeeds bool
	MaxThinkTime                       time.Duration
	OperatorCount                      int
	MaxAdminPause                      time.Duration
	AdminOperations                    []string

	FaultPhaseDuration, MaxFaultPause time.Duration
	Faults                            []string
	// HasCollections keeps the nodes in a garbage collection, so that scheduling delays make them postpone their leaders' requests.
	HasCollections bool
	// HasBootstrapFaults starts the faults before the other nodes have joined.
	HasBootstrapFaults bool
	// ClusterVersion is the initial active version. A previous one is finalized during the faults.
	ClusterVersion int
}

func drawScenario(random *rand.Rand) scenario {
	s := scenario{
		WorkerCount: 1 + random.IntN(3), MemoryLimit: drawItem[int64](random, 0, 0, 1<<20), Settings: drawSettings(random), Tuning: drawTuning(random),

		NetworkLatency:      drawDuration(random, 200*time.Microsecond, 10*time.Millisecond),
		DiskLatency:         drawDuration(random, 200*time.Microsecond, 20*time.Millisecond),
		BucketLatency:       drawDuration(random, time.Millisecond, 50*time.Millisecond),
		SchedulingDelayRate: drawItem(random, 0, 0.01, 0.1), MaxSchedulingDelay: drawDuration(random, 100*time.Microsecond, 10*time.Millisecond),

		ClientCount: 2 + random.IntN(2), KeyCount: drawItem(random, 16, 64, 200), MaxValueSize: 200,
		MaxThinkTime:  drawDuration(random, 100*time.Millisecond, 600*time.Millisecond),
		OperatorCount: 1 + random.IntN(3), MaxAdminPause: drawDuration(random, 300*time.Millisecond, 3*time.Second),
		AdminOperations: append(drawSubset(random, listNames(adminOperations), 0.7), "split", "merge"),

		FaultPhaseDuration: drawDuration(random, 10*time.Second, 40*time.Second), MaxFaultPause: drawDuration(random, time.Second, 8*time.Second),
		Faults: drawSubset(random, listNames(faults), drawItem(random, 0.15, 0.3, 0.6)), HasBootstrapFaults: random.IntN(8) == 0,
	}
	s.DeleteRangePercent, s.HasCounter = drawItem(random, 0, 0, 2, 8), random.IntN(3) == 0
	s.MachineCount = s.Settings.Replicas + drawItem(random, 0, 1, 1, 2)
	if random.IntN(4) == 0 {
		// One fault in quick succession.
		s.Faults = []string{drawItem(random, "rotating isolation", drawItem(random, listNames(directedFaults)...), drawItem(random, listNames(faults)...))}
		s.shortenLogs()
	}
	if random.IntN(5) == 0 {
		s.limitDisks()
		s.Faults = append(s.Faults, "bucket outage", drawItem(random, "bucket outage", "full voter"))
	}
	s.HasRetention = random.IntN(5) == 0
	s.HasRecoveries, s.Settings.RecoveryPoints = random.IntN(8) == 0, drawItem(random, 1, 2, 4)
	s.HasDelayedCommands = random.IntN(4) == 0
	s.ClusterVersion = drawItem(random, version.PreviousCluster, version.Cluster, version.Cluster)
	s.HasKeyGroups = random.IntN(3) == 0
	s.HasSnapshots = random.IntN(3) == 0
	// A further draw would change the schedule of every regression seed.
	s.UncertainKeys = []recovery.UncertainKeysChoice{recovery.KeepUncertainKeys, recovery.DropUncertainKeys}[s.ClientCount%2]
	s.HasImports = s.Settings.RecoveryPoints == 2
	s.HasCollections = s.DiskLatency%3 == 0
	s.HasFeeds = s.FaultPhaseDuration%3 == 0
	if s.DiskLimit == 0 && s.MaxFaultPause%10 == 0 {
		s.slowBackfills()
		s.Faults = append(s.Faults[:min(len(s.Faults), 1)], "catch-up in a random order", "catch-up in a random order")
	} else if s.DiskLimit == 0 && s.MaxThinkTime%4 == 0 {
		s.speedUpWrites()
	}
	return s
}

func drawSettings(random *rand.Rand) settings.Settings {
	s := settings.GetDefaults()
	s.Replicas = drawItem(random, 3, 3, 3, 5)
	s.BlockCacheSize = drawItem[int64](random, 0, 16<<10, 1<<20)
	s.HotRetention = drawItem(random, 0, time.Second, time.Hour)
	s.UploadSize, s.UploadAge = drawItem[int64](random, 1<<10, 8<<10, 1<<20), drawDuration(random, 200*time.Millisecond, 20*time.Second)
	s.GCInterval, s.GCGrace = drawItem(random, 2*time.Second, 10*time.Second, time.Hour), drawItem(random, 0, time.Second)
	s.PurgeAge = drawItem(random, 8*time.Second, s.PurgeAge)
	s.SnapshotRate = drawItem[int64](random, 256<<10, 64<<20)
	s.RepairDelay = drawItem(random, time.Second, 5*time.Second, time.Hour)
	s.ZoneRepairDelay = s.RepairDelay
	s.AutoBalance, s.AutoSplit, s.AutoMerge = drawBool(random), drawBool(random), drawBool(random)
	s.SplitSize, s.SplitLoad, s.SplitDelay, s.MergeDelay = 64<<10, 40, 500*time.Millisecond, time.Second
	return s
}

// drawTuning makes sizes so small that flushes, compactions, snapshots and uploads overlap all the time. A zero selects the production value.
func drawTuning(random *rand.Rand) node.Tuning {
	return node.Tuning{
		Raft: multiraft.Tuning{
			SplitWait:            drawItem(random, 0, 50*time.Millisecond),
			DeduplicationWindow:  drawItem(random, 0, 2*time.Second),
			MergeTimeout:         drawItem(random, 0, 500*time.Millisecond),
			LearnerTimeout:       drawItem(random, 0, 3*time.Second),
			StallTimeout:         drawItem(random, 0, 500*time.Millisecond),
			IdleFlushAge:         drawItem(random, 0, time.Second),
			MaintenanceInterval:  drawItem(random, 0, 250*time.Millisecond),
			MemtableBudget:       drawItem[int64](random, 8<<10, 32<<10, 128<<10),
			LogBudget:            drawItem[int64](random, 1, 8<<10, 0),
			WALSegmentSize:       drawItem[int64](random, 8<<10, 32<<10),
			MaxMemtableSize:      drawItem[int64](random, 4<<10, 0),
			CompactionInputCount: drawItem(random, 2, 4),
			HotBlockSize:         drawItem(random, 128, 0),
			Version1Share:        drawItem(random, 0, 0.4),
			SnapshotChunkSize:    drawItem[int64](random, 2<<10, 0),
			CachedReplicaCount:   drawItem(random, -1, -1, 1, 0),
			FrequentWriteCount:   drawItem(random, 1, 1, 32, 0),
		},
		Cold: cold.Options{
			WarmingInterval:     drawItem(random, 0, 300*time.Millisecond),
			MetadataMemoryBytes: drawItem[int64](random, 4<<10, 0), ReadAheadBytes: drawItem[int64](random, 64<<10, 0),
		},
		Tiering: tiering.Options{
			ObjectSize: drawItem[int64](random, 16<<10, 256<<10), BlockSize: drawItem(random, 128, 1024),
			PollInterval: drawItem(random, 0, 100*time.Millisecond), FanIn: drawItem(random, 2, 3), MaxRunCount: drawItem(random, 4, 0),
			Version1Share: drawItem(random, 0, 0.4),
		},
		CheckpointSegmentSize: drawItem[int64](random, 8<<10, 32<<10),
	}
}

// action is a fault or an operator's command. Scenarios and coverage counts refer to it by name.
type action[Actor any] struct {
	name string
	run  func(Actor)
}

func listNames[Actor any](actions []action[Actor]) (names []string) {
	for _, a := range actions {
		names = append(names, a.name)
	}
	return names
}

func findAction[Actor any](actions []action[Actor], name string) action[Actor] {
	for _, a := range actions {
		if a.name == name {
			return a
		}
	}
	panic("unknown action " + name)
}
