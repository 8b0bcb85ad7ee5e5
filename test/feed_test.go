package test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/version"
)

func TestFeedCommands(t *testing.T) {
	c, directory := startCluster(t, clusterOptions{clusterVersion: version.PreviousCluster}), t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "damaged"), []byte("tierkv-cursor-1:AAAAAAAA"), 0o600))
	runLine := func(commandLine string) commandResult {
		return c.tryCommand(strings.Fields(strings.ReplaceAll(commandLine, "DIR", directory))...)
	}
	for _, step := range []struct {
		commandLine string
		exitCode    int
		pattern     string
	}{
		{"feed create a/b", 2, "feed name"},
		{"feed create fraud --prefix m/", 0, "Created feed fraud"},
		{"feed create fraud --prefix m/", 2, "already exists"},
		{"put m/1 old", 0, ""},
		{"snapshot create base --ttl 1h", 0, ""},
		{"put --hex 6d2fff 00ff", 0, ""},
		{"delete m/1", 0, ""},
		{"feed read fraud", 2, "--cursor-file"},
		{"feed read fraud --cursor-file DIR/missing/a", 2, "--cursor-file"},
		{"feed read fraud --cursor-file DIR/damaged", 2, "checksum"},
		{"feed read fraud --cursor-file DIR/a --part 0/2", 2, "--part"},
		{"feed read fraud --cursor-file DIR/a --prefix m", 2, "records only the keys"},
		{"feed read other --cursor-file DIR/a", 2, "no feed is named"},
		{"feed read fraud --cursor-file DIR/a --json", 0,
			`^{"key":"m/1","value":"old","sequence":\d+}\n{"key_hex":"6d2fff","value_hex":"00ff","sequence":\d+}\n{"key":"m/1","delete":true,"sequence":\d+}\n$`},
		{"feed read fraud --cursor-file DIR/a --json", 0, "^$"},
		{"feed read fraud --cursor-file DIR/a --part 1/2", 2, "belongs to part 1/1"},
		{"range tier --evict", 0, ""},
		{"range compact", 0, ""},
		{"gc run --grace 0s", 1, `stay for the snapshots \["base"\]`},
		{"feed read fraud --cursor-file DIR/b --from-snapshot base --hex", 0, `^\d+\tput\t6d2fff\t00ff\n\d+\tdelete\t6d2f31\n$`},
	} {
		result := runLine(step.commandLine)
		if result.exitCode != step.exitCode || !regexp.MustCompile(step.pattern).MatchString(result.output+result.errorOutput) {
			t.Fatalf("%s gave %+v, expected exit code %d and %q", step.commandLine, result, step.exitCode, step.pattern)
		}
	}
	// A consumer waits only briefly for its report, and the list only briefly for the bucket.
	waitUntil(t, func() error {
		runLine("feed read fraud --cursor-file DIR/b").requireSuccess(t)
		pattern := regexp.MustCompile(`"name":"fraud","prefix":"m/".*"state":"active","retained_bytes":[1-9].*"name":"b","part":"1/1"`)
		if list := c.runCommand("feed", "list", "--json"); !pattern.MatchString(list) {
			return fmt.Errorf("feed list printed %s, expected %q", list, pattern)
		}
		return nil
	})
	lines := runLine("feed read fraud --cursor-file DIR/c --json").requireSuccess(t)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "lines"), []byte(lines), 0o600))
	runLine("batch write --file DIR/lines").requireSuccess(t)
	requireNoError(t, c.connectClient(c.GetEndpoints()...).DeleteRange(newOperationContext(t), []byte("a"), []byte("m/2")))
	if output := runLine("feed read fraud --cursor-file DIR/c --json").output; !strings.Contains(output, `{"span":"deleted","start":"m/","end":"m/2","sequence":`) {
		t.Errorf("the changes are %s, expected a span change", output)
	}

	c.runCommand("range", "tier")
	c.runCommand("config", "set", "feed_retention", "1s")
	waitUntil(t, func() error {
		requireNoError(t, os.RemoveAll(filepath.Join(directory, "d")))
		if result := runLine("feed read fraud --cursor-file DIR/d"); result.exitCode != 1 || !strings.Contains(result.errorOutput, "has a gap") {
			return fmt.Errorf("the read gave %+v, expected a gap", result)
		}
		return nil
	})
	reader, err := c.connectClient(c.GetEndpoints()...).OpenFeed(newOperationContext(t), "fraud", client.FeedOptions{})
	requireNoError(t, err)
	_, goErr := readFeedKeys(t, reader)
	stream, err := tierkvv1.NewKVClient(dialGRPC(t, c.Nodes[1])).ReadFeed(newOperationContext(t), &tierkvv1.ReadFeedRequest{Name: "fraud"})
	for err == nil {
		_, err = stream.Recv()
	}
	if !errors.Is(goErr, client.ErrFeedGap) || status.Code(err) != codes.OutOfRange {
		t.Errorf("Go gave %v and gRPC %v, expected ErrFeedGap and OUT_OF_RANGE", goErr, err)
	}
	if first, second := runLine("feed delete fraud"), runLine("feed delete fraud"); first.exitCode != 0 || second.exitCode != 1 {
		t.Errorf("the deletions gave %+v and %+v, expected the exit codes 0 and 1", first, second)
	}
}

