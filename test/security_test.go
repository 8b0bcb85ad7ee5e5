package test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// confidentialValue is also the secret key of the object store. It must not appear in any log.
const confidentialValue = "confidential-reading"

// refusal is the expected error on each protocol. A failed handshake can surface as any transport error, so its RESP prefix is empty.
type refusal struct {
	goError    error
	grpcCode   codes.Code
	respPrefix string
}

var (
	handshakeRefusal = refusal{client.ErrUnauthenticated, codes.Unavailable, ""}
	noUserRefusal    = refusal{client.ErrUnauthenticated, codes.Unauthenticated, "NOAUTH"}
	noRightRefusal   = refusal{client.ErrPermissionDenied, codes.PermissionDenied, "NOPERM"}
)

func (e protocolErrors) requireSuccess(t *testing.T) {
	t.Helper()
	requireNoError(t, errors.Join(e.goClient, e.grpc, e.resp))
}

func (e protocolErrors) checkRefusal(t *testing.T, description string, expected refusal) {
	t.Helper()
	if !errors.Is(e.goClient, expected.goError) || status.Code(e.grpc) != expected.grpcCode || e.resp == nil || !strings.HasPrefix(e.resp.Error(), expected.respPrefix) {
		t.Errorf("%s: errors are %q, %q and %q, expected %v", description, e.goClient, e.grpc, e.resp, expected)
	}
}

func (c *secureCaller) checkCommandFails(exitCode int, message string, arguments ...string) {
	c.t.Helper()
	if result := c.tryCommand(arguments...); result.exitCode != exitCode || !strings.Contains(result.errorOutput, message) {
		c.t.Errorf("%q gave %+v, expected exit code %d and %q", arguments, result, exitCode, message)
	}
}

func (c *secureCaller) checkHTTPStatus(path string, expected int) {
	c.t.Helper()
	if actual := c.getHTTPStatus(path); actual != expected {
		c.t.Errorf("GET %s with certificate %q: status is %d, expected %d", path, c.Files.Certificate, actual, expected)
	}
}

// checkLogs fails the test if a node's log holds a value, a token, a private key or the object store's secret.
func (c *secureCluster) checkLogs() {
	for _, node := range c.Nodes {
		log, err := os.ReadFile(node.LogPath)
		requireNoError(c.t, err)
		for _, secret := range []string{confidentialValue, "tkv_", "PRIVATE KEY"} {
			if bytes.Contains(log, []byte(secret)) {
				c.t.Errorf("%s contains %q", node.LogPath, secret)
			}
		}
	}
}

// waitUntilUsersAgree waits until all nodes have the latest users, since a command stops waiting for a slow node.
func (c *secureCluster) waitUntilUsersAgree() {
	state, err := router.CallRange(c.GetRouter(), control.GetSystemState, keyspace.SystemKey, kv.Empty{}, getDeadline())
	requireNoError(c.t, err)
	for _, node := range c.Nodes {
		_, err := router.CallAddress(c.GetRouter(), control.WaitSystemVersion, node.Address, state.Version, getDeadline())
		requireNoError(c.t, err)
	}
}

