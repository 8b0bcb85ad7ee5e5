package export_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/export"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/tiering/bulkread"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

func newStore(c *nodetest.Cluster, bucket objstore.Store) snapshotstore.Store {
	return snapshotstore.Store{Objects: objstore.NewClient(bucket, c.Process, nil, objstore.ClientOptions{}), Scheduler: c.Process}
}

// openSources returns the direct source of the snapshot "bill", and the one through the nodes.
func openSources(c *nodetest.Cluster) []export.Source {
	direct, directErr := bulkread.Open(newStore(c, c.Bucket), "bill", "")
	nodes, nodesErr := export.OpenNodeSource(c.NewSnapshotClient, "bill")
	c.RequireNoError(errors.Join(directErr, nodesErr))
	return []export.Source{direct, nodes}
}

func newOptions(c *nodetest.Cluster) export.Options {
	return export.Options{
		Destination: backup.NewBucketLocation(c.Process, objstore.NewMemory(c.Process), "bills/2027"),
		Encoding:    rowformat.Options{Format: rowformat.JSONLines, IsHex: true}, FileSize: 64 << 20, PartCount: 1, Concurrency: 3,
	}
}

func runExport(c *nodetest.Cluster, source export.Source, options export.Options) export.Report {
	report, err := export.NewExporter(c.Process, options).RunExport(source)
	c.RequireNoError(err)
	return report
}

func requireExportError(t *testing.T, c *nodetest.Cluster, source export.Source, options export.Options, text string) {
	t.Helper()
	if _, err := export.NewExporter(c.Process, options).RunExport(source); !strings.Contains(fmt.Sprint(err), text) {
		t.Errorf("the export gave %v, expected %q", err, text)
	}
}

// requireExport checks that the manifest lists all files, and that they hold exactly expected, in order.
func requireExport(t *testing.T, c *nodetest.Cluster, destination export.Destination, expected nodetest.Contents) {
	t.Helper()
	sizes, err := destination.ListFiles("")
	c.RequireNoError(err)
	readFile := func(name string) []byte {
		data, err := destination.ReadFile(name, max(sizes[name], 1), func([]byte) error { return nil })
		if sizes[name] > 0 {
			c.RequireNoError(err)
		}
		return data
	}
	var manifest export.Manifest
	c.RequireNoError(json.Unmarshal(readFile(export.ManifestName), &manifest))
	var keys []string
	for _, file := range manifest.Files {
		firstIndex := len(keys)
		for line := range bytes.Lines(readFile(file.Name)) {
			fields := bytes.Split(line, []byte(`"`))
			key, _ := hex.AppendDecode(nil, fields[3])
			if keys = append(keys, string(key)); hex.EncodeToString([]byte(expected[string(key)])) != string(fields[7]) {
				t.Fatalf("key %q has the value %.40s, expected %.20x", key, fields[7], expected[string(key)])
			}
		}
		if int64(len(keys)-firstIndex) != file.RowCount {
			t.Fatalf("file %+v has %d rows", file, len(keys)-firstIndex)
		}
	}
	maps.DeleteFunc(sizes, func(name string, _ int64) bool { return strings.HasPrefix(name, "_") })
	if expectedKeys := slices.Sorted(maps.Keys(expected)); !slices.Equal(keys, expectedKeys) || manifest.RowCount != int64(len(keys)) || len(sizes) != len(manifest.Files) {
		t.Fatalf("the files %v with manifest %+v have %d keys, expected %d", sizes, manifest, len(keys), len(expectedKeys))
	}
}

func newRandomValue(c *nodetest.Cluster, size int) string {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%32d", c.Random().Uint64())))).Read(value)
	return string(value)
}

func listMonthKeys(meterCount, month, readingCount int) (keys []string) {
	for index := range meterCount * readingCount {
		keys = append(keys, fmt.Sprintf("m/%03d/h/%02d/%04d", index/readingCount, month, index%readingCount))
	}
	return keys
}

