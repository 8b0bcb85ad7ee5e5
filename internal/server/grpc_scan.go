package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/scanpage"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// A scan page stays below the 4 MiB that gRPC clients accept by default, unless its only entry is larger.
	maxPageSize       = 1 << 20
	maxPageEntryCount = 10_000
	// A page of minFullPageSize is not extended by another one of a range, which would be opened for a few entries.
	minFullPageSize = maxPageSize / 2
	maxDecoderCount = 4
	// A page checks its allowance of CPU time after each pacedEntryCount entries.
	pacedEntryCount = 256
	// pageExtensionTimeout bounds how long the entries of a page hold memory while more are fetched.
	pageExtensionTimeout = 250 * time.Millisecond
)

// The tags of ScanResponse.entries, and of the fields of Entry.
const (
	entriesTag         = 1<<3 | byte(protowire.BytesType)
	keyTag             = 1<<3 | byte(protowire.BytesType)
	valueTag           = 2<<3 | byte(protowire.BytesType)
	sharedKeyLengthTag = 3<<3 | byte(protowire.VarintType)
	// usualEntryOverhead covers the three tags and lengths of an entry below 16 KiB.
	usualEntryOverhead = 9
)

// admissionProvider is a Node whose scans give way to puts and gets.
type admissionProvider interface {
	// GetAdmission may return nil.
	GetAdmission() *admission.Controller
}

// scanResponseBuilder joins the pages of ranges into one response. It encodes the entries itself, since a message for
// each would cost as much as decoding them.
type scanResponseBuilder struct {
	isReverse bool
	// omitsKeyPrefixes and isCompressed are the options of the request.
	omitsKeyPrefixes, isCompressed bool
	// admission, unless it is nil, paces the decoding, which the range's leader has left to this node.
	admission *admission.Controller

	encoded []byte
	// lastKey is the whole key of the last entry.
	lastKey []byte
	// size is the total length of the keys and values.
	entryCount, size int
}

// addPage returns false if an entry did not fit, or if deadline has passed during a wait for CPU time.
func (b *scanResponseBuilder) addPage(page []byte, deadline time.Time) (isComplete bool, err error) {
	b.encoded = slices.Grow(b.encoded, min(scanpage.GetDecodedSize(page)+usualEntryOverhead*scanpage.CountEntries(page), 2*maxPageSize))
	var pacer *admission.Pacer
	decodeBlocks := func(blockCount int, decodeBlock func(index int)) {
		b.runPacedTasks(blockCount, decodeBlock)
		pacer = b.newPacer()
	}
	return scanpage.VisitBorrowedEntries(page, b.isReverse, decodeBlocks, func(key, value []byte) bool {
		if b.size += len(key) + len(value); b.size > maxPageSize && b.entryCount > 0 {
			return false
		}
		b.appendEntry(key, value)
		if b.entryCount++; b.entryCount%pacedEntryCount != 0 || pacer == nil {
			return true
		}
		pacer.YieldIfDue()
		return time.Now().Before(deadline)
	})
}

func (b *scanResponseBuilder) appendEntry(key, value []byte) {
	sharedLength := 0
	if b.omitsKeyPrefixes {
		sharedLength = table.CountSharedPrefix(b.lastKey, key)
	}
	suffix := key[sharedLength:]
	b.lastKey = append(b.lastKey[:sharedLength], suffix...)
	size := 2 + protowire.SizeBytes(len(suffix)) + protowire.SizeBytes(len(value))
	if sharedLength > 0 {
		size += 1 + protowire.SizeVarint(uint64(sharedLength))
	}
	encoded := protowire.AppendVarint(append(b.encoded, entriesTag), uint64(size))
	encoded = protowire.AppendBytes(append(encoded, keyTag), suffix)
	encoded = protowire.AppendBytes(append(encoded, valueTag), value)
	if sharedLength > 0 {
		encoded = protowire.AppendVarint(append(encoded, sharedKeyLengthTag), uint64(sharedLength))
	}
	b.encoded = encoded
}

func (b *scanResponseBuilder) newPacer() *admission.Pacer {
	if b.admission == nil {
		return nil
	}
	return b.admission.NewPacer(admission.Scan)
}

