package pipeline

import (
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// maxFailedKeyCount bounds the memory of a FailureSet. The commands of further keys make their own attempts.
const maxFailedKeyCount = 4096

// FailureSet carries keyFailures from one pipeline to the next. The zero value is empty, and a nil set stays empty.
type FailureSet struct {
	keys map[keyspace.Key]*keyFailures
	// spans has the failures of range deletions.
	spans []spanFailure
}

type spanFailure struct {
	span     keyspace.Span
	response *kv.Response
}

func (f *FailureSet) isEmpty() bool { return f == nil || len(f.keys)+len(f.spans) == 0 }

func visitKeys(request *kv.Request, visit func(key []byte)) {
	if request.Kind != kv.KindAtomic {
		visit(request.Key)
		return
	}
	for cursor := request.OpenMutations(); cursor.Next(); {
		visit(cursor.Key)
	}
}

// recordResult follows the rules of Step.updateFailures. Options.UnknownKeys has the unknown outcomes.
func (f *FailureSet) recordResult(request *kv.Request, response *kv.Response) {
	if response.Status == kv.StatusOK && request.Kind.IsWrite() && !f.isEmpty() {
		visitKeys(request, func(key []byte) { delete(f.keys, keyspace.Key(key)) })
	} else if f != nil && (response.Status == kv.StatusRetry || response.Status == kv.StatusDiskLimit) {
		if f.keys == nil {
			f.keys = map[keyspace.Key]*keyFailures{}
		}
		visitKeys(request, func(key []byte) {
			if f.keys[keyspace.Key(key)] == nil && len(f.keys) < maxFailedKeyCount {
				f.keys[keyspace.Key(key)] = new(keyFailures)
			}
			if failures := f.keys[keyspace.Key(key)]; failures != nil {
				failures[getFailureIndex(request)] = &kv.Response{Status: response.Status, Message: response.Message}
			}
		})
	}
}

// findFailure returns the response that request gets without an attempt, or nil.
func (f *FailureSet) findFailure(request *kv.Request) (failure *kv.Response) {
	if f.isEmpty() {
		return nil
	}
	index := getFailureIndex(request)
	visitKeys(request, func(key []byte) {
		if failures := f.keys[keyspace.Key(key)]; failures != nil && failures[index] != nil {
			failure = failures[index]
		}
	})
	return failure
}

// isInFailedSpan reports whether write gets only one attempt. It needs that, since a range can refuse only its range deletions.
func (f *FailureSet) isInFailedSpan(write *kv.Request) bool {
	return f != nil && slices.ContainsFunc(f.spans, func(failed spanFailure) bool { return failed.span.Contains(write.Key) })
}

// RecordDeletion takes the result of the part of a range deletion that one range holds. The set must not be nil.
func (f *FailureSet) RecordDeletion(span keyspace.Span, response kv.Response) {
	switch response.Status {
	case kv.StatusRetry:
		f.spans = append(f.spans, spanFailure{span, &response})
	case kv.StatusOK:
		maps.DeleteFunc(f.keys, func(key keyspace.Key, _ *keyFailures) bool { return span.ContainsKey(key) })
	}
}

// FindDeletionFailure is findFailure for a range deletion, which needs no disk space. The set must not be nil.
func (f *FailureSet) FindDeletionFailure(span keyspace.Span) *kv.Response {
	for key, failures := range f.keys {
		if failure := failures[unconditionalWriteIndex]; failure != nil && failure.Status == kv.StatusRetry && span.ContainsKey(key) {
			return failure
		}
	}
	for _, failed := range f.spans {
		if failed.span.Overlaps(span) {
			return failed.response
		}
	}
	return nil
}