func TestInvalidCredentialsAreRefusedOnEachListener(t *testing.T) {
	c := startSecureCluster(t)
	foreign, validTime := certificate.Directory(t.TempDir()), time.Now().Add(24*time.Hour)
	c.root.runCommand("user", "create", "expired")
	c.root.runCommand("user", "grant", "expired", "admin", "--all-keys")
	requireNoError(t, errors.Join(
		c.certificates.CreateUser("expired", time.Now().Add(-time.Minute)), c.certificates.CreateUser("unknown", validTime),
		foreign.CreateAuthority(validTime), foreign.CreateUser(access.RootUser, validTime), foreign.CreateNode("foreign", []string{"127.0.0.1"}, validTime)))
	replaceCA := func(files certificate.Files, path string) rpc.Credentials {
		files.CA = path
		return rpc.Credentials{Files: files}
	}
	authorityPath, invalidTokenRefusal := c.root.Files.CA, refusal{client.ErrUnauthenticated, codes.Unauthenticated, "WRONGPASS"}
	for _, test := range []struct {
		credentials rpc.Credentials
		expected    refusal
		httpStatus  int
		message     string
	}{
		{rpc.Credentials{Files: certificate.Files{CA: authorityPath}}, noUserRefusal, http.StatusUnauthorized, "certificate or a token is required"},
		{rpc.Credentials{Files: c.certificates.GetUserFiles("unknown")}, noUserRefusal, http.StatusUnauthorized, "does not exist"},
		{rpc.Credentials{Files: c.root.Files, Token: "tkv_unknown"}, invalidTokenRefusal, http.StatusUnauthorized, "unknown or revoked"},
		{rpc.Credentials{Files: c.certificates.GetUserFiles("expired")}, handshakeRefusal, 0, "expired certificate"},
		{replaceCA(foreign.GetUserFiles(access.RootUser), authorityPath), handshakeRefusal, 0, "unknown certificate authority"},
		{replaceCA(foreign.GetNodeFiles("foreign"), authorityPath), handshakeRefusal, 0, "unknown certificate authority"},
		{replaceCA(c.root.Files, foreign.GetAuthorityFiles().CA), handshakeRefusal, 0, "signed by unknown authority"},
	} {
		caller := c.newCaller(test.credentials)
		caller.putValue("key", confidentialValue).checkRefusal(t, test.message, test.expected)
		caller.checkHTTPStatus("/metrics", test.httpStatus)
		caller.checkHTTPStatus("/debug/pprof/heap", test.httpStatus)
		caller.checkHTTPStatus("/status.json", test.httpStatus)
		caller.checkCommandFails(3, test.message, "put", "key", confidentialValue)
	}
	anonymous := c.newCaller(rpc.Credentials{Files: certificate.Files{CA: authorityPath}})
	anonymous.checkHTTPStatus("/healthz", http.StatusOK)
	c.checkPlaintextIsRefused()
	c.checkLoginSizeIsLimited(anonymous)
	c.root.checkCommandFails(1, "not found", "get", "key")
	c.checkLogs()
}

func (c *secureCluster) checkPlaintextIsRefused() {
	caller, ctx := c.newCaller(rpc.Credentials{}), newOperationContext(c.t)
	_, grpcErr := caller.grpcClient.Put(ctx, &tierkvv1.PutRequest{Key: []byte("key")})
	if respErr, httpStatus := caller.redisClient.Set(ctx, "key", "", 0).Err(), caller.getHTTPStatus("/metrics"); grpcErr == nil || respErr == nil || httpStatus == http.StatusOK {
		c.t.Errorf("without TLS, gRPC gave %v, RESP %v and HTTP %d, expected refusals", grpcErr, respErr, httpStatus)
	}
	caller.checkCommandFails(3, "no node answers", "put", "key", "", "--timeout", "200ms")
}

// checkLoginSizeIsLimited sends a long command, which would get a NOAUTH reply if the node read all of it.
func (c *secureCluster) checkLoginSizeIsLimited(anonymous *secureCaller) {
	connection, err := tls.Dial("tcp", c.Nodes[0].RESPAddress, anonymous.newTLSConfig())
	requireNoError(c.t, err)
	defer connection.Close()
	_, _ = fmt.Fprintf(connection, "*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\nQUIT\r\n", 1<<20, make([]byte, 1<<20))
	if reply, _ := io.ReadAll(connection); len(reply) > 0 {
		c.t.Errorf("reply is %q, expected a closed connection", reply)
	}
}

