package test

import (
	"os"
	"regexp"
	"testing"

	"google.golang.org/grpc/metadata"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

func (c *secureCaller) deletePrefix(prefix string) (errs protocolErrors) {
	ctx := newOperationContext(c.t)
	if errs.goClient = c.connectClient(); errs.goClient == nil {
		errs.goClient = c.goClient.DeletePrefix(ctx, []byte(prefix))
	}
	request := &tierkvv1.DeleteRangeRequest{Prefix: []byte(prefix)}
	_, errs.grpc = c.grpcClient.DeleteRange(metadata.NewOutgoingContext(ctx, c.getMetadata()), request)
	errs.resp = c.redisClient.Do(ctx, "DELPREFIX", prefix).Err()
	return errs
}

// checkAuditRecords requires a record for each pattern, and a pattern for each record of a range deletion.
func (c *testCluster) checkAuditRecords(patterns ...string) {
	var logs []byte
	for _, node := range c.Nodes {
		data, err := os.ReadFile(node.LogPath)
		requireNoError(c.t, err)
		logs = append(logs, data...)
	}
	for _, pattern := range patterns {
		record := regexp.MustCompile("msg=audit " + pattern + ".*")
		if !record.Match(logs) {
			c.t.Errorf("no audit record matches %q", pattern)
		}
		logs = record.ReplaceAll(logs, nil)
	}
	if unexpected := regexp.MustCompile(".*action=delete_range.*").Find(logs); unexpected != nil {
		c.t.Errorf("unexpected audit record: %s", unexpected)
	}
}

func listDeletionPatterns(caller string) (patterns []string) {
	for _, protocol := range []string{"stream", "grpc", "resp"} {
		patterns = append(patterns, caller+" protocol="+protocol+` remote_address=127\S+ action=delete_range start=m/ end=m0`)
	}
	return patterns
}

func TestRangeDeletionIsAuditedAndNeedsItsRight(t *testing.T) {
	c := startSecureCluster(t)
	_, ingest := c.createUser("ingest", "write-keys", "m/")
	cleaner, _ := c.createUser("cleaner", "write", "m/")
	c.waitUntilUsersAgree()
	ingest.putValue("m/1", confidentialValue).requireSuccess(t)
	ingest.runCommand("delete", "m/2")
	ingest.deletePrefix("m/").checkRefusal(t, "range deletion with write-keys", noRightRefusal)
	cleaner.checkCommandFails(3, "admin right", "retention", "set", "--prefix", "m/", "1s")
	c.root.getValue("m/1").requireSuccess(t)
	cleaner.deletePrefix("m/").requireSuccess(t)
	c.root.runCommand("config", "set", "gc_paused=true")
	c.root.runCommand("retention", "set", "--prefix", "m/", "365d")
	patterns := append(listDeletionPatterns("user=ingest allowed=false"), listDeletionPatterns("user=cleaner allowed=true")...)
	c.checkAuditRecords(append(patterns,
		"user=root .* action=control.change_user .*grant write-keys on .*m/.* to ingest",
		"user=root .* action=control.set_settings .*gc_paused", "user=root .* action=retention.change_rules .*m/.* to 365d",
	)...)
	c.checkLogs()
}

func TestForwardedDeletionIsAuditedOnceWithoutTLS(t *testing.T) {
	c := &secureCluster{testCluster: startCluster(t, clusterOptions{})}
	requireNoError(t, c.newCaller(rpc.Credentials{}).redisClient.Do(newOperationContext(t), "DELPREFIX", "m/").Err())
	c.checkAuditRecords(`user="" allowed=true protocol=resp`)
}
