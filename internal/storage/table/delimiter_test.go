package table

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func createKeyEntries(count int, createKey func(index int) string) map[string]testEntry {
	entries := map[string]testEntry{}
	for index := range count {
		key := createKey(index)
		entries[key] = testEntry{key: key, value: "v"}
	}
	return entries
}

func TestPrefixScansSkipTablesWithAnyDelimiter(t *testing.T) {
	const meterCount = 400
	for _, rule := range delimiterRules {
		for _, options := range []WriterOptions{HotOptions, ColdOptions} {
			// The name and the time have bytes of other rules.
			getPrefix := func(meter int) string { return fmt.Sprintf("smart-meter%c%06d%[1]c", rule.delimiter, meter) }
			entries := createKeyEntries(20*meterCount, func(index int) string {
				return fmt.Sprintf("%s2027-01-06T%02d", getPrefix(index/20*2), index%20)
			})
			table, readCount := buildTable(t, entries, options), 0
			for meter := range 2 * meterCount {
				span := keyspace.NewPrefixSpan(keyspace.Key(getPrefix(meter)))
				isRead := table.metadata.NewCursor(span, Forward).PeekBlock(0) != nil
				if meter%2 == 0 && !isRead {
					t.Fatalf("the scan of %s reads no block", span)
				} else if meter%2 == 1 && isRead {
					readCount++
				}
			}
			if readCount > meterCount/20 {
				t.Errorf("with the delimiter %q, the scans of %d of %d absent meters read a block", rule.delimiter, readCount, meterCount)
			}
		}
	}
}

func TestDelimiterFollowsTheKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	createRandomText := func(index int, separator string) string {
		return strings.ReplaceAll(fmt.Sprintf("%08x %04x %04x %04x %d", random.Uint32(), uint16(random.Uint32()), uint16(random.Uint32()), uint16(random.Uint32()), index), " ", separator)
	}
	createRedisKey := func(index int) string { return fmt.Sprintf("m:%04d:%d", index/10, index) }
	for _, test := range []struct {
		name           string
		createKey      func(index int) string
		allowsVersion4 bool
		expected       delimiter
	}{
		{"colons", createRedisKey, true, ':'},
		{"before finalization", createRedisKey, false, '/'},
		{"colons in times", func(index int) string { return fmt.Sprintf("m/%04d/12:%02d", index/10, index%10) }, true, '/'},
		{"UUIDs", func(index int) string { return createRandomText(index, "-") }, true, '/'},
		{"addresses", func(index int) string { return createRandomText(index, ":") }, true, '/'},
		{"a first key of another kind", func(index int) string { return []string{"a/b", createRedisKey(index)}[min(index, 1)] }, true, ':'},
		{"a part with slashes", func(index int) string {
			return []string{fmt.Sprint("z/", index), createRedisKey(index)}[min(index%5, 1)]
		}, true, '/'},
	} {
		var output bytes.Buffer
		writer, entries := NewWriter(&output, ColdOptions), createKeyEntries(500, test.createKey)
		writer.SetAllowsVersion4(test.allowsVersion4)
		expectedEntries := selectEntries(entries, keyspace.Span{}, Forward)
		for _, entry := range expectedEntries {
			writer.Add([]byte(entry.key), []byte(entry.value), false)
		}
		table := finishTestTable(t, writer, &output)
		root := table.info.GetRoot().Slice(table.data, 0)
		var page indexPage
		if err := page.parsePage(&table.info, root); err != nil || page.filter.delimiter != test.expected {
			t.Errorf("%s: the delimiter is %q, expected %q; error: %v", test.name, page.filter.delimiter, test.expected, err)
		}
		if isVersion4 := root[0] == formatVersion; isVersion4 != (test.expected != defaultDelimiter) {
			t.Errorf("%s: the page has version %d", test.name, root[0])
		}
		for key := range entries {
			if !table.mayContain(key) {
				t.Fatalf("%s: the filter excludes key %q", test.name, key)
			}
		}
	}
}

// One probe visits tables with the same head depth and different delimiters, as a get does.
func TestProbeServesTablesWithDifferentDelimiters(t *testing.T) {
	const key = "m:0005:state/0007/x"
	slashes := createKeyEntries(100, func(index int) string { return fmt.Sprintf("m:0005:state/%04d/x", index) })
	colons := createKeyEntries(100, func(index int) string { return fmt.Sprintf("m:%04d:state", index) })
	colons[key] = testEntry{key: key}
	probe := NewProbe([]byte(key))
	for index, entries := range []map[string]testEntry{slashes, colons, slashes} {
		table := buildTable(t, entries, HotOptions)
		root := table.info.GetRoot().Slice(table.data, 0)
		offset, query := LocateFilter(&table.info, root).SelectLine(&probe)
		if expected := []delimiter{'/', ':'}[index%2]; probe.delimiter != expected || probe.headDepth != 2 {
			t.Fatalf("table %d has the delimiter %q and head depth %d, expected %q and 2", index, probe.delimiter, probe.headDepth, expected)
		}
		if _, isFound, err := table.metadata.FindBlock(&probe); !isFound || !query.MayMatch(root[offset:]) {
			t.Errorf("table %d excludes key %q; error: %v", index, key, err)
		}
	}
}
