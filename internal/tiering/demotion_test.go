package tiering_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

const ageUnit = 10 * time.Second

const demotionRetention = 60 * ageUnit

// importPeriod imports the keys whose index has the given remainder of 3, and the first key, and returns the former.
func (f *importFixture) importPeriod(remainder int, age time.Duration) []string {
	rows := map[string]string{f.keys[0]: f.rows[f.keys[remainder]]}
	for index := 3 + remainder; index < len(f.keys); index += 3 {
		rows[f.keys[index]] = f.rows[f.keys[index]]
	}
	options := importapi.Options{WriteTime: f.Now().Add(-age)}
	f.RequireNoError(f.getClient().RunImport(options, importapi.NewMemoryInput(uint64(remainder+1), rows, 100)))
	f.ExpectImported(rows)
	return slices.Sorted(maps.Keys(rows))[1:]
}

func TestChronologicalImportsExpireInTime(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.SetRetention("", demotionRetention)
		var periods [][]string
		for index, age := range []time.Duration{58 * ageUnit, 44 * ageUnit, 30 * ageUnit} {
			periods = append(periods, f.importPeriod(index, age))
		}
		for index, keys := range periods {
			f.RequireContents()
			f.Sleep(14 * ageUnit)
			// The key that all periods have keeps its first value until the last one expires.
			if f.ExpectAbsent(keys...); index == len(periods)-1 {
				f.ExpectAbsent(f.keys[0])
			}
		}
		f.RequireContents()
		if count := f.SumMetric("tierkv_tiering_edits_total", "compaction", "committed"); count > 12 {
			t.Errorf("%v compactions ran for two demotions", count)
		}
	})
}

func TestLiveWritesAboveLaterImportExpireInTime(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		f.SetRetention("", demotionRetention)
		f.PutValue("live", f.keys[1], f.keys[6], f.keys[1998], f.keys[1999])
		f.TierAll()
		f.Sleep(13 * ageUnit)
		// These lie between the two keys that the first writes share with the import.
		f.PutValue("later", f.keys[7], f.keys[1000])
		f.TierAll()
		f.Sleep(37 * ageUnit)
		f.importPeriod(0, 0)
		f.Sleep(28 * ageUnit)
		f.ExpectAbsent(f.keys[1], f.keys[1999], f.keys[7], f.keys[1000])
		f.RequireContents()
		f.RequireIntact()
		f.EvictAll()
		f.RequireContents()
	})
}

func TestImportDuringDemotionReplacesNoValue(t *testing.T) {
	runImportTest(t, func(f *importFixture) {
		expired := f.importPeriod(0, 2*demotionRetention)
		f.importPeriod(1, 0)
		f.Bucket.SetFaults(objstore.Faults{LatencyP50: 3 * time.Second})
		putCount := f.Bucket.GetStats().Put
		f.SetRetention("", demotionRetention)
		f.WaitUntil("the demotion stores its output", func() bool { return f.Bucket.GetStats().Put > putCount })
		f.Bucket.SetFaults(objstore.Faults{})
		f.options.WriteTime, f.rows = f.Now(), map[string]string{expired[0]: "hidden"}
		f.RequireNoError(f.runImport())
		f.WaitUntil("the other keys have expired", func() bool { return f.GetKey(expired[1]).Status == kv.StatusNotFound })
		f.ExpectAbsent(expired[1:]...)
		f.RequireContents()
		if f.SumMetric("tierkv_tiering_edits_total", "compaction", "refused") == 0 {
			t.Error("the demotion in progress was not refused")
		}
	})
}
