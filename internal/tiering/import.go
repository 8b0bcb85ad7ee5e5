package tiering

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// importConcurrency lets one load encode while another transfers.
const importConcurrency = 2

// importer serves the methods of importapi for the ranges that the node leads.
type importer struct {
	*service
	uploads                *uploader
	slots, comparisonSlots *sched.Semaphore
}

func startImporter(s *service, uploads *uploader) {
	i := &importer{service: s, uploads: uploads, slots: sched.NewSemaphore(s.Scheduler, importConcurrency)}
	i.comparisonSlots = sched.NewSemaphore(s.Scheduler, comparisonConcurrency)
	nodeapi.RegisterRangeMethod(s.Methods, importapi.CompareRows, i.serveCompareRows)
	registerSpanMethod(s, importapi.DescribeRange, i.serveDescribeRange)
	registerSpanMethod(s, importapi.BeginRange, i.serveBeginRange)
	registerSpanMethod(s, importapi.UploadRange, i.serveUploadRange)
	registerSpanMethod(s, importapi.LoadRows, i.serveLoadRows)
	registerSpanMethod(s, importapi.EndRange, i.serveEndRange)
	nodeapi.RegisterRangeMethod(s.Methods, importapi.ListRecords, serveListRecords)
	nodeapi.RegisterRangeMethod(s.Methods, importapi.ChangeRecord, i.serveChangeRecord)
}

// registerSpanMethod refuses a call that was routed outside its span, on which alone the caller's rights were checked.
func registerSpanMethod[Request interface{ GetSpan() keyspace.Span }](
	s *service, method kv.Method[Request, importapi.RangeStatus],
	serve func(nodeapi.RangeTarget, Request) (importapi.RangeStatus, error),
) {
	nodeapi.RegisterRangeMethod(s.Methods, method, func(target nodeapi.RangeTarget, request Request) (importapi.RangeStatus, error) {
		if span := request.GetSpan(); !span.Overlaps(target.State.Descriptor.Span) {
			return importapi.RangeStatus{}, kv.NewError(kv.StatusInvalid, "key %.80q is outside span %.200s", target.Key, span)
		}
		return serve(target, request)
	})
}

func (i *importer) describeRange(state *rangestate.State, span keyspace.Span) importapi.RangeStatus {
	segments := i.Host.GetSystemState().Retention.Rules.ListSegments().SelectOverlapping(span.Intersect(state.Descriptor.Span))
	hasLimit := func(segment expiry.Segment) bool { return segment.Duration != expiry.Forever }
	status := importapi.RangeStatus{
		Span: state.Descriptor.Span, HasRetention: slices.ContainsFunc(segments, hasLimit), EndedID: state.Import.EndedID, StoresRecords: true,
		ComparesRows: i.ActiveVersion.Supports(version.Cluster6),
	}
	if forgotten := state.ListForgottenSpans(span); len(forgotten) > 0 {
		status.ForgottenSpan = &forgotten[0]
	}
	for _, hold := range state.Import.ClipHolds(span) {
		status.Holds = append(status.Holds, importapi.Hold{ID: hold.ID, Prefix: hold.Prefix, Span: hold.Span, InputID: hold.InputID})
	}
	return status
}

func (i *importer) commitAndDescribe(target nodeapi.RangeTarget, command *rangestate.Command, span keyspace.Span) (importapi.RangeStatus, error) {
	result, err := i.CommitForCaller(target, command)
	if err != nil {
		return importapi.RangeStatus{}, err
	}
	return i.describeRange(result.State, span), nil
}

func (i *importer) serveDescribeRange(target nodeapi.RangeTarget, request importapi.SpanRequest) (importapi.RangeStatus, error) {
	return i.describeRange(target.State, request.Span), nil
}

