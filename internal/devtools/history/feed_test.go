package history

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
)

func TestFeedCheckRejectsMissingRepeatedAndReorderedChanges(t *testing.T) {
	// The writes are sequential.
	h := History{}
	for index, value := range []ValueID{1, 2, ValueAbsent, ValueAbsent, 3} {
		h["k"] = append(h["k"], &Operation{IsWrite: true, Value: value, Start: Instant{Order: int64(2*index + 1)}, End: Instant{Order: int64(2*index + 2)}})
	}
	lenient := Imprecision{SkipsAbsentKey: func(*Operation) bool { return true }}
	withOmissions := Imprecision{IsOmitted: func(value ValueID) bool { return value == 9 }, OmittedDeleteCounts: map[string]int{"k": 1}}
	for _, test := range []struct {
		values      []ValueID
		imprecision Imprecision
		isLegal     bool
	}{
		{[]ValueID{1, 2, 0, 0, 3}, Imprecision{}, true},
		{[]ValueID{1, 2, 0, 3}, Imprecision{}, false},
		{[]ValueID{1, 2, 0, 3}, lenient, true},
		{[]ValueID{1, 2, 3}, lenient, false},
		{[]ValueID{2, 0, 0, 3}, Imprecision{}, false},
		{[]ValueID{2, 1, 0, 0, 3}, Imprecision{}, false},
		{[]ValueID{1, 0, 2, 0, 3}, Imprecision{}, false},
		{[]ValueID{1, 2, 2, 0, 0, 3}, Imprecision{}, false},
		{[]ValueID{1, 2, 0, 0, 0, 3}, Imprecision{}, false},
		{[]ValueID{1, 2, 0, 9, 0, 0, 3}, withOmissions, true},
		{[]ValueID{1, 2, 0, 9, 0, 0, 0, 3}, withOmissions, false},
	} {
		feed := NewFeed([]string{"k"})
		for index, value := range test.values {
			change := feedmeta.Change{Kind: feedmeta.KindPut, Sequence: feedmeta.Sequence(index + 1), Key: []byte("k")}
			if value == ValueAbsent {
				change.Kind = feedmeta.KindDelete
			}
			if err := feed.AddChange(change, func(string, []byte) ValueID { return value }); err != nil {
				t.Fatal(err)
			}
		}
		if err := feed.CheckHistory(h, Instant{}, Instant{Order: 100}, test.imprecision); (err == nil) != test.isLegal {
			t.Errorf("the changes %v gave error %v, expected legality %t", test.values, err, test.isLegal)
		}
	}
}
