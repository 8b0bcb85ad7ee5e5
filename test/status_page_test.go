package test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/access"
)

// A browser sends a token as the password of Basic authentication, and only after a challenge.
func TestStatusPageNeedsTokenOfClusterAdministrator(t *testing.T) {
	c := startSecureCluster(t)
	_, prefixAdministrator := c.createUser("regional", "admin", "m/")
	_, operator := c.createUser("operator", "read", "m/")
	c.root.runCommand("user", "grant", "operator", "admin", "--all-keys")
	c.waitUntilUsersAgree()
	transport := &http.Transport{TLSClientConfig: operator.newTLSConfig()}
	defer transport.CloseIdleConnections()
	checkPages := func(description, token string, expectedStatus int) {
		for path, content := range map[string]string{"/": "<title>tierkv", "/assets/main.js": "status.json", "/status.json": `"range_count":1`} {
			request, err := http.NewRequestWithContext(newOperationContext(t), http.MethodGet, "https://"+c.Nodes[0].HTTPAddress+path, nil)
			requireNoError(t, err)
			if token != "" {
				request.SetBasicAuth("any", token)
			}
			response, err := transport.RoundTrip(request)
			requireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			hasChallenge := strings.Contains(strings.Join(response.Header.Values("WWW-Authenticate"), ","), "Basic realm=")
			if response.StatusCode != expectedStatus || hasChallenge != (expectedStatus == http.StatusUnauthorized) ||
				strings.Contains(string(body), content) != (expectedStatus == http.StatusOK) {
				t.Errorf("GET %s with %s gave %s, %v and %.200q, expected status %d", path, description, response.Status, response.Header, body, expectedStatus)
			}
		}
	}
	checkPages("no token", "", http.StatusUnauthorized)
	checkPages("the token of an administrator of a prefix", prefixAdministrator.Token, http.StatusForbidden)
	checkPages("the token of an administrator", operator.Token, http.StatusOK)
	c.root.runCommand("token", "revoke", "operator", access.HashToken(operator.Token).GetID())
	c.waitUntilUsersAgree()
	checkPages("a revoked token on an open connection", operator.Token, http.StatusUnauthorized)
	c.checkLogs()
}