// readFeedKeys reads until an error, and omits io.EOF.
func readFeedKeys(t *testing.T, reader *client.FeedReader) (keys []string, _ error) {
	defer reader.Close()
	for ctx := newOperationContext(t); ; {
		changes, err := reader.ReadBatch(ctx)
		if errors.Is(err, io.EOF) {
			return keys, nil
		} else if err != nil {
			return keys, err
		}
		for _, change := range changes {
			keys = append(keys, string(change.Key))
		}
	}
}

func TestFeedCallsFollowTheCallersRights(t *testing.T) {
	c := startSecureCluster(t)
	user, _ := c.createUser("fraud", "read", "m/1")
	requireNoError(t, c.root.connectClient())
	requireNoError(t, c.root.goClient.CreateFeed(newOperationContext(t), "meters", []byte("m/")))
	c.root.runCommand("put", "m/1", "allowed")
	c.root.runCommand("put", "m/2", "secret")
	c.waitUntilUsersAgree()
	requireNoError(t, user.connectClient())
	ctx := metadata.NewOutgoingContext(newOperationContext(t), user.getMetadata())
	openReader := func(options client.FeedOptions) *client.FeedReader {
		reader, err := user.goClient.OpenFeed(ctx, "meters", options)
		requireNoError(t, err)
		return reader
	}
	readStream := func(stream tierkvv1.KV_ReadFeedClient, err error) (keys []string, _ error) {
		for err == nil {
			var response *tierkvv1.ReadFeedResponse
			response, err = stream.Recv()
			for _, change := range response.GetChanges() {
				keys = append(keys, string(change.GetKey()))
			}
		}
		return keys, err
	}

	goKeys, goErr := readFeedKeys(t, openReader(client.FeedOptions{Prefix: []byte("m/1")}))
	keys, err := readStream(user.grpcClient.ReadFeed(ctx, &tierkvv1.ReadFeedRequest{Name: "meters", Prefix: []byte("m/1")}))
	if goErr != nil || !errors.Is(err, io.EOF) || !slices.Equal(slices.Concat(goKeys, keys), []string{"m/1", "m/1"}) {
		t.Errorf("Go gave %q and %v, and gRPC %q and %v, expected only the allowed key", goKeys, goErr, keys, err)
	}
	requireDenials := func(reader *client.FeedReader, stream tierkvv1.KV_ReadFeedClient, err error) {
		t.Helper()
		goKeys, goErr := readFeedKeys(t, reader)
		keys, err := readStream(stream, err)
		if !errors.Is(goErr, client.ErrPermissionDenied) || status.Code(err) != codes.PermissionDenied || slices.ContainsFunc(slices.Concat(goKeys, keys), func(key string) bool { return key != "m/1" }) {
			t.Errorf("Go gave %q and %v, and gRPC %q and %v, expected denials", goKeys, goErr, keys, err)
		}
	}
	stream, err := user.grpcClient.ReadFeed(ctx, &tierkvv1.ReadFeedRequest{Name: "meters"})
	requireDenials(openReader(client.FeedOptions{}), stream, err)
	if _, err := user.grpcClient.CreateFeed(ctx, &tierkvv1.CreateFeedRequest{Name: "other"}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("CreateFeed without the right gave %v", err)
	}
	user.checkCommandFails(3, "admin right", "feed", "delete", "meters")

	reader := openReader(client.FeedOptions{Prefix: []byte("m/1"), ShouldFollow: true})
	stream, err = user.grpcClient.ReadFeed(ctx, &tierkvv1.ReadFeedRequest{Name: "meters", Prefix: []byte("m/1"), Follow: true})
	requireNoError(t, err)
	_, err = stream.Recv()
	c.root.runCommand("user", "revoke", "fraud", "read", "--prefix", "m/1")
	c.waitUntilUsersAgree()
	c.root.runCommand("put", "m/1/later", "secret")
	requireDenials(reader, stream, err)
	c.checkAuditRecords("user=fraud allowed=false .* action=feed.create .*other", "user=fraud allowed=false .* action=feed.delete .*meters",
		"user=root .* action=feed.create .*meters")
}

