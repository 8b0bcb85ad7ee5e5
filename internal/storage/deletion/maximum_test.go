package deletion_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

func TestRaiseKeepsMaximumOfEachKey(t *testing.T) {
	const keyCount = 100
	random := rand.New(rand.NewPCG(1, 1))
	drawSpan := func() (start, end int, _ keyspace.Span) {
		start = random.IntN(keyCount)
		end = start + 1 + random.IntN(min(keyCount-start, 10))
		return start, end, keyspace.Span{Start: keyspace.Key(rune(start + 1)), End: keyspace.Key(rune(end + 1))}
	}
	var raised deletion.Map
	expected := make([]deletion.Number, keyCount)
	for step := range 2000 {
		start, end, span := drawSpan()
		number := deletion.Number(random.IntN(5 + step/10))
		raised = raised.RaiseSpan(span, number)
		for index := start; index < end; index++ {
			expected[index] = max(expected[index], number)
		}
		data, _ := raised.MarshalBinary()
		if err := raised.UnmarshalBinary(data); err != nil {
			t.Fatal(err)
		}
		start, end, span = drawSpan()
		if actual := raised.FindMax(span); actual != slices.Max(expected[start:end]) {
			t.Fatalf("step %d: FindMax(%s) is %d, expected the maximum of %v", step, span, actual, expected[start:end])
		}
		below := raised.ListSpansBelow(span, number+1)
		for index := start; index < end; index++ {
			isListed := slices.ContainsFunc(below, func(part keyspace.Span) bool { return part.ContainsKey(keyspace.Key(rune(index + 1))) })
			if isListed != (expected[index] <= number) {
				t.Fatalf("step %d: the spans below %d are %v, but key %d has number %d", step, number+1, below, index+1, expected[index])
			}
		}
	}
}
