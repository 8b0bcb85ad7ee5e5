package hotlist

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

func TestCountNewerTakesAnUnknownIndexAsNew(t *testing.T) {
	list := []engine.Reference{{Generation: 3, LastIndex: 50}, {Generation: 3, LastIndex: 40}, {Generation: 2}, {Generation: 1, LastIndex: 45}}
	for _, testCase := range []struct {
		index         keyspace.LogIndex
		generation    keyspace.Generation
		expectedCount int
	}{{50, 3, 0}, {40, 3, 1}, {39, 3, 2}, {50, 2, 3}, {44, 1, 4}} {
		if count := CountNewer(list, testCase.index, testCase.generation); count != testCase.expectedCount {
			t.Errorf("%+v: %d references are newer", testCase, count)
		}
	}
}
