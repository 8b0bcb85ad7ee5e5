package tiering_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

func TestRangeDeletionsArePrunedInRangeWithManyRuns(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		const runCount, deletionCount = 20, 100
		// Each tenant's window is a fifth of its rule, and its runs span five windows.
		for tenant := range runCount / 5 {
			f.SetRetention(keyspace.Key(fmt.Sprintf("t%d/", tenant)), 100*time.Hour<<(3*tenant))
		}
		for index := range runCount {
			rows := map[string]string{}
			for tenant := range runCount / 5 {
				for meter := range deletionCount {
					if tenant >= index/5 {
						rows[fmt.Sprintf("t%d/%03d/%02d", tenant, meter, index)] = "1"
					}
				}
			}
			options := importapi.Options{WriteTime: f.Now().Add(-time.Duration(index%5+1) * 19 * time.Hour << (3 * (index / 5)))}
			f.RequireNoError(f.getClient().RunImport(options, importapi.NewMemoryInput(uint64(index+1), rows, 100)))
			f.ExpectImported(rows)
		}
		f.Sleep(time.Minute)
		if count := len(f.GetManifest().Runs); count <= 16 {
			t.Fatalf("the range has %d runs, expected over 16", count)
		}
		for meter := range deletionCount {
			f.DeleteRange(keyspace.NewPrefixSpan(keyspace.Key(fmt.Sprintf("t3/%03d/00", meter))))
		}
		f.Sleep(2 * time.Minute)
		if count := f.GetManifest().Deletions.CountSpans(); count >= 64 {
			t.Errorf("the manifest keeps %d range deletions", count)
		}
		f.RequireContents()
	})
}
