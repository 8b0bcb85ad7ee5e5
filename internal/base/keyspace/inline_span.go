package keyspace

// InlineSpan is a Span that holds short bounds in its own memory, so that testing a key follows no pointer.
type InlineSpan struct {
	// long is set if the bounds do not fit in bounds.
	long                   *Span
	startLength, endLength uint8
	bounds                 [54]byte
}

// NewInlineSpan returns the InlineSpan of span.
func NewInlineSpan(span Span) InlineSpan {
	var inline InlineSpan
	if len(span.Start)+len(span.End) > len(inline.bounds) {
		return InlineSpan{long: new(span)}
	}
	inline.startLength = uint8(copy(inline.bounds[:], span.Start))
	inline.endLength = uint8(copy(inline.bounds[inline.startLength:], span.End))
	return inline
}

// Contains reports whether key is in the span.
func (s *InlineSpan) Contains(key []byte) bool {
	if s.long != nil {
		return s.long.Contains(key)
	}
	start, end := s.bounds[:s.startLength], s.bounds[s.startLength:s.startLength+s.endLength]
	return string(key) >= string(start) && (len(end) == 0 || string(key) < string(end))
}