func TestBothSourcesExportRandomSelectionsOfRandomHistories(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			nodetest.Run(t, nodetest.Options{Seed: seed}, func(c *nodetest.Cluster) {
				random := c.Random()
				drawSuffix := func() string { return fmt.Sprintf("h/%02d/%04d", random.IntN(4), random.IntN(120))[:2+random.IntN(8)] }
				drawKey := func() string { return fmt.Sprintf("m/%03d/%s", random.IntN(6), drawSuffix()) }
				drawSpan := func(draw func() string) keyspace.Span {
					a, b := keyspace.Key(draw()), keyspace.Key(draw())
					return keyspace.Span{Start: min(a, b), End: max(a, b) + "\x00"}
				}
				c.PutValue("", "a", "m/", "m/003", "m/003/", "m/0030", "m/003/state", "z/1/h/01")
				for round := range 8 {
					c.PutKeys(listMonthKeys(6, round%4, 30+random.IntN(90)), func(string) string { return newRandomValue(c, random.IntN(2000)) })
					c.DeleteKeys(drawKey())
					c.DeleteKeys(listMonthKeys(random.IntN(3), random.IntN(4), 40)...)
					if c.TierAll(); round%3 == 1 {
						meter := drawKey()[:len("m/000/")]
						c.DeleteRange(drawSpan(func() string { return meter + drawSuffix() }))
						c.SplitAt(keyspace.Key(drawKey()))
					}
				}
				contents := c.CreateSnapshot("bill")
				c.PutValue("later", listMonthKeys(6, 1, 10)...)
				for range 6 {
					query := snapshotmeta.Query{GroupComponentCount: 2}
					for range random.IntN(4) {
						query.Spans = append(query.Spans, drawSpan(drawKey))
					}
					for range random.IntN(3) {
						query.GroupSpans = append(query.GroupSpans, drawSpan(drawSuffix))
					}
					for _, source := range openSources(c) {
						options := newOptions(c)
						options.Query, options.FileSize = query, 1<<(16+random.IntN(8))
						runExport(c, source, options)
						requireExport(t, c, options.Destination, selectContents(contents, query))
					}
				}
			})
		})
	}
}

// selectContents is the oracle of a query whose groups have two components.
func selectContents(contents nodetest.Contents, query snapshotmeta.Query) nodetest.Contents {
	containsKey := func(spans []keyspace.Span, key string) bool {
		return slices.ContainsFunc(spans, func(span keyspace.Span) bool { return span.ContainsKey(keyspace.Key(key)) })
	}
	selected := nodetest.Contents{}
	for key, value := range contents {
		parts := strings.SplitN(key, "/", 3)
		if (query.Spans == nil || containsKey(query.Spans, key)) && (query.GroupSpans == nil || len(parts) == 3 && containsKey(query.GroupSpans, parts[2])) {
			selected[key] = value
		}
	}
	return selected
}

type countingStore struct {
	objstore.Store
	requestCount, byteCount int64
}

func (s *countingStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	s.requestCount, s.byteCount = s.requestCount+1, s.byteCount+length
	return s.Store.Get(name, offset, length, deadline)
}

func TestOneMonthOfAllMetersReadsNoOtherMonth(t *testing.T) {
	const meterCount, readingCount, valueSize = 12, 400, 1000
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		// The first run has three months, and each later run one.
		for month := range 6 {
			if c.PutKeys(listMonthKeys(meterCount, month, readingCount), func(string) string { return newRandomValue(c, valueSize) }); month >= 2 {
				c.TierAll()
			}
		}
		contents := c.CreateSnapshot("bill")
		for _, month := range []keyspace.Key{"h/01/", "h/04/"} {
			bucket, options := &countingStore{Store: c.Bucket}, newOptions(c)
			source, err := bulkread.Open(newStore(c, bucket), "bill", "")
			c.RequireNoError(err)
			options.Query = snapshotmeta.Query{GroupSpans: []keyspace.Span{keyspace.NewPrefixSpan(month)}, GroupComponentCount: 2}
			runExport(c, source, options)
			requireExport(t, c, options.Destination, selectContents(contents, options.Query))
			if monthBytes := int64(meterCount * readingCount * valueSize); bucket.byteCount > monthBytes*5/4 || bucket.requestCount > meterCount+20 {
				t.Errorf("month %s of %d bytes took %d GETs of %d bytes", month, monthBytes, bucket.requestCount, bucket.byteCount)
			}
		}
	})
}

// crashingDestination fails all changes after the first remainingCount.
type crashingDestination struct {
	export.Destination
	remainingCount int
}

var errCrash = errors.New("crash")

