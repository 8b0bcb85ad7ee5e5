package admin

import (
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

// FindFinalizationBlockingReason returns the reason why the cluster cannot be finalized at version.Cluster now, or nil.
func (s *Status) FindFinalizationBlockingReason() error {
	if ids := s.selectNodes(func(node *NodeInfo) bool { return node.IsLive && !isUpgraded(node) }); len(ids) > 0 {
		return fmt.Errorf("a release before %s runs on %s", version.Release, formatIDs("node", ids))
	}
	if ids := s.selectNodes(func(node *NodeInfo) bool { return !node.IsLive && node.HasAddress() }); len(ids) > 0 {
		return fmt.Errorf("no answer from %s, which must be started, replaced or decommissioned", formatIDs("node", ids))
	}
	if !s.IsSystemAvailable {
		return errors.New("the system range has no leader")
	}
	return s.State.CheckNoRestoreOrRecovery()
}

func isUpgraded(node *NodeInfo) bool { return node.NewestClusterVersion >= version.Cluster }

func (s *Status) checkUpgrade(problems *problemList) {
	if s.State.GetClusterVersion() >= version.Cluster || len(s.selectNodes(isUpgraded)) == 0 {
		return
	}
	if blockingReason := s.FindFinalizationBlockingReason(); blockingReason != nil {
		problems.addProblem("upgrade_in_progress", SeverityNotice,
			"The upgrade cannot be finalized yet: "+keyspace.FormatText(blockingReason.Error())+".",
			"Resolve that, and run `tierkv upgrade finalize`.")
		return
	}
	problems.addProblem("upgrade_not_finalized", SeverityNotice,
		"All nodes run release "+version.Release+". The fixes that need its formats are off until the upgrade is finalized.",
		"Run `tierkv upgrade finalize`. After that, no node can return to the previous release.")
}