func (i *importer) serveBeginRange(target nodeapi.RangeTarget, request importapi.BeginRequest) (importapi.RangeStatus, error) {
	state, status := target.State, i.describeRange(target.State, request.Span)
	if err := checkPrefix(request.Prefix, request.Span); err != nil {
		return status, err
	} else if err := i.liftRestoreFence(state); err != nil {
		return status, err
	}
	begin := &rangestate.BeginImport{ID: request.ID, Prefix: request.Prefix, AllowsDeletedKeys: request.AllowsDeletedKeys}
	begin.Fence = new(state.GetImportFence())
	if err := i.checkBeginRecord(request); err != nil {
		return status, err
	}
	if unheld, err := state.PlanImport(begin); err != nil {
		return status, kv.NewError(kv.StatusInvalid, "%v", err)
	} else if len(unheld) == 0 {
		return status, nil
	} else if status.ForgottenSpan != nil && !begin.AllowsDeletedKeys {
		return status, importapi.NewDeletedKeysError(*status.ForgottenSpan)
	} else if err := cmp.Or(checkHoldBytes(state, rangestate.MaxImportHoldBytes), i.begins.checkBegin(state.Descriptor.ID)); err != nil {
		return status, err
	}
	return i.commitAndDescribe(target, &rangestate.Command{BeginImport: begin}, request.Span)
}

// liftRestoreFence fails with kv.StatusRetry if the fence is active in state. If the restore has ended, it first logs
// that, which otherwise only a read or write does.
func (i *importer) liftRestoreFence(state *rangestate.State) error {
	if !state.RestoreFence.IsActive {
		return nil
	}
	if fence := state.RestoreFence.SelectNewer(rangestate.NewRestoreFence(i.Host.GetSystemState())); !fence.IsActive {
		if _, err := i.CommitCommand(state.Descriptor.ID, &rangestate.Command{Fence: &rangestate.Fence{Restore: fence}}); err != nil {
			return err
		}
	}
	return kv.NewError(kv.StatusRetry, "the cluster is being restored")
}

func checkHoldBytes(state *rangestate.State, maxBytes int) error {
	if byteCount := state.Import.MeasureHolds(); byteCount > maxBytes {
		return kv.NewError(kv.StatusInvalid, "the open imports of range %d take %d bytes, the limit is %d; finish or abort some, which `tierkv import status` lists",
			state.Descriptor.ID, byteCount, maxBytes)
	}
	return nil
}

func (i *importer) serveEndRange(target nodeapi.RangeTarget, request importapi.SpanRequest) (importapi.RangeStatus, error) {
	isOutside := func(hold rangestate.ImportHold) bool {
		return hold.ID == request.ID && !request.Span.ContainsSpan(hold.Span)
	}
	if request.ID == 0 || slices.ContainsFunc(target.State.Import.Holds, isOutside) {
		return importapi.RangeStatus{}, kv.NewError(kv.StatusInvalid, "import %d is not inside span %.200s", request.ID, request.Span)
	}
	if err := i.checkEndRecord(request); err != nil {
		return importapi.RangeStatus{}, err
	}
	end := &rangestate.EndImport{ID: request.ID, IsCounted: true}
	return i.commitAndDescribe(target, &rangestate.Command{EndImport: end}, request.Span)
}

func (i *importer) serveUploadRange(target nodeapi.RangeTarget, _ importapi.SpanRequest) (importapi.RangeStatus, error) {
	response, err := i.uploads.serveTierRange(target, kv.Empty{})
	return importapi.RangeStatus{Span: response.Span}, err
}

