package keyspace

import (
	"strings"
	"testing"
)

func TestInlineSpanAgreesWithSpan(t *testing.T) {
	keys := []string{"", "a", "a\x00", "b", strings.Repeat("b", 27), strings.Repeat("b", 28), strings.Repeat("c", 54), strings.Repeat("c", 300), "d"}
	for _, start := range keys {
		for _, end := range keys {
			span := Span{Start: Key(start), End: Key(end)}
			inline := NewInlineSpan(span)
			for _, key := range keys {
				if actual, expected := inline.Contains([]byte(key)), span.Contains([]byte(key)); actual != expected {
					t.Errorf("span [%q, %q) contains %q: %t, expected %t", start, end, key, actual, expected)
				}
			}
		}
	}
}
