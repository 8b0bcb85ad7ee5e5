//go:build browser

package test

import (
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin/admintest"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/server/console"
)

// markupKey would create an element if the page parsed it.
const markupKey = `z<b id="injected">&amp;</b>`

// checkPage runs one scenario of browser/check_page.js. .ci/monitoring installs what it needs.
func checkPage(t *testing.T, scenario, url, token string) {
	command := exec.CommandContext(t.Context(), "node", "browser/check_page.js", scenario, url, markupKey)
	command.Env = append(os.Environ(), "TIERKV_TOKEN="+token)
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	requireNoError(t, err)
}

func TestBrowserShowsSecureCluster(t *testing.T) {
	c := startSecureCluster(t)
	c.root.runCommand("user", "create", "operator")
	c.root.runCommand("user", "grant", "operator", "admin", "--all-keys")
	token := strings.TrimSpace(c.root.runCommand("token", "create", "operator"))
	c.waitUntilUsersAgree()
	for _, arguments := range [][]string{{"range", "split", "m", markupKey}, {"range", "merge", "m"}, {"put", "a", "1"}, {"range", "tier", "--evict"}, {"get", "a"}} {
		c.root.runCommand(arguments...)
	}
	checkPage(t, "real", "https://"+c.Nodes[0].HTTPAddress+"/", token)
}

func TestBrowserShowsLargeCluster(t *testing.T) {
	source := &admintest.Source{Status: admintest.NewStatus(600, 12000)}
	admintest.AddFailures(source.Status, markupKey)
	server := httptest.NewServer(console.NewHandler(source))
	defer server.Close()
	checkPage(t, "large", server.URL+"/", "")
}

// A restarted node is up, but has lost its samples.
func TestBrowserMarksHistoryOfRestartedNode(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.killNodes(c.Nodes[2])
	time.Sleep(2 * telemetry.Interval)
	c.restartNodes(c.Nodes[2])
	checkPage(t, "restart", "http://"+c.Nodes[0].HTTPAddress+"/", "")
}

// impairedSource adds the member count to each sample, and gives the split of node 1 the last range's start.
type impairedSource struct{ admintest.Source }

func (s *impairedSource) GetActivity(
	nodeID keyspace.NodeID, request telemetry.ActivityRequest,
) (telemetry.Activity, error) {
	activity, err := s.Source.GetActivity(nodeID, request)
	for i := range activity.Samples {
		activity.Samples[i].MemberCount = len(s.Status.Nodes)
	}
	if nodeID == 1 && request.AfterChange == 0 {
		last := s.Status.Ranges[len(s.Status.Ranges)-1].Descriptor
		activity.Changes = []nodeapi.RangeChange{{
			DeduplicationTime: kv.NewDeduplicationTime(time.Now().Add(time.Hour)), Kind: nodeapi.ChangeSplit,
			RangeID: last.ID, Boundary: last.Span.Start,
		}}
	}
	return activity, err
}

// newImpairedSource extends admintest.AddFailures by a degraded node 2, a node 3 without a lease, long errors,
// paused retention, a stale recovery point, and two bounds of the maximum size that differ only in the last byte.
func newImpairedSource() *impairedSource {
	status := admintest.NewStatus(600, 12000)
	admintest.AddFailures(status, markupKey)
	status.Nodes[1].Load.Degradation = degradation.Verdict{
		State: degradation.StateDegraded, Finding: degradation.Finding{Cause: degradation.CauseDisk, Delay: 250},
	}
	errorPrefix := strings.Repeat("request failed: ", 20) + markupKey
	status.Nodes[2].LeaseFailure = errorPrefix + ": access denied"
	status.Nodes[400].ObjectStoreFailure = errorPrefix + ": connection refused"
	status.Time, status.State.Retention.IsPaused = time.Now(), true
	status.State.Recovery.Points = []system.RecoveryPoint{{
		Time: status.Time.Add(-30 * time.Hour).UnixNano(), CompleteUntil: status.Time.Add(-36 * time.Hour).UnixNano(),
	}}
	for index, suffix := range map[int]string{11998: "a", 11999: "b"} {
		bound := keyspace.Key("z" + strings.Repeat("\xff", kv.MaxKeySize-2) + suffix)
		status.Ranges[index-1].Descriptor.Span.End, status.Ranges[index].Descriptor.Span.Start = bound, bound
	}
	return &impairedSource{admintest.Source{Status: status}}
}

func TestBrowserInteraction(t *testing.T) {
	server := httptest.NewServer(console.NewHandler(newImpairedSource()))
	t.Cleanup(server.Close)
	for _, scenario := range []string{
		"focus", "text_selection", "range_details", "keyboard", "phone", "long_keys", "url", "invalid_query",
		"partial_data", "causes", "states", "unknown_figures", "unresponsive_node", "long_badge", "stale_search", "retry_scale",
	} {
		t.Run(scenario, func(t *testing.T) { checkPage(t, scenario, server.URL+"/", "") })
	}
}
