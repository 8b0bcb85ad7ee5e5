package tiering

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const publishDamageTimeout = 5 * time.Second

// publishDamageMethod is routed by keyspace.SystemKey.
var publishDamageMethod = kv.NewCommand[manifest.Table, kv.Empty](
	"tiering.publish_damage", kv.ForNodes, kv.AuditName,
	kv.NoFence("the next collection cycle removes an intact table again"), kv.MetadataMemory, kv.Repeatable)

// publishDamage adds a table that no live replica could rebuild to system.BucketDamage.
func publishDamage(services *nodeapi.Services, damaged manifest.Table) {
	if !services.ActiveVersion.Supports(version.Cluster6) {
		return
	}
	if !services.Host.GetSystemState().BucketDamage.CanAddTable(&damaged) {
		return
	}
	deadline := services.Scheduler.Now().Add(publishDamageTimeout)
	_, err := router.CallRange(services.Router, publishDamageMethod, keyspace.SystemKey, damaged, deadline)
	if err != nil {
		// The range's live members know of the damage, and the next failed rebuild repeats the call.
		services.Logger.Warn("cannot record a damaged object in the system range",
			"object", services.GetObjectName(damaged.Object), "error", err)
	}
}

func (s *service) servePublishDamage(target nodeapi.RangeTarget, damaged manifest.Table) (kv.Empty, error) {
	if target.State.System == nil {
		return kv.Empty{}, kv.NewError(kv.StatusInvalid, "the routing key is %q, expected the system key", target.Key)
	}
	if !target.State.System.BucketDamage.CanAddTable(&damaged) {
		return kv.Empty{}, nil
	}
	return kv.Empty{}, CommitDamageChange(s.Services, system.ChangeBucketDamage{AddedTable: &damaged})
}

// CommitDamageChange requires that this node leads the system range.
func CommitDamageChange(services *nodeapi.Services, change system.ChangeBucketDamage) error {
	if err := services.ActiveVersion.Require("the record of damaged objects", version.Cluster6); err != nil {
		return err
	}
	command := &rangestate.Command{System: &system.Command{ChangeBucketDamage: &change}}
	_, err := services.CommitCommand(keyspace.SystemRangeID, command)
	return err
}
