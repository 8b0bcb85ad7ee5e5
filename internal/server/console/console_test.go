package console

import (
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/admin/admintest"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func getResponse(handler http.Handler, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func getPage(t *testing.T, handler http.Handler, query string) (page pageJSON, size int) {
	t.Helper()
	body := getResponse(handler, "/status.json"+query).Body.Bytes()
	if err := json.Unmarshal(body, &page); err != nil {
		t.Fatalf("decode %.100q: %v", body, err)
	}
	return page, len(body)
}

// With the real clock, an interval could end between the answers of two nodes.
func TestLargeClusterIsCollectedOnceAndIncrementally(t *testing.T) {
	testcheck.RunInBubble(t, checkLargeClusterCollection)
}

func checkLargeClusterCollection(t *testing.T) {
	const nodeCount, rangeCount, maxResponseSize = 600, 12000, 320 << 10
	source := &admintest.Source{Status: admintest.NewStatus(nodeCount, rangeCount)}
	c := newCollector(source)
	handler := http.HandlerFunc(c.serveStatus)
	var browsers sync.WaitGroup
	for range 8 {
		browsers.Go(func() { getResponse(handler, "/status.json") })
	}
	browsers.Wait()
	if count := source.StatusCount.Load(); count != 1 {
		t.Fatalf("8 browsers caused %d surveys, expected 1", count)
	}

	firstSampleCount := source.SampleCount.Load()
	c.refreshedAt = time.Time{}
	page, size := getPage(t, handler, "")
	t.Logf("the response has %d bytes", size)
	if count := source.SampleCount.Load() - firstSampleCount; count > firstSampleCount/10 || size > maxResponseSize {
		t.Errorf("the second refresh fetched %d samples after %d, and its response has %d bytes", count, firstSampleCount, size)
	}
	if len(page.History) < telemetry.HistoryLength-1 || len(page.Nodes) != nodeCount || len(page.Changes) != 2*maxChangeCount {
		t.Fatalf("the page has %d points, %d nodes and %d changes", len(page.History), len(page.Nodes), len(page.Changes))
	}
	for _, point := range page.History {
		if actual := point.RequestRates["write"]; actual != nodeCount*admintest.WritesPerSecond {
			t.Fatalf("%g writes per second, expected %d", actual, nodeCount*admintest.WritesPerSecond)
		}
	}
	// 600 PUTs a second are 1,576,800 thousands in 730 hours, at half a cent each.
	if cost := page.Costs[0]; cost.Item != "PUT" || math.Abs(cost.MonthlyDollars-7884) > 0.01 {
		t.Errorf("the first cost is %+v, expected $7,884 for PUT", cost)
	}
	var total cellJSON
	for _, cell := range page.KeyMap.Cells {
		total.RangeCount += cell.RangeCount
		total.ColdBytes += cell.ColdBytes
	}
	if total.RangeCount != rangeCount || total.ColdBytes != source.Status.ColdBytes {
		t.Errorf("the cells hold %d ranges and %d cold bytes, expected %d and %d", total.RangeCount, total.ColdBytes, rangeCount, source.Status.ColdBytes)
	}
}