func TestRightsApplyOnEachListener(t *testing.T) {
	c := startSecureCluster(t)
	writerByCertificate, writerByToken := c.createUser("writer", "write", "m/")
	readerByCertificate, readerByToken := c.createUser("reader", "read", "m/")
	c.waitUntilUsersAgree()
	c.root.putValue("other", confidentialValue).requireSuccess(t)
	for _, writer := range []*secureCaller{writerByCertificate, writerByToken} {
		writer.putValue("m/1", confidentialValue).requireSuccess(t)
		writer.putValue("other", "overwritten").checkRefusal(t, "put outside the prefix", noRightRefusal)
		writer.getValue("m/1").checkRefusal(t, "get without read", noRightRefusal)
		writer.checkCommandFails(3, "read right", "put", "m/1", "overwritten", "--if-value", confidentialValue)
		writer.checkHTTPStatus("/metrics", http.StatusOK)
		for _, path := range []string{"/", "/status.json", "/debug/pprof/heap"} {
			writer.checkHTTPStatus(path, http.StatusForbidden)
		}
	}
	for _, reader := range []*secureCaller{readerByCertificate, readerByToken} {
		reader.getValue("m/1").requireSuccess(t)
		reader.getValue("other").checkRefusal(t, "get outside the prefix", noRightRefusal)
		reader.putValue("m/1", "overwritten").checkRefusal(t, "put without write", noRightRefusal)
		reader.checkScanRights("m/")
	}
	c.root.checkHTTPStatus("/debug/pprof/heap", http.StatusOK)
	c.root.checkHTTPStatus("/status.json", http.StatusOK)
	if actual, expected := c.root.runCommand("scan"), fmt.Sprintf("m/1\t%[1]s\nother\t%[1]s\n", confidentialValue); actual != expected {
		t.Errorf("the cluster holds %q, expected %q", actual, expected)
	}
	c.checkDataDirectoriesLack(writerByToken.Token)

	// The callers' connections are still open.
	c.root.runCommand("token", "revoke", "writer", access.HashToken(writerByToken.Token).GetID())
	c.root.runCommand("user", "revoke", "writer", "write", "--prefix", "m/")
	c.root.runCommand("user", "delete", "reader")
	c.waitUntilUsersAgree()
	writerByToken.putValue("m/1", "overwritten").checkRefusal(t, "revoked token", noUserRefusal)
	writerByCertificate.putValue("m/1", "overwritten").checkRefusal(t, "revoked right", noRightRefusal)
	readerByCertificate.getValue("m/1").checkRefusal(t, "certificate of a deleted user", noUserRefusal)
	readerByToken.getValue("m/1").checkRefusal(t, "token of a deleted user", noUserRefusal)
	c.checkLogs()
}

// checkScanRights checks a caller that may read only prefix, which has a key.
func (c *secureCaller) checkScanRights(prefix string) {
	ctx := metadata.NewOutgoingContext(newOperationContext(c.t), c.getMetadata())
	page, err := c.grpcClient.Scan(ctx, &tierkvv1.ScanRequest{Prefix: []byte(prefix)})
	if _, wideErr := c.grpcClient.Scan(ctx, &tierkvv1.ScanRequest{Start: []byte(prefix)}); err != nil || len(page.GetEntries()) == 0 || status.Code(wideErr) != codes.PermissionDenied {
		c.t.Errorf("a scan of the prefix gave %v and %v, and one beyond it %v", page, err, wideErr)
	}
	if output := c.runCommand("scan", "--prefix", prefix, "--reverse"); !strings.HasPrefix(output, prefix) {
		c.t.Errorf("scan printed %q, expected a key with prefix %q", output, prefix)
	}
	c.checkCommandFails(3, "permission denied", "scan", "--start", prefix)
}

func (c *secureCluster) checkDataDirectoriesLack(secret string) {
	requireNoError(c.t, filepath.WalkDir(c.Nodes[0].DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		// The running node may remove a file at any time.
		if data, err := os.ReadFile(path); err == nil && bytes.Contains(data, []byte(secret)) {
			c.t.Errorf("%s contains a token", path)
		}
		return nil
	}))
}

