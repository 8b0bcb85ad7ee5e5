package kv

import (
	"errors"
	"fmt"
)

// MaxMethodSize bounds the encoded request and the encoded response of a method.
const MaxMethodSize = 64 << 20

const (
	// MaxBoundSize admits the successor of the longest key, at which a scan may resume.
	MaxBoundSize      = MaxKeySize + 1
	maxMethodNameSize = 256
)

// Validate returns an error that names the first field that is out of range.
func (r *Request) Validate() error {
	switch r.Kind {
	case KindGet:
		return ValidateKey(r.Key)
	case KindPut, KindDelete:
		mutation := r.GetMutation()
		return mutation.Validate()
	case KindAtomic:
		return r.validateAtomic()
	case KindScan, KindDeleteRange:
		return r.validateSpan()
	case KindRangeMethod, KindNodeMethod:
		return r.validateMethod()
	default:
		return fmt.Errorf("unknown request kind %d", r.Kind)
	}
}

// ValidateKey returns an error if key is not a valid user key.
func ValidateKey(key []byte) error {
	if len(key) == 0 || len(key) > MaxKeySize {
		return fmt.Errorf("key has %d bytes, expected 1 to %d", len(key), MaxKeySize)
	}
	return nil
}

func (r *Request) validateSpan() error {
	switch {
	case len(r.Key) == 0 || len(r.Key) > MaxBoundSize:
		return fmt.Errorf("span start has %d bytes, expected 1 to %d", len(r.Key), MaxBoundSize)
	case len(r.End) > MaxBoundSize:
		return fmt.Errorf("span end has %d bytes, expected at most %d", len(r.End), MaxBoundSize)
	case len(r.End) > 0 && string(r.Key) >= string(r.End):
		return fmt.Errorf("span start %q is not below end %q", r.Key, r.End)
	case r.Condition != ConditionNone:
		return errors.New("a request for a span takes no condition")
	case r.Limit < 0:
		return fmt.Errorf("scan limit is %d, expected 0 or more", r.Limit)
	}
	return nil
}

func (r *Request) validateMethod() error {
	switch {
	case len(r.Method) > maxMethodNameSize:
		return fmt.Errorf("method name has %d bytes, expected at most %d", len(r.Method), maxMethodNameSize)
	case len(r.Key) > MaxBoundSize:
		return fmt.Errorf("key has %d bytes, expected at most %d", len(r.Key), MaxKeySize)
	case len(r.Value) > MaxMethodSize:
		return fmt.Errorf("request of method %q has %d bytes, expected at most %d", r.Method, len(r.Value), MaxMethodSize)
	}
	return nil
}

// ValidateBatchCount returns an error if a batch may not have count keys.
func ValidateBatchCount(count int) error {
	if count > MaxBatchCount {
		return fmt.Errorf("batch has more than %d keys", MaxBatchCount)
	}
	return nil
}

// ValidateBatch checks a batch of gets or of writes. The writes run concurrently, so two of one key would have no defined result,
// unless both are newest-wins puts with one version size.
func ValidateBatch(requests []Request) error {
	if err := ValidateBatchCount(len(requests)); err != nil {
		return err
	}
	size, indexByKey := 0, map[string]int{}
	for i := range requests {
		request := &requests[i]
		if err := request.Validate(); err != nil {
			return fmt.Errorf("batch index %d: %w", i, err)
		}
		if size += request.GetDataSize(); size > MaxBatchSize {
			return fmt.Errorf("batch has more than %d bytes", MaxBatchSize)
		}
		if !request.Kind.IsWrite() {
			continue
		}
		if earlier, isRepeated := indexByKey[string(request.Key)]; isRepeated && (!request.Condition.IsNewer() || request.Condition != requests[earlier].Condition) {
			return fmt.Errorf("batch indexes %d and %d write the same key", earlier, i)
		}
		indexByKey[string(request.Key)] = i
	}
	return nil
}

// GetDataSize returns what the request counts toward MaxBatchSize.
func (r *Request) GetDataSize() int { return len(r.Key) + len(r.Value) + len(r.Expected) }