func TestKeyMapWindows(t *testing.T) {
	status := admintest.NewStatus(3, 1001)
	status.Ranges[1000].Descriptor.Span.Start = keyspace.Key("m/01000/\xff" + strings.Repeat("k", 4000))
	handler := NewHandler(&admintest.Source{Status: status})
	for query, expected := range map[string][2]int{
		"":                                      {0, 1001},
		"?range=12&count=5":                     {10, 5},
		"?range=1000&count=9223372036854775807": {998, 3},
		"?range=5000&count=5":                   {0, 1001},
		"?center=502&count=10":                  {495, 10},
		"?center=1002":                          {1001 - searchWindowSize, searchWindowSize},
		"?center=9&count=9223372036854775807":   {0, 1001},
		"?range=12&count=5&selected=18":         {12, 5},
		"?key=a":                                {0, searchWindowSize},
		"?key=m/00500/x":                        {488, searchWindowSize},
	} {
		if page, _ := getPage(t, handler, query); [2]int{page.KeyMap.FirstIndex, page.KeyMap.RangeCount} != expected {
			t.Errorf("query %q selected %d ranges from index %d, expected index and count %v", query, page.KeyMap.RangeCount, page.KeyMap.FirstIndex, expected)
		}
	}
	page, _ := getPage(t, handler, "?key=z")
	expected := keyspace.FormatText(string(status.Ranges[1000].Descriptor.Span.Start))
	if last := page.KeyMap.Cells[len(page.KeyMap.Cells)-1]; !last.IsSelected || last.Start != expected {
		t.Errorf("the last cell is %+v, expected the selection and the whole escaped start", last)
	}
	page, _ = getPage(t, handler, "?center=1002")
	start := page.KeyMap.Cells[len(page.KeyMap.Cells)-1].Start
	if !strings.HasPrefix(start, `"m/01000/\xffk`) || len(start) > 2*maxTextLength {
		t.Errorf("the unselected cell starts at %s, expected an escaped, abbreviated key", start)
	}
}

func TestCostLeavesOutPartialIntervals(t *testing.T) {
	newSample := func(nodeCount int) *clusterSample {
		sample := &clusterSample{Sample: telemetry.Sample{MemberCount: 4}, nodeCount: nodeCount}
		sample.ObjectRequests[objstore.OperationPut] = uint64(nodeCount) * uint64(telemetry.Interval/time.Second)
		return sample
	}
	for _, test := range []struct {
		nodeCounts   []int
		expectedRate float64
		isPartial    bool
	}{{nil, 0, false}, {[]int{2, 4, 2}, 4, false}, {[]int{2, 2}, 2, true}} {
		overview := newOverviewJSON(time.Now(), admintest.NewStatus(4, 1), convertAll(test.nodeCounts, newSample))
		if rate := *overview.Costs[0].Rate; rate != test.expectedRate || overview.IsCostPartial != test.isPartial {
			t.Errorf("the PUT rate is %g and IsCostPartial is %t, expected %+v", rate, overview.IsCostPartial, test)
		}
	}
}

func FuzzKeyMapQuery(f *testing.F) {
	for _, seed := range []string{"range=3&count=4&cells=2", "center=9&selected=9", `key="\xff"`, "\"\xff"} {
		f.Add(seed)
	}
	ranges := admintest.NewStatus(3, 40).Ranges
	f.Fuzz(func(t *testing.T, text string) {
		key, err := parseKey(keyspace.FormatText(text))
		if len(text) <= kv.MaxKeySize && (err != nil || string(key) != text) {
			t.Errorf("the displayed form of %q parses as %q, with error %v", text, key, err)
		}
		values, _ := url.ParseQuery(text)
		if query, err := parseKeyMapQuery(values); err == nil && len(newKeyMapJSON(ranges, &query).Cells) == 0 {
			t.Errorf("query %q selects no range", text)
		}
	})
}

type failingSource struct{ Source }

func (failingSource) GetStatus() (*admin.Status, error) { return nil, errors.New("no member answers") }

func TestPaths(t *testing.T) {
	handler := NewHandler(failingSource{})
	for _, test := range []struct {
		path, contentType string
		code              int
	}{
		{"/", "text/html", http.StatusOK},
		{"/assets/main.js", "text/javascript", http.StatusOK},
		{"/assets/missing.js", "text/plain", http.StatusNotFound},
		{"/status.json", "text/plain", http.StatusServiceUnavailable},
		{"/status.json?range=2&count=0", "text/plain", http.StatusBadRequest},
	} {
		response := getResponse(handler, test.path)
		if header := response.Header(); response.Code != test.code || !strings.HasPrefix(header.Get("Content-Type"), test.contentType) || header.Get("Content-Security-Policy") == "" {
			t.Errorf("%s returned %d with %v, expected %d with %s", test.path, response.Code, header, test.code, test.contentType)
		}
	}
}
