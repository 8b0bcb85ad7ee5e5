package diskbudget

import "github.com/curlew-grid/tierkv/internal/platform/vfs"

const (
	// MinSegmentBytes is the least size to which a small limit lowers the segments of a log.
	MinSegmentBytes = 256 << 10
	// minRefillBytes is the least limit beside retired files. The logs' open and spare segments would fill a smaller one.
	minRefillBytes = 4 * MinSegmentBytes
	// diskSharePercent is the most that the limit takes of the space that is free or already the node's.
	diskSharePercent = 90
	maxBallastBytes  = 32 << 20
	smallDiskBytes   = 512 << 20
	// The caches take at most these shares of the limit.
	blockCachePercent, metadataCachePercent = 10, 20
)

// ChooseLimit lowers the configured limit to what the disk can hold, so that a disk that others fill gives refusals
// instead of write errors. usableBytes is free or already the node's, and earlier nodes left retiredBytes.
func ChooseLimit(configured, usableBytes, retiredBytes int64) int64 {
	limit := configured
	if retiredBytes > 0 {
		// The reserve of a small remainder would not cover one large write.
		// Retired files are deleted only after the refill, so some room always stays.
		limit = max(configured-retiredBytes-configured/16, configured/8, min(configured, minRefillBytes))
	}
	return min(limit, usableBytes/100*diskSharePercent)
}

// ChooseBallastSize returns the size of the ballast file under a configured limit.
func ChooseBallastSize(configured int64) int64 {
	return min(configured/32, maxBallastBytes) / vfs.BlockSize * vfs.BlockSize
}

// ChooseCacheLimits fits the configured cache sizes to limit, so that full caches leave room for a backlog.
func ChooseCacheLimits(limit, blockSetting, metadataSetting int64) (blockBytes, metadataBytes int64) {
	// A get whose filters are not local costs a GET for each run, but a small disk needs the space for writes.
	minMetadataBytes := min(max((limit-smallDiskBytes)/5, limit/24), limit/8)
	return min(blockSetting, limit/(100/blockCachePercent)), min(max(metadataSetting, minMetadataBytes), limit/(100/metadataCachePercent))
}
