package kafkasink

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func newTestBatch(t testing.TB, config Config) *batch {
	mapping, err := newMapping(&config)
	requireNoError(t, err)
	return newBatch(mapping)
}

// applyBatch runs the writes of each round in a random order, and some of them twice, as retries would.
func applyBatch(b *batch, rows storeModel, random *rand.Rand) {
	for _, round := range b.rounds {
		attempts := slices.Concat(round, round[:random.IntN(len(round)+1)])
		random.Shuffle(len(attempts), func(i, j int) { attempts[i], attempts[j] = attempts[j], attempts[i] })
		for _, write := range attempts {
			if random.IntN(8) == 0 {
				write.operation.Response.Status = kv.StatusInvalid // Its leader runs release 0.5.
				downgradeRefusedWrites([]*router.Operation{&write.operation})
				write.operation.Response = kv.Response{}
			}
			if !write.isSuperseded {
				write.operation.Response = rows.applyRequest(&write.operation.Request)
			}
		}
		ties, _ := findTies(round)
		for _, put := range ties {
			if isCorrection(&put, []byte(rows[string(put.Key)])) {
				rows[string(put.Key)] = string(put.Value)
			}
		}
	}
}

func TestAnyOrderWithinRoundsGivesTheRowsOfThePartitionOrder(t *testing.T) {
	history, state := newReportConfig().Writes[0], newReportConfig().Writes[1]
	plainState := WriteConfig{Key: state.Key, Value: state.Value}
	versionedHistory := WriteConfig{Key: history.Key, Value: history.Value, VersionSize: new(1)}
	// With this, only the state orders two reports of one time.
	byReading := WriteConfig{Key: "m/{{@key}}/h/{{wh}}", Value: new("")}
	for _, writes := range [][]WriteConfig{
		{byReading, state}, {history, state}, {state}, {plainState}, {history, plainState}, {versionedHistory, state},
	} {
		config := newReportConfig()
		config.Writes = writes
		b := newTestBatch(t, config)
		for seed := range uint64(200) {
			random := rand.New(rand.NewPCG(seed, 0))
			records, rows := generateReports(random, 60, 3), storeModel{}
			for offset := 0; offset < len(records); {
				if random.IntN(4) == 0 {
					offset = random.IntN(offset + 1) // The next owner repeats records.
				}
				offset += b.loadRecords(records[offset:min(offset+1+random.IntN(40), len(records))], false)
				applyBatch(b, rows, random)
			}
			if expected := computeExpectedRows(t, config, records); !maps.Equal(rows, expected) {
				t.Fatalf("with %d writes and seed %d, the rows are %v, expected %v", len(writes), seed, rows, expected)
			}
		}
	}
}

func TestOnlyConflictingWritesNeedFurtherRounds(t *testing.T) {
	plainState := newReportConfig()
	plainState.Writes = []WriteConfig{{Key: "m/{{@key}}/state", Value: new("{{wh}}")}}
	for name, test := range map[string]struct {
		config     Config
		records    []*kgo.Record
		roundCount int
	}{
		"late":       {newReportConfig(), []*kgo.Record{newReport(0, 2, 1), newReport(0, 1, 1)}, 1},
		"repeated":   {newReportConfig(), []*kgo.Record{newReport(0, 1, 1), newReport(0, 1, 1)}, 1},
		"corrected":  {newReportConfig(), []*kgo.Record{newReport(0, 1, 1), newReport(0, 1, 2)}, 2},
		"deleted":    {newReportConfig(), []*kgo.Record{newReport(0, 1, 1), newMeterRecord(0, nil), newReport(0, 2, 1)}, 3},
		"plain puts": {plainState, []*kgo.Record{newReport(0, 1, 1), newMeterRecord(0, nil), newReport(0, 1, 2)}, 1},
	} {
		b := newTestBatch(t, test.config)
		b.loadRecords(test.records, false)
		if len(b.rounds) != test.roundCount {
			t.Errorf("%s: the batch has %d rounds, expected %d", name, len(b.rounds), test.roundCount)
		}
	}
}

func TestBatchEndsAtItsSizeLimit(t *testing.T) {
	b := newTestBatch(t, Config{Writes: []WriteConfig{{Key: "{{@offset}}", Value: new("{{@value}}")}}})
	records := slices.Repeat([]*kgo.Record{{Value: make([]byte, maxBatchSize/2)}}, 5)
	if count := b.loadRecords(records, false); count != 2 {
		t.Fatalf("the batch has %d records, expected 2", count)
	}
}

func TestSmallBatchReleasesTheMemoryOfALargeOne(t *testing.T) {
	b := newTestBatch(t, newReportConfig())
	records := generateReports(rand.New(rand.NewPCG(0, 0)), 2000, 100)
	b.loadRecords(records, false)
	b.loadRecords(records[:1], false)
	if cap(b.writes) > maxExcessFactor*minRetainedWriteCount {
		t.Fatalf("a batch of one record has room for %d writes", cap(b.writes))
	}
}

