package settings

import (
	"fmt"
	"strconv"
	"time"
)

// definition is one row of the table that drives parsing, help and the
// reference in docs/settings.md.
type definition struct {
	name        string
	field       field
	description string
}

var definitions = []definition{
	{"replicas", newChoiceField(func(s *Settings) *int { return &s.Replicas }, 1, 3, 5),
		"Voting replicas per range: 3 or 5. 1 tolerates no failure and is for development only."},
	{"disk_limit", newOptionalSizeField(func(s *Settings) *int64 { return &s.DiskLimit }, MinDiskLimit),
		"Bytes that a node may allocate in its data directory, at least 256MiB. 0 derives it from the disk size. " +
			"Writes are refused at the backlog limit: 76% of it, less the cache sizes and overhead."},
	{"block_cache_size", newSizeField(func(s *Settings) *int64 { return &s.BlockCacheSize }, 0),
		"Size of each node's on-disk cache of cold blocks."},
	{"metadata_cache_size", newSizeField(func(s *Settings) *int64 { return &s.MetadataCacheSize }, 0),
		"Size of each node's on-disk cache of cold indexes and filters, at most 1/5 of its disk limit. It is at least 1/8 of a limit of 1.4 GiB or more, and 1/24 of any."},
	{"hedge_reads", newBoolField(func(s *Settings) *bool { return &s.HedgeReads }),
		"Sends a second GET for the slowest tenth of cold gets, which lowers their tail latency."},
	{"warm_replicas", newBoolField(func(s *Settings) *bool { return &s.WarmReplicas }),
		"Copies cold table metadata and frequently read blocks to every replica, so that a new leader starts with a warm cache."},
	{"hot_retention", newDurationField(func(s *Settings) *time.Duration { return &s.HotRetention }, 0),
		"Age at which uploaded data leaves local disks. Disk pressure evicts it earlier."},
	{"upload_size", newSizeField(func(s *Settings) *int64 { return &s.UploadSize }, 1<<10),
		"Bytes not yet uploaded at which a range starts an upload."},
	{"upload_age", newDurationField(func(s *Settings) *time.Duration { return &s.UploadAge }, 100*time.Millisecond),
		"Age of its oldest data not yet uploaded at which a range starts an upload."},
	{"gc_interval", newDurationField(func(s *Settings) *time.Duration { return &s.GCInterval }, time.Second),
		"Time between automatic object garbage collection cycles."},
	{"gc_grace", newDurationField(func(s *Settings) *time.Duration { return &s.GCGrace }, 0),
		"Time between finding an unreferenced object and deleting it."},
	{"gc_paused", newBoolField(func(s *Settings) *bool { return &s.GCPaused }),
		"Stops the deletion of objects."},
	{"recovery_points", field{
		parse:  parseRecoveryPoints,
		format: func(s *Settings) string { return strconv.Itoa(s.GetRecoveryPoints()) },
	}, "Number of collection cycles, 1 to 1000, whose recovery points are kept, with all objects that they name."},
	{"purge_age", field{
		parse:  newDurationField(func(s *Settings) *time.Duration { return &s.PurgeAge }, time.Second).parse,
		format: func(s *Settings) string { return s.GetPurgeAge().String() },
	}, "Time within which deleted and overwritten values leave the bucket, unless a snapshot, feed or pin keeps them. A written range rewrites its cold data about that often."},
	{"snapshot_rate", newSizeField(func(s *Settings) *int64 { return &s.SnapshotRate }, 64<<10),
		"Bytes per second that a node may receive as snapshots, and may send as log entries or as snapshots to members that are behind. A busy node uses down to a quarter of it."},
	{"repair_delay", newDurationField(func(s *Settings) *time.Duration { return &s.RepairDelay }, time.Second),
		"Time that a node must be down before its replicas are rebuilt on other nodes."},
	{"zone_repair_delay", newDurationField(func(s *Settings) *time.Duration { return &s.ZoneRepairDelay }, time.Second),
		"Replaces repair_delay, if longer, while most nodes of a zone with several nodes are down together."},
	{"auto_balance", newBoolField(func(s *Settings) *bool { return &s.AutoBalance }),
		"Moves replicas and leaders to even out counts, load and disk use. Repair, drain and leader zones apply regardless."},
	{"auto_split", newBoolField(func(s *Settings) *bool { return &s.AutoSplit }),
		"Splits ranges by load and size."},
	{"split_size", newSizeField(func(s *Settings) *int64 { return &s.SplitSize }, 64<<10),
		"Hot bytes above which a range splits."},
	{"split_cold_size", newSizeField(func(s *Settings) *int64 { return &s.SplitColdSize }, 64<<10),
		"Cold bytes above which a range splits."},
	{"split_load", newCountField(func(s *Settings) *int { return &s.SplitLoad }, 20),
		"Requests per second above which a range splits."},
	{"split_delay", newDurationField(func(s *Settings) *time.Duration { return &s.SplitDelay }, 100*time.Millisecond),
		"Time that a range must stay above split_load before it splits."},
	{"auto_merge", newBoolField(func(s *Settings) *bool { return &s.AutoMerge }),
		"Merges adjacent ranges that together are under half of every split threshold."},
	{"merge_delay", newDurationField(func(s *Settings) *time.Duration { return &s.MergeDelay }, 100*time.Millisecond),
		"Time that two ranges must qualify for a merge before they merge."},
	{"feed_retention", field{
		parse:  parseFeedRetention,
		format: func(s *Settings) string { return s.GetFeedRetention().String() },
	}, "Time for which the bucket keeps the changes of feeds after their upload."},
	{"slow_request_threshold", field{
		parse:  parseSlowRequestThreshold,
		format: func(s *Settings) string { return s.GetSlowRequestThreshold().String() },
	}, "Time from which a leader logs a request with its phases, at most one per second and operation."},
}

func parseRecoveryPoints(s *Settings, text string) error {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > maxRecoveryPoints {
		return fmt.Errorf("expected an integer from 1 to %d", maxRecoveryPoints)
	}
	s.RecoveryPoints = count
	return nil
}

// parseFeedRetention stores the default as zero, which the previous release's state has too.
func parseFeedRetention(s *Settings, text string) error {
	err := newDurationField(func(s *Settings) *time.Duration { return &s.FeedRetention }, time.Second).parse(s, text)
	if s.FeedRetention == defaultFeedRetention {
		s.FeedRetention = 0
	}
	return err
}

// parseSlowRequestThreshold stores the default as zero, which the previous release's state has too.
func parseSlowRequestThreshold(s *Settings, text string) error {
	err := newDurationField(func(s *Settings) *time.Duration { return &s.SlowRequestThreshold }, MinSlowRequestThreshold).parse(s, text)
	if s.SlowRequestThreshold == defaultSlowRequestThreshold {
		s.SlowRequestThreshold = 0
	}
	return err
}
