package importsort

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

func sortRows(t *testing.T, memoryLimit int, rows [][2]string) (importapi.Input, error) {
	directory := t.TempDir()
	sorter, err := NewSorter(directory)
	if names, _ := os.ReadDir(directory); err != nil || len(names) > 0 {
		t.Fatalf("the error is %v, and the directory has %v", err, names)
	}
	t.Cleanup(func() { _ = sorter.Close() })
	writer := sorter.NewWriter(memoryLimit)
	for _, row := range rows {
		if err := writer.AddRow([]byte(row[0]), []byte(row[1])); err != nil {
			return importapi.Input{}, err
		}
	}
	if err := writer.Flush(); err != nil {
		return importapi.Input{}, err
	}
	return sorter.Finish(context.Background().Err)
}

func drawRows(random *rand.Rand) (rows [][2]string, keys []string) {
	for range 5000 {
		key := fmt.Sprintf("m/%d/%020d", random.IntN(3), random.IntN(3000))[:3+random.IntN(22)] + string(make([]byte, random.IntN(2)))
		rows, keys = append(rows, [2]string{key, fmt.Sprintf("%200s", key)}), append(keys, key)
	}
	slices.Sort(keys)
	return rows, slices.Compact(keys)
}

func TestRowsAreSortedAndEqualOnesCountOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	// The first limit gives more runs than one merge takes.
	for _, memoryLimit := range []int{2 << 10, 64 << 10, 8 << 20} {
		rows, expected := drawRows(random)
		input, err := sortRows(t, memoryLimit, rows)
		if err != nil {
			t.Fatal(err)
		}
		var actual []string
		reader := importapi.NewRowReader(len(input.Blocks), input.ReadBlock)
		for reader.Next() {
			key, value, _ := reader.GetEntry()
			if actual = append(actual, string(key)); string(value) != fmt.Sprintf("%200s", key) {
				t.Fatalf("key %q has the value %q", key, value)
			}
		}
		if reader.GetError() != nil || !slices.Equal(actual, expected) || input.CountRows() != int64(len(expected)) {
			t.Errorf("limit %d gives %d keys and the error %v, expected %d keys", memoryLimit, len(actual), reader.GetError(), len(expected))
		}
		if again, _ := sortRows(t, memoryLimit, rows); again.ID != input.ID {
			t.Error("the same rows get another ID")
		}
		if other, _ := sortRows(t, memoryLimit, append(rows, [2]string{"z", ""})); other.ID == input.ID {
			t.Error("other rows get the same ID")
		}
		_, err = sortRows(t, memoryLimit, append(rows, [2]string{rows[0][0], "other"}))
		if duplicate, _ := errors.AsType[*DuplicateError](err); duplicate == nil || duplicate.Key != rows[0][0] {
			t.Errorf("a second value of key %q gives the error %v", rows[0][0], err)
		}
	}
}

func TestInputIDDependsOnlyOnRows(t *testing.T) {
	var rows [][2]string
	for index := 2000; index > 0; index-- {
		rows = append(rows, [2]string{fmt.Sprintf("m/%04d", index), fmt.Sprint(index)})
	}
	getID := func(memoryLimit int, rows [][2]string) uint64 {
		input, err := sortRows(t, memoryLimit, rows)
		if err != nil {
			t.Fatal(err)
		}
		return input.ID
	}
	expected := getID(8<<20, rows)
	if actual := getID(16<<10, append(rows, rows[len(rows)-1])); actual != expected {
		t.Errorf("with other blocks the ID is %d, expected %d", actual, expected)
	}
	if rows[0][1], rows[1][1] = rows[1][1], rows[0][1]; getID(8<<20, rows) == expected {
		t.Error("rows with exchanged values have the same ID")
	}
}

func TestDuplicateRuleKeepsTheFirstOrLastRowOfAllSources(t *testing.T) {
	for _, rule := range []DuplicateRule{KeepFirst, KeepLast} {
		sorter, err := NewSorter(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer sorter.Close()
		sorter.Duplicates = rule
		random, values := rand.New(rand.NewPCG(3, 4)), map[string][]string{}
		// The sources finish in reverse order, with more runs than one merge takes.
		for sourceIndex := 2; sourceIndex >= 0; sourceIndex-- {
			writer := sorter.NewWriter(2 << 10)
			writer.SourceIndex = sourceIndex
			for rowIndex := range 2000 {
				key, value := fmt.Sprint("m/", random.IntN(1500)), fmt.Sprintf("%d/%04d", sourceIndex, rowIndex)
				values[key] = append(values[key], value)
				err = errors.Join(err, writer.AddRow([]byte(key), []byte(value)))
			}
			err = errors.Join(err, writer.Flush())
		}
		input, finishErr := sorter.Finish(t.Context().Err)
		if err != nil || finishErr != nil || input.CountRows() != int64(len(values)) {
			t.Fatalf("%d rows remain of %d keys, with the errors %v and %v", input.CountRows(), len(values), err, finishErr)
		}
		for reader := importapi.NewRowReader(len(input.Blocks), input.ReadBlock); reader.Next(); {
			key, value, _ := reader.GetEntry()
			expected := slices.Min(values[string(key)])
			if rule == KeepLast {
				expected = slices.Max(values[string(key)])
			}
			if string(value) != expected {
				t.Fatalf("rule %d gives key %q the value %q, expected %q", rule, key, value, expected)
			}
		}
	}
}