func TestAdministrationNeedsAdminRights(t *testing.T) {
	c := startSecureCluster(t)
	tenant, _ := c.createUser("tenant", "admin", "m/")
	c.waitUntilUsersAgree()
	tenant.runCommand("put", "m/1", confidentialValue)
	tenant.runCommand("range", "split", "m/5")
	tenant.runCommand("range", "tier", "--start", "m/", "--end", "m0")
	tenant.runCommand("range", "compact", "--start", "m/", "--end", "m0")
	for _, command := range []string{
		"status", "config get", "config set auto_split false", "range list", "range split n", "range merge n", "range tier --evict", "range compact",
		"verify", "gc run", "node list", "node drain 3", "node undrain 3", "user list", "user create other", "user grant tenant admin --all-keys", "token create tenant",
		"node wait-ready",
	} {
		tenant.checkCommandFails(3, "permission denied", strings.Fields(command)...)
		if !strings.HasPrefix(command, "user grant") {
			c.root.runCommand(strings.Fields(command)...)
		}
	}
	dialer, err := rpc.NewDialer(tenant.Credentials)
	requireNoError(t, err)
	tenantRouter, err := dialer.NewRouter(c.GetEndpoints())
	requireNoError(t, err)
	defer tenantRouter.Close()
	for r, expected := range map[*router.Router]kv.Status{tenantRouter: kv.StatusDenied, c.GetRouter(): kv.StatusOK} {
		_, err := router.CallRange(r, control.AllocateRangeIDs, keyspace.SystemKey, 1, getDeadline())
		if kv.GetStatus(err) != expected {
			t.Errorf("a call of %s gave %v, expected %s", control.AllocateRangeIDs.Name, err, expected)
		}
	}
	// The tenant administers this key, so only the method's scope can deny the call.
	_, err = router.CallRange(tenantRouter, control.AllocateRangeIDs, "m/1", 1, getDeadline())
	if kv.GetStatus(err) != kv.StatusDenied {
		t.Errorf("the call with the tenant's key gave %v, expected %s", err, kv.StatusDenied)
	}
	for _, name := range []string{control.Join.Name, "cold.copy_cached", "control.report", "range.set_frozen", "node.read_snapshot"} {
		method := kv.NewUndeclaredMethod[kv.Empty, kv.Empty](name)
		if _, err := router.CallRange(c.GetRouter(), method, keyspace.SystemKey, kv.Empty{}, getDeadline()); kv.GetStatus(err) != kv.StatusDenied {
			t.Errorf("root's call of %s gave %v, expected %s", name, err, kv.StatusDenied)
		}
	}
	c.root.checkCommandFails(1, "no grant of admin on exactly", "user", "revoke", "tenant", "admin", "--prefix", "m/1")
	c.root.checkCommandFails(2, "--all-keys", "user", "grant", "tenant", "read", "--prefix", "")
	c.checkLogs()
}

func TestAuthorityIsRotatedWithoutRestart(t *testing.T) {
	c := startSecureCluster(t)
	_, user := c.createUser("user", "read,write", "k")
	c.waitUntilUsersAgree()
	next := certificate.Directory(t.TempDir())
	for _, arguments := range [][]string{{"ca"}, {"node", "next", "--hosts", "127.0.0.1"}, {"user", access.RootUser}} {
		c.root.runCommand(slices.Concat([]string{"cert", "create"}, arguments, []string{"--dir", string(next)})...)
	}
	readFile := func(path string) []byte {
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		return data
	}
	current, renewed := c.certificates.GetNodeFiles(devcluster.CertificateName), next.GetNodeFiles("next")
	for _, step := range []struct {
		path string
		data []byte
	}{
		{current.CA, slices.Concat(readFile(current.CA), readFile(renewed.CA))},
		{current.Key, readFile(renewed.Key)}, {current.Certificate, readFile(renewed.Certificate)}, {current.CA, readFile(renewed.CA)},
	} {
		requireNoError(t, errors.Join(os.WriteFile(step.path+".new", step.data, 0o600), os.Rename(step.path+".new", step.path)))
		c.newCaller(user.Credentials).putValue("key", confidentialValue).requireSuccess(t)
	}
	c.newCaller(c.root.Credentials).getValue("key").checkRefusal(t, "certificate of the removed authority", handshakeRefusal)

	// The restarted node needs new peer connections in both directions, and its own copy of the users.
	c.Nodes[2].Kill()
	requireNoError(t, c.Nodes[2].Start())
	waitUntil(t, func() error {
		if readyStatus, metricsStatus := user.getHTTPStatus("/readyz"), user.getHTTPStatus("/metrics"); readyStatus != http.StatusOK || metricsStatus != http.StatusOK {
			return fmt.Errorf("/readyz has status %d and /metrics %d", readyStatus, metricsStatus)
		}
		return nil
	})
	c.Nodes[0].Kill()
	c.newCaller(rpc.Credentials{Files: next.GetUserFiles(access.RootUser)}).runCommand("put", "key", confidentialValue)
	c.checkLogs()
}
