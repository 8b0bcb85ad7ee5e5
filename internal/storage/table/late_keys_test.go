package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestLateKeysDoNotMatchTheirNeighbours(t *testing.T) {
	const historyLength = 1440
	getCommonKey := func(meter, reading int) string {
		return fmt.Sprintf("m/0042/%08d/h/2027%04d/%02d%02d00", meter, reading/720, reading%720/30, reading%30*2)
	}
	getJitteredKey := func(meter, reading int) string {
		return fmt.Sprintf("m/0042/%08d/h/%d", meter, 1_800_000_000+120*reading+(meter*7+reading*reading/3)%4)
	}
	for name, getKey := range map[string]func(int, int) string{"common": getCommonKey, "offset": getReadingKey, "jittered": getJitteredKey} {
		for _, shape := range []struct {
			meterCount, firstReading, readingCount int
			lateShare                              float64
		}{
			{100, historyLength, 720, 0.01}, {100, historyLength, 0, 0.01}, {2000, historyLength, 0, 0.01}, {3000, historyLength, 15, 0.0005},
			{3000, historyLength, 1, 0.0005}, {60, historyLength, 0, 0.15}, {60, historyLength, 720, 0.3}, {100, historyLength - 300, 300, 0.03},
		} {
			random, entries := rand.New(rand.NewPCG(1, 1)), map[string]testEntry{}
			for meter := range shape.meterCount {
				for reading := range shape.firstReading + shape.readingCount {
					if reading >= shape.firstReading || random.Float64() < shape.lateShare {
						key := getKey(meter, reading)
						entries[key] = testEntry{key: key, value: "1"}
					}
				}
			}
			const probeCount = 2000
			table, matchCount := buildTable(t, entries, ColdOptions), 0
			for range probeCount {
				meter := random.IntN(shape.meterCount)
				key := getKey(meter, random.IntN(shape.firstReading))
				if _, isPresent := entries[key]; !isPresent && table.mayContain(key) {
					matchCount++
				}
			}
			if matchCount > probeCount/30 {
				t.Errorf("%s %+v: %d of %d keys of older tables match", name, shape, matchCount, probeCount)
			}
			for key := range entries {
				prefixSpan := keyspace.NewPrefixSpan(keyspace.Key(defaultDelimiter.trimLastPart([]byte(key))))
				if !table.mayContain(key) || key[len(key)-3] == '2' && table.metadata.NewCursor(prefixSpan, Forward).PeekBlock(0) == nil {
					t.Fatalf("%s %+v: the key %q or its prefix is excluded", name, shape, key)
				}
			}
		}
	}
}