func (i *importer) serveLoadRows(target nodeapi.RangeTarget, request importapi.LoadRequest) (_ importapi.RangeStatus, err error) {
	state := target.State
	span := request.Span.Intersect(state.Descriptor.Span)
	if request.InputID == 0 || len(state.Import.ListUnheldSpans(request.ID, span)) > 0 {
		return importapi.RangeStatus{}, kv.NewError(kv.StatusFailed, "the import has ended, or a recovery or restore has replaced %.200s", span)
	}
	holds := slices.DeleteFunc(state.Import.ClipHolds(span), func(hold rangestate.ImportHold) bool { return hold.InputID == request.InputID })
	if len(holds) == 0 {
		return i.describeRange(state, request.Span), nil
	}
	// Loads with different inputs divide a hold.
	if err := checkHoldBytes(state, 2*rangestate.MaxImportHoldBytes); err != nil {
		return importapi.RangeStatus{}, err
	} else if err := i.liftRestoreFence(state); err != nil {
		return importapi.RangeStatus{}, err
	}
	endJob := i.begins.startJob("load", state.Descriptor.ID)
	defer func() { endJob(state, err) }()
	if !i.slots.Acquire(1, i.getTransferDeadline()) {
		return importapi.RangeStatus{}, kv.NewError(kv.StatusRetry, "node %d is busy with other parts of imports", i.NodeID)
	}
	run, err := i.storeRows(state, holds, &request)
	if i.slots.Release(1); err != nil {
		return importapi.RangeStatus{}, err
	}
	commit := &rangestate.CommitImport{
		ID: request.ID, InputID: request.InputID, Epoch: state.Descriptor.Epoch, Span: span, Run: run,
		BeginCount: state.Import.BeginCount, RecordsGeneration: true,
	}
	// The tables depend only on the holds, which splits and merges preserve.
	if replica, isFound := i.Host.GetReplica(state.Descriptor.ID); isFound {
		commit.Epoch = replica.State.Descriptor.Epoch
	}
	status, err := i.commitAndDescribe(target, &rangestate.Command{CommitImport: commit}, request.Span)
	// Keys that a merge has added meanwhile were not loaded.
	status.Span = status.Span.Intersect(state.Descriptor.Span)
	return status, err
}

// getWriteTimes returns zero if the clocks do not agree. Retention then fills the times in.
func (i *importer) getWriteTimes(state *rangestate.State, request *importapi.LoadRequest) manifest.WriteTimes {
	if request.WriteTime > 0 {
		return manifest.NewWriteTimes(time.Unix(request.WriteTime, 0))
	}
	descriptors := []*keyspace.Descriptor{&state.Descriptor}
	clocks := i.clock.ReadClocks(descriptors)
	minWriteTime, isTimeKnown := i.uploads.timeFloor.ReadFloor(clocks, descriptors)
	if now, isFound := clocks.FindAgreement(&state.Descriptor); isFound && isTimeKnown {
		return manifest.NewWriteTimes(time.Unix(0, max(now.Latest, minWriteTime)))
	}
	return manifest.WriteTimes{}
}

// storeRows uploads the request's rows inside holds, without those that a range deletion has removed since.
func (i *importer) storeRows(state *rangestate.State, holds []rangestate.ImportHold, request *importapi.LoadRequest) (run manifest.Run, _ error) {
	source, inputBytes := runSource{writeTimes: i.getWriteTimes(state, request)}, int64(0)
	for _, block := range request.Blocks {
		inputBytes += int64(len(block))
	}
	packer := i.newPacker(objstore.PriorityCompaction, i.metrics.importBytes, inputBytes, admission.Maintenance)
	defer packer.releaseBuffer()
	rows := newImportedRows(request.Blocks)
	for _, hold := range holds {
		rows.span = hold.Span
		source.entries = state.Manifest.Deletions.Filter(rows, hold.Span, hold.LastDeletion, table.Forward)
		if err := packer.writeRun(state, source, &run); rows.GetError() != nil {
			return nil, kv.NewError(kv.StatusInvalid, "the rows to import are invalid: %v", rows.GetError())
		} else if err != nil {
			break
		}
	}
	if err := packer.storeObject(); err != nil {
		return nil, kv.NewError(kv.StatusRetry, "%v", err)
	}
	return run, nil
}

// importedRows yields the rows inside span, which may then be replaced by a later one.
type importedRows struct {
	*importapi.RowReader
	span        keyspace.Span
	isPastBound bool
}

func newImportedRows(blocks [][]byte) *importedRows {
	readBlock := func(index int) ([]byte, error) { return blocks[index], nil }
	return &importedRows{RowReader: importapi.NewRowReader(len(blocks), readBlock)}
}

func (r *importedRows) Next() bool {
	for r.isPastBound || r.RowReader.Next() {
		key, _, _ := r.GetEntry()
		if r.isPastBound = r.span.End != "" && string(key) >= string(r.span.End); r.isPastBound {
			return false
		} else if string(key) >= string(r.span.Start) {
			return true
		}
	}
	return false
}