func TestMirrorExampleFollowsThroughKills(t *testing.T) {
	skipUnlessLong(t)
	source := startCluster(t, clusterOptions{})
	target, directory := startAdditionalCluster(t, clusterOptions{}), t.TempDir()
	program, logPath := filepath.Join(directory, "mirror"), filepath.Join(directory, "log")
	if output, err := exec.Command("go", "build", "-o", program, "../examples/mirror").CombinedOutput(); err != nil {
		t.Fatalf("build the example: %v\n%s", err, output)
	}
	log, err := os.Create(logPath)
	requireNoError(t, err)
	defer log.Close()
	startMirror := func() (kill func()) {
		command := exec.Command(program, "-feed", "standby", "-cursor-file", filepath.Join(directory, "cursor"),
			"-source", strings.Join(source.GetEndpoints(), ","), "-target", strings.Join(target.GetEndpoints(), ","))
		command.Stdout, command.Stderr = log, log
		requireNoError(t, command.Start())
		kill = func() { _, _ = command.Process.Kill(), command.Wait() }
		t.Cleanup(kill)
		return kill
	}
	sourceClient, round := source.connectClient(source.GetEndpoints()...), 0
	writeRound := func() {
		round++
		writer := sourceClient.NewWriter(client.WriterOptions{})
		for meter := range 500 {
			requireNoError(t, writer.Put(newOperationContext(t), fmt.Appendf(nil, "m/%03d/%d", meter, round%3), fmt.Append(nil, round), 0))
		}
		requireNoError(t, writer.Close())
		// After an unknown outcome, the clusters must still agree.
		_ = sourceClient.DeleteRange(newOperationContext(t), fmt.Appendf(nil, "m/%02d", round), fmt.Appendf(nil, "m/%02d5", round))
	}
	waitForEquality := func() {
		waitUntil(t, func() error {
			output, _ := os.ReadFile(logPath)
			if expected, actual := source.runCommand("scan", "--prefix", "m/"), target.runCommand("scan", "--prefix", "m/"); expected != actual || !strings.Contains(string(output), " changes, lag ") {
				return fmt.Errorf("the source has %d bytes of entries and the target %d; the mirror printed:\n%s", len(expected), len(actual), output)
			}
			return nil
		})
	}

	writeRound()
	target.runCommand("put", "m/extra", "is deleted by the copy")
	target.runCommand("put", "other/target", "stays")
	source.runCommand("put", "other/source", "is not copied")
	source.runCommand("feed", "create", "standby", "--prefix", "m/")
	killMirror := startMirror()
	writeRound()
	waitForEquality()
	source.runCommand("range", "split", "m/200")
	source.killNodes(source.findLeader("m/300"))
	target.killNodes(target.findLeader("m/300"))
	writeRound()
	killMirror()
	writeRound()
	source.runCommand("range", "tier")
	startMirror()
	writeRound()
	waitForEquality()
	if keys := target.runCommand("scan", "--prefix", "other/"); !strings.Contains(keys, "other/target") || strings.Contains(keys, "other/source") {
		t.Errorf("outside the feed the target has %q, expected only its own key", keys)
	}
}

func TestRevocationEndsFeedStreamsThatDoNotReceive(t *testing.T) {
	const streamLimit = 8
	acquireClusterSlot(t)
	c := openSecureCluster(t, makeTestDirectory(t), 0, "--memory-limit", "512MiB")
	user, _ := c.createUser("fraud", "read", "m/")
	c.root.runCommand("feed", "create", "meters")
	requireNoError(t, c.root.connectClient())
	// The first value fills a stream's window, and the send of a later one blocks.
	for index := range 3 {
		requireNoError(t, c.root.goClient.Put(newOperationContext(t), fmt.Appendf(nil, "m/%d", index), make([]byte, 2<<20)))
	}
	c.waitUntilUsersAgree()
	connection, err := grpc.NewClient("passthrough:///"+c.Nodes[0].Address, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(user.newTLSConfig())), grpc.WithStaticStreamWindowSize(1<<16))
	requireNoError(t, err)
	defer connection.Close()
	openStream := func(service tierkvv1.KVClient) error {
		stream, err := service.ReadFeed(t.Context(), &tierkvv1.ReadFeedRequest{Name: "meters", Prefix: []byte("m/"), Follow: true})
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	for range streamLimit {
		requireNoError(t, openStream(tierkvv1.NewKVClient(connection)))
	}
	waitUntil(t, func() error {
		if size := c.sumMetric("tierkv_feed_sent_bytes_total"); size < streamLimit*2*(2<<20) {
			return fmt.Errorf("the streams have read %.0f bytes, expected two values each", size)
		}
		return nil
	})
	c.root.runCommand("user", "delete", "fraud")
	waitUntil(t, func() error { return openStream(c.root.grpcClient) })
}
