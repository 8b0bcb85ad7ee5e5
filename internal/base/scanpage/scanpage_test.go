package scanpage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/columnar"
)

// buildPage returns a page with entries before and after a block, and its entries in the order of a forward scan.
func buildPage(t testing.TB, isPacked bool, entryCount int) (page []byte, expected []string) {
	builder := NewBuilder(isPacked)
	var rows columnar.Rows
	for index := range 3 * entryCount {
		key, value := fmt.Appendf(nil, "k%06d", index), fmt.Appendf(nil, `{"wh":%d,"unit":"watt hours"}`, index*index)
		if expected = append(expected, string(key)+string(value)); !isPacked || index/entryCount != 1 {
			builder.AddEntry(key, value)
		} else if rows.AddEntry(key, value, false); len(rows.Entries) == entryCount {
			var block columnar.Block
			var summary columnar.Summary
			if !new(columnar.Encoder).EncodeRows(&block, &rows) || new(columnar.Decoder).Summarize(&summary, block) != nil {
				t.Fatal("the rows have no columnar form")
			}
			builder.AddBlock(block, &summary)
		}
	}
	return builder.FinishPage(), expected
}

func TestPageRoundTrip(t *testing.T) {
	previousSize := 1 << 30
	for _, isPacked := range []bool{false, true} {
		page, expected := buildPage(t, isPacked, 3000)
		var kept [][2][]byte
		isComplete, err := VisitEntries(page, false, func(key, value []byte) bool { kept = append(kept, [2][]byte{key, value}); return true })
		isEqual := slices.EqualFunc(kept, expected, func(entry [2][]byte, text string) bool { return string(entry[0])+string(entry[1]) == text })
		if !isComplete || err != nil || !isEqual || CountEntries(page) != len(expected) {
			t.Errorf("isPacked %v: read %d of %d entries, isEqual %v, error %v", isPacked, len(kept), len(expected), isEqual, err)
		}
		if size := len(strings.Join(expected, "")); GetDecodedSize(page) < size || len(page) > previousSize*3/4 {
			t.Errorf("isPacked %v: decoded size %d for %d bytes; page size %d after %d", isPacked, GetDecodedSize(page), size, len(page), previousSize)
		}
		previousSize = len(page)
		var borrowed []string
		runBackwards := func(taskCount int, runTask func(int)) {
			for index := taskCount - 1; index >= 0; index-- {
				runTask(index)
			}
		}
		_, err = VisitBorrowedEntries(page, false, runBackwards, func(key, value []byte) bool { borrowed = append(borrowed, string(key)+string(value)); return true })
		if err != nil || !slices.Equal(borrowed, expected) {
			t.Errorf("isPacked %v: the %d borrowed entries differ, with the error %v", isPacked, len(borrowed), err)
		}
	}
}

func FuzzVisitEntries(f *testing.F) {
	for _, isPacked := range []bool{false, true} {
		page, _ := buildPage(f, isPacked, 40)
		f.Add(page)
		f.Add(page[:len(page)-1])
	}
	f.Fuzz(func(t *testing.T, page []byte) {
		CountEntries(page)
		if isComplete, err := VisitEntries(page, len(page)%2 == 0, func(_, _ []byte) bool { return true }); !isComplete && !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("an incomplete page has the error %v, expected codec.ErrCorrupt", err)
		}
	})
}
