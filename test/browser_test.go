//go:build browser

package test

import (
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/admin/admintest"
	"github.com/curlew-grid/tierkv/internal/console"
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
