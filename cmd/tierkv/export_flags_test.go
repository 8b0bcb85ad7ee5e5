package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestReadSpans(t *testing.T) {
	spans, err := readSpans(strings.NewReader("\ufeff{\"prefix\": \"m/1\"}\r\n\r\n{\"start_hex\": \"6d32\"}\n{\"end\": \"b\"}"), keyspace.NewPrefixSpan("m"))
	if expected := []keyspace.Span{{Start: "m/1", End: "m/2"}, {Start: "m2", End: "n"}}; err != nil || !slices.Equal(spans, expected) {
		t.Errorf("the spans are %q with error %v, expected %q", spans, err, expected)
	}
	for input, expected := range map[string]string{
		"": "no span", "m/1": "line 1: expected", "{}": "line 1: expected", "\n" + `{"prefix": "a", "end": "b"}`: "line 2: expected", `{"prefx": "a"}`: "prefx",
		`{"start": "b", "end": "a"}`: "above end", `{"start": "a", "end": "a"}`: "not below", `{"end_hex": "x"}`: "end_hex", strings.Repeat(" ", 1<<17): "too long",
	} {
		if _, err := readSpans(strings.NewReader(input), keyspace.Span{}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("input %.40q gave %v, expected %q", input, err, expected)
		}
	}
}

func FuzzReadSpans(f *testing.F) {
	f.Add(`{"prefix": "m/1"}` + "\n" + `{"start": "a", "end_hex": "6d00"}`)
	f.Fuzz(func(t *testing.T, input string) {
		bounds := keyspace.NewPrefixSpan("m")
		spans, err := readSpans(strings.NewReader(input), bounds)
		if (err == nil) == (len(spans) == 0) || slices.ContainsFunc(spans, func(span keyspace.Span) bool { return span.IsEmpty() || !bounds.ContainsSpan(span) }) {
			t.Errorf("the spans are %q with error %v", spans, err)
		}
	})
}
