package test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

func TestSnapshotCommands(t *testing.T) {
	c := startCluster(t, clusterOptions{clusterVersion: version.PreviousCluster})
	for _, step := range []struct {
		commandLine string
		exitCode    int
		text        string
	}{
		{"put m/1 old", 0, ""},
		{"snapshot create bill", 2, "--ttl"},
		{"snapshot create a/b --ttl 1h", 2, "snapshot name"},
		{"snapshot create bill --ttl 90d --prefix m/", 0, "Created snapshot bill"},
		{"snapshot create bill --ttl 90d", 2, "already exists"},
		{"put m/1 new", 0, ""},
		{"range tier --evict", 0, ""},
		{"range compact", 0, ""},
		{"gc run --grace 0s", 1, `"bill"`},
		{"get --snapshot bill m/1", 0, "old"},
		{"get --snapshot bill m/2", 1, "not found"},
		{"get --snapshot bill other", 2, "prefix"},
		{"scan --snapshot bill --reverse", 0, "m/1\told"},
		{"scan --snapshot=", 2, "snapshot name"},
		{"snapshot list --json", 0, `"name":"bill","prefix":"m/"`},
		{"status", 0, "Snapshots:"},
		{"snapshot verify", 0, "found 0 problems"},
		{"snapshot delete bill", 0, ""},
		{"snapshot delete bill", 1, "no snapshot"},
		{"get --snapshot bill m/1", 2, "no snapshot"},
		{"gc run --grace 0s", 0, ""},
	} {
		result := c.tryCommand(strings.Fields(step.commandLine)...)
		if result.exitCode != step.exitCode || !strings.Contains(result.output+result.errorOutput, step.text) {
			t.Fatalf("%s gave %+v, expected exit code %d and %q", step.commandLine, result, step.exitCode, step.text)
		}
	}
}

func TestSnapshotCallsFollowTheCallersRights(t *testing.T) {
	c := startSecureCluster(t)
	user, _ := c.createUser("billing", "read", "m/1")
	c.root.runCommand("put", "m/1", "old")
	requireNoError(t, c.root.connectClient())
	_, err := c.root.goClient.CreateSnapshot(newOperationContext(t), "bill", client.SnapshotOptions{TTL: time.Hour})
	requireNoError(t, err)
	c.root.runCommand("put", "m/1", "new")
	c.waitUntilUsersAgree()
	requireNoError(t, user.connectClient())
	ctx := metadata.NewOutgoingContext(newOperationContext(t), user.getMetadata())

	snapshot, err := user.goClient.OpenSnapshot(ctx, "bill")
	requireNoError(t, err)
	value, goErr := snapshot.Get(ctx, []byte("m/1"))
	page, scanErr := user.grpcClient.SnapshotScan(ctx, &tierkvv1.SnapshotScanRequest{Snapshot: "bill", Scan: &tierkvv1.ScanRequest{Prefix: []byte("m/1")}})
	response, getErr := user.grpcClient.SnapshotGet(ctx, &tierkvv1.SnapshotGetRequest{Snapshot: "bill", SnapshotId: page.GetSnapshotId(), Key: []byte("m/1")})
	requireNoError(t, errors.Join(goErr, scanErr, getErr))
	if string(value) != "old" || string(response.GetValue()) != "old" || string(page.GetEntries()[0].GetValue()) != "old" {
		t.Errorf("the reads gave %q, %v and %v, expected the old value", value, response, page)
	}
	if _, err := snapshot.Get(ctx, []byte("m/2")); !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("a get without the right gave %v", err)
	}
	_, getErr = user.grpcClient.SnapshotGet(ctx, &tierkvv1.SnapshotGetRequest{Snapshot: "bill", Key: []byte("m/2")})
	_, scanErr = user.grpcClient.SnapshotScan(ctx, &tierkvv1.SnapshotScanRequest{Snapshot: "bill"})
	if status.Code(getErr) != codes.PermissionDenied || status.Code(scanErr) != codes.PermissionDenied {
		t.Errorf("gRPC reads without the right gave %v and %v", getErr, scanErr)
	}
	for _, request := range []*tierkvv1.SnapshotGetRequest{{Key: []byte("m/1")}, {Snapshot: "bill", SnapshotId: page.GetSnapshotId() + 1, Key: []byte("m/1")}} {
		if _, err := user.grpcClient.SnapshotGet(ctx, request); status.Code(err) != codes.InvalidArgument {
			t.Errorf("SnapshotGet(%v) gave %v, expected INVALID_ARGUMENT", request, err)
		}
	}
	creation := &tierkvv1.CreateSnapshotRequest{Name: "other", TtlSeconds: 3600}
	if _, err := user.grpcClient.CreateSnapshot(ctx, creation); status.Code(err) != codes.PermissionDenied {
		t.Errorf("CreateSnapshot without the right gave %v", err)
	}
	user.checkCommandFails(3, "read right", "scan", "--snapshot", "bill")
	user.checkCommandFails(3, "admin right", "snapshot", "delete", "bill")

	c.root.runCommand("user", "grant", "billing", "admin", "--all-keys")
	c.waitUntilUsersAgree()
	_, createErr := user.grpcClient.CreateSnapshot(ctx, creation)
	_, deleteErr := user.grpcClient.DeleteSnapshot(ctx, &tierkvv1.DeleteSnapshotRequest{Name: "bill"})
	infos, listErr := c.root.goClient.ListSnapshots(ctx)
	if requireNoError(t, errors.Join(createErr, deleteErr, listErr, c.root.goClient.DeleteSnapshot(ctx, "other"))); len(infos) != 1 || infos[0].Name != "other" {
		t.Errorf("the snapshots are %+v, expected only the second", infos)
	}
	c.checkAuditRecords("user=billing allowed=false .* action=snapshot.create .*other", "user=billing allowed=true .* action=snapshot.delete .*bill")
}