func (d *crashingDestination) WriteFile(name string, data []byte) error {
	if d.remainingCount--; d.remainingCount < 0 {
		return errCrash
	}
	return d.Destination.WriteFile(name, data)
}

func createThreePartitions(c *nodetest.Cluster) nodetest.Contents {
	c.SplitAt("m/001/", "m/002/")
	c.PutKeys(listMonthKeys(3, 1, 9), func(string) string { return newRandomValue(c, 1<<20) })
	return c.CreateSnapshot("bill")
}

func TestExportResumesAfterACrashAtEveryWrite(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		expected, sources, resumedCount := createThreePartitions(c), openSources(c), 0
		for writeCount := 0; ; writeCount++ {
			options := newOptions(c)
			options.FileSize, options.Concurrency = 10<<20, 2
			crashing := options
			crashing.Destination = &crashingDestination{options.Destination, writeCount}
			if _, err := export.NewExporter(c.Process, crashing).RunExport(sources[0]); err == nil {
				break
			} else if sizes, _ := options.Destination.ListFiles(""); !errors.Is(err, errCrash) || sizes[export.ManifestName] != 0 {
				t.Fatalf("the export gave %v and the files %v after a crash", err, sizes)
			}
			resumedCount += runExport(c, sources[writeCount%2], options).ResumedPartitionCount
			requireExport(t, c, options.Destination, expected)
		}
		if resumedCount < 3 {
			t.Errorf("only %d partitions were kept", resumedCount)
		}
	})
}

func TestPartsShareOneDestination(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		expected, sources, options := createThreePartitions(c), openSources(c), newOptions(c)
		options.PartCount = 4
		for position, partIndex := range []int{3, 1, 0, 2} {
			options.PartIndex = partIndex
			if report := runExport(c, sources[position%2], options); report.IsComplete != (position == 3) || report.RowCount != int64(min(position, 1)*9) {
				t.Fatalf("part %d gave %+v", partIndex, report)
			}
		}
		requireExport(t, c, options.Destination, expected)

		location := options.Destination.(backup.Location)
		c.RequireNoError(location.DeleteFiles("", []string{"part-00001-00000.jsonl"}))
		requireExportError(t, c, sources[0], options, "--part 2/4")
		if options.PartIndex, options.PartCount = 0, 1; runExport(c, sources[0], options).ResumedPartitionCount != 2 {
			t.Error("the export did not repeat only the partition whose file is missing")
		}
		requireExport(t, c, options.Destination, expected)
		c.RequireNoError(location.WriteFile("part-00001-00001.jsonl", []byte("of another program")))
		requireExportError(t, c, sources[0], options, `"part-00001-00001.jsonl" is not of this export`)
	})
}

func TestExportNeverMixesRowsOrOmitsThem(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		requireFailure := func(source export.Source, options export.Options, isInvalid bool, text string) {
			t.Helper()
			if _, err := export.NewExporter(c.Process, options).RunExport(source); (kv.GetStatus(err) == kv.StatusInvalid) != isInvalid || !strings.Contains(fmt.Sprint(err), text) {
				t.Errorf("the export gave %v, expected %q", err, text)
			}
		}
		c.PutValue("old", "m/1/a")
		c.CreateSnapshot("bill")
		deleted, used := openSources(c), newOptions(c)
		runExport(c, openSources(c)[0], used)
		c.RequireNoError(c.NewSnapshotClient().DeleteSnapshot("bill"))
		c.PutValue("new", "m/1/a")
		c.EvictAll()
		c.CompactSpan(keyspace.UserSpan)
		c.CollectGarbage()
		c.CreateSnapshot("bill")
		c.Sleep(5 * time.Second)
		foreign, ungrouped := newOptions(c), newOptions(c)
		c.RequireNoError(foreign.Destination.WriteFile("part-0.parquet", []byte("data")))
		ungrouped.Query.GroupSpans = []keyspace.Span{{Start: "a"}}
		for _, object := range c.ListDataObjects() {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
		for index, source := range openSources(c) {
			requireFailure(deleted[index], newOptions(c), true, "has been deleted")
			requireFailure(source, used, true, "another snapshot")
			requireFailure(source, foreign, true, "part-0.parquet")
			requireFailure(source, ungrouped, true, "no key group rule")
			requireFailure(source, newOptions(c), false, "is damaged")
		}
	})
}
