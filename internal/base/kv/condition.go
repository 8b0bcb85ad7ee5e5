package kv

import (
	"bytes"
	"fmt"
)

// Condition restricts a put or delete. If it does not hold, the status is StatusConditionFailed. It fits in six bits.
type Condition uint8

// ConditionEquals compares the current value with Request.Expected. NewNewerCondition returns the other conditions.
const (
	ConditionNone Condition = iota
	ConditionAbsent
	ConditionPresent
	ConditionEquals
)

const (
	// MaxVersionSize bounds the prefix of a value that a newest-wins write compares.
	MaxVersionSize = 32
	// firstNewerCondition has a version size of 1, and each following condition one more.
	firstNewerCondition Condition = 32
)

// NewNewerCondition returns the condition of a newest-wins put: the key is absent, or the first versionSize bytes of
// the new value sort after those of the current one.
func NewNewerCondition(versionSize int) (Condition, error) {
	if versionSize < 1 || versionSize > MaxVersionSize {
		return 0, fmt.Errorf("version size is %d bytes, expected 1 to %d", versionSize, MaxVersionSize)
	}
	return firstNewerCondition + Condition(versionSize-1), nil
}

// IsNewer reports whether the condition comes from NewNewerCondition.
func (c Condition) IsNewer() bool {
	return c >= firstNewerCondition && c < firstNewerCondition+MaxVersionSize
}

// GetVersionSize requires IsNewer.
func (c Condition) GetVersionSize() int { return int(c-firstNewerCondition) + 1 }

// ComparesValue reports whether the outcome depends on the bytes of the current value.
func (c Condition) ComparesValue() bool { return c == ConditionEquals || c.IsNewer() }

// Mutation is a put or delete, alone or as part of an atomic write.
type Mutation struct {
	IsDelete  bool
	Condition Condition
	// IsCorrecting lets a newest-wins put of an atomic write also replace another value of its own version.
	// Only the leader reads it, and the log omits it. A node of release 0.5 refuses it as invalid.
	IsCorrecting         bool
	Key, Value, Expected []byte
}

// GetMutation returns the change that a put or delete requests.
func (r *Request) GetMutation() Mutation {
	return Mutation{IsDelete: r.Kind == KindDelete, Condition: r.Condition, Key: r.Key, Value: r.Value, Expected: r.Expected}
}

// NewRequest is the inverse of Request.GetMutation.
func (m *Mutation) NewRequest() Request {
	if m.IsDelete {
		return Request{Kind: KindDelete, Key: m.Key, Condition: m.Condition, Expected: m.Expected}
	}
	return Request{Kind: KindPut, Key: m.Key, Value: m.Value, Condition: m.Condition, Expected: m.Expected}
}

// IsConditionMet evaluates the condition of a valid mutation against the state of its key.
func (m *Mutation) IsConditionMet(current []byte, isPresent bool) bool {
	switch m.Condition {
	case ConditionNone:
		return true
	case ConditionAbsent:
		return !isPresent
	case ConditionPresent:
		return isPresent
	case ConditionEquals:
		return isPresent && bytes.Equal(current, m.Expected)
	default:
		size := m.Condition.GetVersionSize()
		order := bytes.Compare(m.Value[:size], current[:min(size, len(current))])
		isCorrection := m.IsCorrecting && order == 0 && !bytes.Equal(m.Value, current)
		return !isPresent || order > 0 || isCorrection
	}
}

// Validate returns an error that names the first field that is out of range.
func (m *Mutation) Validate() error {
	switch {
	case len(m.Value) > MaxValueSize:
		return fmt.Errorf("value has %d bytes, expected at most %d", len(m.Value), MaxValueSize)
	case len(m.Expected) > MaxValueSize:
		return fmt.Errorf("expected value has %d bytes, the limit is %d", len(m.Expected), MaxValueSize)
	case m.IsCorrecting && !m.Condition.IsNewer():
		return fmt.Errorf("a correcting put has the condition %d, expected newest-wins", m.Condition)
	case m.Condition <= ConditionEquals:
	case !m.Condition.IsNewer():
		return fmt.Errorf("unknown condition %d", m.Condition)
	case m.IsDelete:
		return fmt.Errorf("the delete of key %.200q has no value, so it cannot require a newer version", m.Key)
	case len(m.Value) < m.Condition.GetVersionSize():
		return fmt.Errorf("value has %d bytes, fewer than its version size of %d", len(m.Value), m.Condition.GetVersionSize())
	}
	return ValidateKey(m.Key)
}
