package kv

import "fmt"

// MaxMethodSize bounds the encoded request and the encoded response of a method.
const MaxMethodSize = 64 << 20

const (
	// maxBoundSize admits the successor of the longest key, at which a scan may resume.
	maxBoundSize      = MaxKeySize + 1
	maxMethodNameSize = 256
)

// Validate returns an error that names the first field that is out of range.
func (r *Request) Validate() error {
	switch r.Kind {
	case KindGet:
		return ValidateKey(r.Key)
	case KindPut, KindDelete:
		return r.validateWrite()
	case KindScan:
		return r.validateScan()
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

func (r *Request) validateWrite() error {
	switch {
	case len(r.Value) > MaxValueSize:
		return fmt.Errorf("value has %d bytes, expected at most %d", len(r.Value), MaxValueSize)
	case len(r.Expected) > MaxValueSize:
		return fmt.Errorf("expected value has %d bytes, the limit is %d", len(r.Expected), MaxValueSize)
	case r.Condition > ConditionEquals:
		return fmt.Errorf("unknown condition %d", r.Condition)
	}
	return ValidateKey(r.Key)
}

func (r *Request) validateScan() error {
	switch {
	case len(r.Key) == 0 || len(r.Key) > maxBoundSize:
		return fmt.Errorf("scan start has %d bytes, expected 1 to %d", len(r.Key), maxBoundSize)
	case len(r.End) > maxBoundSize:
		return fmt.Errorf("scan end has %d bytes, expected at most %d", len(r.End), maxBoundSize)
	case len(r.End) > 0 && string(r.Key) >= string(r.End):
		return fmt.Errorf("scan start %q is not below end %q", r.Key, r.End)
	case r.Limit < 0:
		return fmt.Errorf("scan limit is %d, expected 0 or more", r.Limit)
	}
	return nil
}

func (r *Request) validateMethod() error {
	switch {
	case len(r.Method) > maxMethodNameSize:
		return fmt.Errorf("method name has %d bytes, expected at most %d", len(r.Method), maxMethodNameSize)
	case len(r.Key) > maxBoundSize:
		return fmt.Errorf("key has %d bytes, expected at most %d", len(r.Key), MaxKeySize)
	case len(r.Value) > MaxMethodSize:
		return fmt.Errorf("request of method %q has %d bytes, expected at most %d", r.Method, len(r.Value), MaxMethodSize)
	}
	return nil
}
