package settings

import (
	"slices"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/version"
)

// previousNames are the settings of version.PreviousCluster. Its nodes refuse any other at apply, and would diverge.
var previousNames = strings.Fields(`replicas disk_limit block_cache_size metadata_cache_size hedge_reads warm_replicas
	hot_retention upload_size upload_age gc_interval gc_grace gc_paused recovery_points purge_age snapshot_rate repair_delay
	zone_repair_delay auto_balance auto_split split_size split_cold_size split_load split_delay auto_merge merge_delay
	feed_retention slow_request_threshold`)

// GetMinClusterVersion returns the oldest supported cluster version that has the named setting.
func GetMinClusterVersion(name string) int {
	if slices.Contains(previousNames, name) {
		return version.PreviousCluster
	}
	return version.Cluster
}

// CheckClusterVersion returns an error that wraps version.ErrNotFinalized if a setting needs more than activeVersion.
func CheckClusterVersion(assignments []Assignment, activeVersion int) error {
	for _, assignment := range assignments {
		if err := version.RequireVersion("the setting "+assignment.Name, GetMinClusterVersion(assignment.Name), activeVersion); err != nil {
			return err
		}
	}
	return nil
}