func TestTemplatesTakeTheFieldsOfTheKafkaRecord(t *testing.T) {
	b := newTestBatch(t, Config{Writes: []WriteConfig{
		{Key: "{{@topic}}/{{@partition}}/{{@offset|pad 4}}/{{@key}}", Value: new("{{@timestamp}} {{@value}}")},
	}})
	b.loadRecords([]*kgo.Record{{
		Topic: "t", Partition: 2, Offset: 17, Key: []byte("k"), Value: []byte("no JSON"), Timestamp: time.UnixMilli(1500),
	}}, false)
	rows := storeModel{}
	applyBatch(b, rows, rand.New(rand.NewPCG(0, 0)))
	if expected := (storeModel{"t/2/0017/k": "1970-01-01T00:00:01.500Z no JSON"}); !maps.Equal(rows, expected) {
		t.Fatalf("the rows are %q, expected %q", rows, expected)
	}
}

func TestBadRecordNamesItsCause(t *testing.T) {
	b := newTestBatch(t, Config{Prefix: "m/", Writes: []WriteConfig{
		{Key: "{{@key}}", Value: new("{{value}}"), VersionSize: new(2)},
		{Key: "m/{{other}}", Value: new("{{value}}")},
	}})
	newValue := func(size int) string { return `{"other":"b","value":"` + strings.Repeat("v", size) + `"}` }
	for expected, record := range map[string]*kgo.Record{
		"expected one JSON object":   kgo.KeyStringRecord("m/a", "\x00\x00\x00\x00\x07avro"),
		`lacks "other"`:              kgo.KeyStringRecord("m/a", `{"value":"vv"}`),
		`"@key" is null`:             kgo.StringRecord(newValue(2)),
		"is a tombstone":             {Key: []byte("m/a")},
		"does not start with":        kgo.KeyStringRecord("n/a", newValue(2)),
		"two templates give the key": kgo.KeyStringRecord("m/b", newValue(2)),
		"fewer than its version":     kgo.KeyStringRecord("m/a", newValue(1)),
		"key has 100002 bytes":       kgo.KeyStringRecord("m/"+strings.Repeat("k", 100000), newValue(2)),
		"atomic write has more than": kgo.KeyStringRecord("m/a", newValue(kv.MaxAtomicSize/2)),
	} {
		b.loadRecords([]*kgo.Record{record}, false)
		if len(b.writes) > 0 || len(b.badRecords) != 1 || !strings.Contains(b.badRecords[0].cause.Error(), expected) {
			t.Errorf("the batch has %d writes and the bad records %v, expected %q", len(b.writes), b.badRecords, expected)
		}
	}
}

func TestInvalidConfigNamesTheSetting(t *testing.T) {
	for expected, damage := range map[string]func(*Config){
		"topics is empty":             func(c *Config) { c.Topics = nil },
		"is also in topics":           func(c *Config) { c.DeadLetterTopic = reportTopic },
		"writes has 0 items":          func(c *Config) { c.Writes = nil },
		"at most one":                 func(c *Config) { c.IgnoresTombstones = true },
		"time_zone":                   func(c *Config) { c.TimeZone = "Europe/Atlantis" },
		"item 2 of writes: if_newer":  func(c *Config) { c.Writes[1].VersionSize = new(0) },
		"with 9 constant bytes":       func(c *Config) { c.Writes[1].Value = new(`{"time":"{{time}}"}`) },
		"item 1 of writes: it has no": func(c *Config) { c.Writes[0].Value = nil },
		"names no column":             func(c *Config) { c.Writes[0].Key = "constant" },
		"in lower case":               func(c *Config) { c.Writes[0].Key = "{{@Offset}}" },
		"a tombstone has no value":    func(c *Config) { c.TombstoneKeys = []string{"m/{{meter}}"} },
	} {
		config := newReportConfig()
		damage(&config)
		if _, err := NewSink(config, nil, nil, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestNoRefusalOfTheStoreFinishesARecord(t *testing.T) {
	for status := range kv.Status(255) {
		isResult := status == kv.StatusOK || status == kv.StatusNotFound || status == kv.StatusConditionFailed
		if action := classifyStatus(status); (action == actionContinue) != isResult {
			t.Errorf("the status %d has the action %d", status, action)
		}
	}
}

func FuzzLoadRecords(f *testing.F) {
	f.Add([]byte("7"), []byte(`{"time":1,"wh":2}`))
	b := newTestBatch(f, newReportConfig())
	f.Fuzz(func(t *testing.T, key, value []byte) {
		b.loadRecords([]*kgo.Record{{Key: key, Value: value}}, false)
		if len(b.writes)+len(b.badRecords) != 1 {
			t.Fatalf("the record gives %d writes and %d bad records, expected one", len(b.writes), len(b.badRecords))
		}
		for index := range b.writes {
			requireNoError(t, b.writes[index].operation.Request.Validate())
		}
	})
}
