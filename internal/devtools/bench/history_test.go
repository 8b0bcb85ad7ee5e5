package bench

import (
	"context"
	"testing"
)

func TestHistoryCheckFindsEveryWrongScan(t *testing.T) {
	data := &historyData{meterCount: 6, regionCount: 6, readingCount: 3, rowHashes: make([]uint32, 18)}
	for row := range data.rowHashes {
		data.rowHashes[row] = hashRow(data.appendKey(nil, row), []byte{byte(row)})
	}
	for name, test := range map[string]struct {
		rows, values []int
		isCorrect    bool
	}{
		"correct":     {[]int{3, 4, 5}, []int{3, 4, 5}, true},
		"truncated":   {[]int{3, 4}, []int{3, 4}, false},
		"extended":    {[]int{3, 4, 5, 6}, []int{3, 4, 5, 6}, false},
		"reordered":   {[]int{3, 5, 4}, []int{3, 5, 4}, false},
		"wrong value": {[]int{3, 4, 5}, []int{3, 9, 5}, false},
	} {
		scan := func(_ context.Context, _, _ []byte, visit func(key, value []byte)) error {
			for index, row := range test.rows {
				visit(data.appendKey(nil, row), []byte{byte(test.values[index])})
			}
			return nil
		}
		var wrongAnswers failureLog
		err := data.checkScan(t.Context(), scan, data.getMeterRows(1), &wrongAnswers)
		if count, _ := wrongAnswers.getFailures(); err != nil || (count == 0) != test.isCorrect {
			t.Errorf("%s: %d wrong answers and the error %v, with isCorrect %v", name, count, err, test.isCorrect)
		}
	}
}