// runPacedTasks uses several cores, since a caller sends its next request only after this response.
func (b *scanResponseBuilder) runPacedTasks(taskCount int, runTask func(index int)) {
	var nextIndex atomic.Int64
	var helpers sync.WaitGroup
	runRemaining := func() {
		for pacer, index := b.newPacer(), nextIndex.Add(1)-1; index < int64(taskCount); index = nextIndex.Add(1) - 1 {
			if runTask(int(index)); pacer != nil {
				pacer.YieldIfDue()
			}
		}
	}
	for range min(taskCount/2, parallelism.GetCoreCount(), maxDecoderCount) - 1 {
		helpers.Go(runRemaining)
	}
	runRemaining()
	helpers.Wait()
}

func (b *scanResponseBuilder) getKeyAfterLastEntry() []byte {
	if b.isReverse {
		return b.lastKey
	}
	return append(slices.Clip(b.lastKey), 0)
}

func (b *scanResponseBuilder) buildResponse(resumeKey []byte) *tierkvv1.ScanResponse {
	response := &tierkvv1.ScanResponse{ResumeKey: resumeKey}
	if b.isCompressed {
		response.CompressedEntries = compressEntries(b.encoded, b.newPacer())
	}
	if response.CompressedEntries == nil {
		response.ProtoReflect().SetUnknown(b.encoded)
	}
	return response
}

func (s *kvService) Scan(ctx context.Context, message *tierkvv1.ScanRequest) (*tierkvv1.ScanResponse, error) {
	return s.executeScan(ctx, message, s.executeRead, s.isRangeBoundary)
}

func (s *kvService) isRangeBoundary(key []byte) bool {
	route := s.router.GetDirectory().Find(key)
	return route != nil && route.Descriptor.Span.Start == keyspace.Key(key)
}

// executeScan continues a page with another read only at a key that canJoin accepts both before and after that read.
// Two reads of one range are two instants, and would show part of an atomic write.
func (s *kvService) executeScan(
	ctx context.Context, message *tierkvv1.ScanRequest, execute readExecutor, canJoin func(key []byte) bool,
) (*tierkvv1.ScanResponse, error) {
	span, err := router.NewScanSpan(message.GetPrefix(), message.GetStart(), message.GetEnd())
	if err != nil {
		return nil, convertError(err, codes.Unavailable)
	}
	options := router.ScanOptions{Span: span, Limit: maxPageEntryCount, IsReverse: message.GetReverse()}
	if limit := message.GetLimit(); limit > 0 {
		options.Limit = int(min(limit, maxPageEntryCount))
	}
	builder := scanResponseBuilder{
		isReverse: options.IsReverse, omitsKeyPrefixes: message.GetOmitKeyPrefixes(), isCompressed: message.GetCompress(),
	}
	if provider, isProvider := s.node.(admissionProvider); isProvider {
		builder.admission = provider.GetAdmission()
	}
	// A page with entries ends after half of the call's time, which leaves enough to send it.
	partialPageDeadline := time.Now().Add(time.Until(getDeadline(ctx)) / 2)
	request, hasMore := router.NewScanRequest(options)
	for joinKey := []byte(nil); hasMore && builder.size < minFullPageSize && (joinKey == nil || canJoin(joinKey)); {
		timeout := time.Until(getDeadline(ctx))
		if builder.size > responsebudget.MaxUnreservedSize {
			timeout = min(time.Until(partialPageDeadline), pageExtensionTimeout)
		} else if builder.size > 0 {
			timeout = time.Until(partialPageDeadline)
		}
		pageContext, cancel := context.WithTimeout(ctx, timeout)
		// A range that returned more than fits would have read it in vain, and would drop its read-ahead.
		request.MaxPageSize = uint32(maxPageSize - builder.size)
		page := execute(pageContext, request)
		if cancel(); joinKey != nil && (page.Status == kv.StatusRetry || !canJoin(joinKey)) {
			break
		} else if err := page.GetError(); err != nil {
			return nil, convertError(err, codes.Unavailable)
		}
		if isComplete, err := builder.addPage(page.Value, partialPageDeadline); err != nil {
			return nil, convertError(kv.NewError(kv.StatusFailed, "scan page: %v", err), codes.Unavailable)
		} else if !isComplete {
			return builder.buildResponse(builder.getKeyAfterLastEntry()), nil
		}
		hasMore, joinKey = router.AdvanceScanRequest(&request, &page), page.ResumeKey
	}
	switch {
	case builder.entryCount == options.Limit:
		return builder.buildResponse(builder.getKeyAfterLastEntry()), nil
	case !hasMore:
		return builder.buildResponse(nil), nil
	case options.IsReverse:
		return builder.buildResponse(request.End), nil
	}
	return builder.buildResponse(request.Key), nil
}
