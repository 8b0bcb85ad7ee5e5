package keyspace

import "fmt"

// Key holds arbitrary bytes. It is a string so that spans are immutable and comparable.
type Key string

const (
	// SystemKey is the only key of the system range. It is not a valid user key.
	SystemKey Key = ""
	// MinKey is the smallest user key.
	MinKey Key = "\x00"
)

// Span is the half-open interval [Start, End). An empty End means no upper bound.
type Span struct {
	Start Key `cbor:"1,keyasint,omitempty"`
	End   Key `cbor:"2,keyasint,omitempty"`
}

// The spans of the system range and of all user keys.
var (
	SystemSpan = Span{Start: SystemKey, End: MinKey}
	UserSpan   = Span{Start: MinKey}
)

// NewPrefixSpan returns the span of the keys that start with prefix.
func NewPrefixSpan(prefix Key) Span {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return Span{Start: prefix, End: prefix[:i] + Key([]byte{prefix[i] + 1})}
		}
	}
	return Span{Start: prefix}
}

// Contains reports whether key is in the span.
func (s Span) Contains(key []byte) bool {
	return string(key) >= string(s.Start) && (s.End == "" || string(key) < string(s.End))
}

// ContainsKey is Contains for a Key.
func (s Span) ContainsKey(key Key) bool { return key >= s.Start && (s.End == "" || key < s.End) }

// ContainsSpan reports whether every key of other is in the span.
func (s Span) ContainsSpan(other Span) bool { return s.Intersect(other) == other }

// IsEmpty reports whether the span holds no key.
func (s Span) IsEmpty() bool { return s.End != "" && s.Start >= s.End }

// Intersect returns the keys that are in both spans. The result may be empty.
func (s Span) Intersect(other Span) Span {
	result := Span{Start: max(s.Start, other.Start), End: s.End}
	if s.End == "" || other.End != "" && other.End < s.End {
		result.End = other.End
	}
	return result
}

// Enclose returns the smallest span that contains both spans.
func (s Span) Enclose(other Span) Span {
	result := Span{Start: min(s.Start, other.Start)}
	if s.End != "" && other.End != "" {
		result.End = max(s.End, other.End)
	}
	return result
}

// ListComplement returns, in order, the spans of the keys below and above a span that is not empty.
func (s Span) ListComplement() (spans []Span) {
	if s.Start != "" {
		spans = append(spans, Span{End: s.Start})
	}
	if s.End != "" {
		spans = append(spans, Span{Start: s.End})
	}
	return spans
}

// Overlaps reports whether a key is in both spans.
func (s Span) Overlaps(other Span) bool { return !s.Intersect(other).IsEmpty() }

// String quotes both bounds, so that the result is safe in a log line or terminal.
func (s Span) String() string {
	if s.End == "" {
		return fmt.Sprintf("[%q, max)", s.Start)
	}
	return fmt.Sprintf("[%q, %q)", s.Start, s.End)
}
