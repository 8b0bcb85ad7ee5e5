package rangestate

import (
	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/replication/effect"
)

// ListEffects returns what the command does if a range accepts it. It omits effect.GenerationSealed, which depends on
// the state, and which ApplyEntry adds. Every field of Command needs a case.
func (c *Command) ListEffects() []effect.Effect {
	switch {
	case c.DeleteRange != nil:
		return []effect.Effect{effect.SpanDeleted{Span: c.DeleteRange.Span}}
	case c.RecoverSpan != nil:
		return []effect.Effect{effect.SpanReplaced{
			Span: c.RecoverSpan.Span, Manifest: c.RecoverSpan.Manifest, IsRecovery: true, IsRecorded: c.RecoverSpan.RecordsSpan,
		}}
	case c.LoadManifest != nil:
		return []effect.Effect{effect.SpanReplaced{
			Span: c.LoadManifest.Span, Manifest: c.LoadManifest.Manifest, KeepsHotData: !c.LoadManifest.ReplacesHotData,
		}}
	case c.CommitImport != nil:
		return []effect.Effect{effect.RowsImported{Span: c.CommitImport.Span, Run: c.CommitImport.Run}}
	case c.ExpireData != nil:
		return []effect.Effect{effect.DataExpired{Cutoffs: c.ExpireData.Cutoffs}}
	case c.CommitUpload != nil && len(c.CommitUpload.Run) > 0:
		return []effect.Effect{effect.ColdTablesChanged{}, effect.UploadProgressed{}}
	case c.CommitUpload != nil, c.CommitCompaction != nil, c.AlignRuns != nil, c.FillWriteTimes != nil:
		return []effect.Effect{effect.ColdTablesChanged{}}
	case c.IsUploadProgress:
		return []effect.Effect{effect.UploadProgressed{}}
	case c.AdvanceGCEpoch != nil:
		return []effect.Effect{effect.GCEpochAdvanced{Epoch: c.AdvanceGCEpoch.Epoch}}
	case c.PrepareMerge != nil, c.BeginImport != nil, c.SnapshotBarrier != nil:
		return []effect.Effect{effect.OperationBegun{}}
	case c.Split != nil:
		return []effect.Effect{effect.RangeSplit{}}
	case c.Freeze != nil:
		return []effect.Effect{effect.RangeFrozen{}}
	case c.CommitMerge != nil:
		return []effect.Effect{effect.MergeCommitted{}}
	case c.ChangeReplicas != nil:
		return []effect.Effect{effect.MembersChanged{}}
	case c.ComputeDigest != nil:
		return []effect.Effect{effect.DigestRequested{ID: uint64(c.ComputeDigest.ID)}}
	case c.Seal != nil, c.StartFeed != nil, c.StopFeed != nil, c.EndImport != nil, c.ReleaseSnapshot != nil,
		c.SettleSplit != nil, c.AbortMerge != nil, c.Unfreeze != nil, c.FinishMerge != nil,
		c.SetManualBoundary != nil, c.SetLeaderZone != nil, c.Fence != nil, c.RaiseEpoch != nil, c.System != nil:
		return nil
	}
	invariant.Fail("declared effects", "ListEffects has no case for command %+v", *c)
	return nil
}
