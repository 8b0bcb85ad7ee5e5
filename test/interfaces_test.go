package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

// keyValueAPI is one way to reach the store. get returns client.ErrNotFound for a missing key.
type keyValueAPI struct {
	name   string
	put    func(ctx context.Context, key, value []byte) error
	get    func(ctx context.Context, key []byte) ([]byte, error)
	delete func(ctx context.Context, key []byte) error
}

func dialGRPC(t testing.TB, node *devcluster.Node) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*client.MaxBatchSize)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func dialRedis(t testing.TB, node *devcluster.Node) *redis.Client {
	connection := redis.NewClient(&redis.Options{Addr: node.RESPAddress, ReadTimeout: operationTimeout, WriteTimeout: operationTimeout, MaxRetries: -1, PoolSize: 256})
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// listNetworkAPIs returns the Go client, and gRPC and RESP through node.
func listNetworkAPIs(t testing.TB, goClient *client.Client, node *devcluster.Node) []keyValueAPI {
	service, redisClient := tierkvv1.NewKVClient(dialGRPC(t, node)), dialRedis(t, node)
	return []keyValueAPI{{name: "Go", put: goClient.Put, get: goClient.Get, delete: goClient.Delete}, {
		name: "gRPC",
		put: func(ctx context.Context, key, value []byte) error {
			_, err := service.Put(ctx, &tierkvv1.PutRequest{Key: key, Value: value})
			return err
		},
		get: func(ctx context.Context, key []byte) ([]byte, error) {
			response, err := service.Get(ctx, &tierkvv1.GetRequest{Key: key})
			if status.Code(err) == codes.NotFound {
				err = client.ErrNotFound
			}
			return response.GetValue(), err
		},
		delete: func(ctx context.Context, key []byte) error {
			_, err := service.Delete(ctx, &tierkvv1.DeleteRequest{Key: key})
			return err
		},
	}, {
		name: "RESP",
		put: func(ctx context.Context, key, value []byte) error {
			return redisClient.Set(ctx, string(key), value, 0).Err()
		},
		get: func(ctx context.Context, key []byte) ([]byte, error) {
			value, err := redisClient.Get(ctx, string(key)).Bytes()
			if errors.Is(err, redis.Nil) {
				err = client.ErrNotFound
			}
			return value, err
		},
		delete: func(ctx context.Context, key []byte) error { return redisClient.Del(ctx, string(key)).Err() },
	}}
}

func (c *testCluster) newCommandLineAPI() keyValueAPI {
	path := filepath.Join(c.t.TempDir(), "value")
	runOnKey := func(command string, key []byte, arguments ...string) ([]byte, error) {
		switch result := c.tryCommand(append([]string{command, "--hex", fmt.Sprintf("%x", key)}, arguments...)...); result.exitCode {
		case 0:
			return []byte(result.output), nil
		case 1:
			return nil, client.ErrNotFound
		default:
			return nil, fmt.Errorf("exit code %d: %s", result.exitCode, result.errorOutput)
		}
	}
	return keyValueAPI{
		name: "CLI",
		put: func(_ context.Context, key, value []byte) error {
			writeErr := os.WriteFile(path, value, 0o600)
			_, err := runOnKey("put", key, "--file", path)
			return errors.Join(writeErr, err)
		},
		get: func(_ context.Context, key []byte) ([]byte, error) { return runOnKey("get", key, "--output", "-") },
		delete: func(_ context.Context, key []byte) error {
			_, err := runOnKey("delete", key)
			return err
		},
	}
}

func TestInterfacesAgreeOnEveryKindOfValue(t *testing.T) {
	cluster := startCluster(t, clusterOptions{})
	cluster.runCommand("range", "split", "h", "p")
	ctx, apis := newOperationContext(t), []keyValueAPI{cluster.newCommandLineAPI()}
	for _, node := range cluster.Nodes[:2] {
		apis = append(apis, listNetworkAPIs(t, cluster.client, node)...)
	}
	values := map[string][]byte{
		"\x00": {}, "i\r\n\xff": []byte("\x00\r\n\xfe"), strings.Repeat("z", client.MaxKeySize): bytes.Repeat([]byte("0123"), client.MaxValueSize/4),
	}
	for index, writer := range apis {
		reader := apis[(index+1)%len(apis)]
		for key, value := range values {
			requireNoError(t, writer.put(ctx, []byte(key), value))
			if actual, err := reader.get(ctx, []byte(key)); err != nil || !bytes.Equal(actual, value) {
				t.Fatalf("%s read %d bytes and %v after %s wrote %d bytes", reader.name, len(actual), err, writer.name, len(value))
			}
			requireNoError(t, writer.delete(ctx, []byte(key)))
			if _, err := reader.get(ctx, []byte(key)); !errors.Is(err, client.ErrNotFound) {
				t.Fatalf("%s returned %v after %s deleted the key", reader.name, err, writer.name)
			}
		}
		if writer.put(ctx, []byte("k"), make([]byte, client.MaxValueSize+1)) == nil || writer.put(ctx, nil, nil) == nil {
			t.Errorf("%s accepted an invalid put", writer.name)
		}
	}
	checkOperationalEndpoints(t, cluster.Nodes[0])
}

func checkOperationalEndpoints(t *testing.T, node *devcluster.Node) {
	ctx, connection := newOperationContext(t), dialGRPC(t, node)
	waitUntil(t, func() error {
		if health, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, nil); health.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
			return fmt.Errorf("health is %v: %w", health, err)
		}
		return nil
	})
	reflection, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(ctx)
	requireNoError(t, err)
	requireNoError(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "tierkv.v1.KV"},
	}))
	if response, err := reflection.Recv(); len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Errorf("reflection returned %v and %v", response, err)
	}
	for path, expected := range map[string]string{"/": "<title>tierkv", "/status.json": `"range_count":`, "/metrics": "\ntierkv_", "/healthz": "ok", "/readyz": "ok", "/debug/pprof/": "goroutine"} {
		response, err := http.Get("http://" + node.HTTPAddress + path)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != http.StatusOK || !strings.Contains(string(body), expected) {
			t.Errorf("%s returned %s without %q", path, response.Status, expected)
		}
	}
}

func TestScansAgreeAcrossRangesAndTiers(t *testing.T) {
	cluster := startCluster(t, clusterOptions{})
	cluster.runCommand("range", "split", "k/1000", "k/1000a", "k/1000b", "k/2500")
	ctx, writer := newOperationContext(t), cluster.client.NewWriter(client.WriterOptions{})
	var expected []string
	for index := range 4000 {
		key := fmt.Sprintf("k/%04d", index)
		requireNoError(t, writer.Put(ctx, []byte(key), bytes.Repeat([]byte(key), 200), 0))
		if index%7 != 0 {
			expected = append(expected, key)
		}
	}
	requireNoError(t, writer.Flush(ctx))
	cluster.runCommand("range", "tier", "--end", "k/2500", "--evict")
	for index := 0; index < 4000; index += 7 {
		requireNoError(t, writer.Delete(ctx, fmt.Appendf(nil, "k/%04d", index), 0))
	}
	requireNoError(t, writer.Close())
	service := tierkvv1.NewKVClient(dialGRPC(t, cluster.Nodes[1]))
	for _, isReverse := range []bool{false, true} {
		keysByAPI := map[string][]string{"gRPC": scanOverGRPC(t, service, &tierkvv1.ScanRequest{Prefix: []byte("k/"), Reverse: isReverse})}
		for entry, err := range cluster.client.Scan(ctx, client.ScanOptions{Reverse: isReverse}) {
			requireNoError(t, err)
			keysByAPI["Go"] = append(keysByAPI["Go"], string(entry.Key))
		}
		for line := range strings.Lines(cluster.runCommand("scan", "--json", fmt.Sprint("--reverse=", isReverse))) {
			keysByAPI["CLI"] = append(keysByAPI["CLI"], decodeJSON[map[string]string](t, line)["key"])
		}
		for _, name := range []string{"Go", "gRPC", "CLI"} {
			if !slices.Equal(keysByAPI[name], expected) {
				t.Errorf("%s scan (reverse %t) returned %d keys that differ from the %d expected", name, isReverse, len(keysByAPI[name]), len(expected))
			}
		}
		slices.Reverse(expected)
	}
}

func scanOverGRPC(t *testing.T, service tierkvv1.KVClient, request *tierkvv1.ScanRequest) (keys []string) {
	for {
		response, err := service.Scan(newOperationContext(t), request)
		requireNoError(t, err)
		for _, entry := range response.GetEntries() {
			keys = append(keys, string(entry.GetKey()))
		}
		switch resumeKey := response.GetResumeKey(); {
		case len(resumeKey) == 0:
			return keys
		case request.GetReverse():
			request.End = resumeKey
		default:
			request.Start = resumeKey
		}
	}
}

// Each pipeline has exactly one right answer, which a write that a failover repeats or reorders would change.
func TestForwardedPipelinesSurviveEveryKindOfStop(t *testing.T) {
	skipUnlessLong(t)
	cluster := startCluster(t, clusterOptions{})
	cluster.runCommand("range", "split", "2", "4", "6")
	redisClient := dialRedis(t, cluster.Nodes[0])
	var roundCount atomic.Int64
	var isStopping atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopping.Store(true)
	for workerIndex := range 8 {
		workers.Go(func() {
			for round := 0; !isStopping.Load(); round++ {
				ctx, cancel := context.WithTimeout(t.Context(), operationTimeout)
				key, pipeline := fmt.Sprint(workerIndex, "/", round), redisClient.Pipeline()
				first, second := pipeline.SetNX(ctx, key, "first", 0), pipeline.SetNX(ctx, key, "second", 0)
				value, deletedCount := pipeline.Get(ctx, key), pipeline.Del(ctx, key, key)
				if _, err := pipeline.Exec(ctx); err != nil || !first.Val() || second.Val() || value.Val() != "first" || deletedCount.Val() != 1 {
					t.Errorf("replies are %v; %v; %v; %v", first, second, value, deletedCount)
				}
				cancel()
				roundCount.Add(1)
			}
		})
	}
	waitForRounds := func() {
		target := roundCount.Load() + 200
		waitUntil(t, func() error {
			if roundCount.Load() < target {
				return errors.New("the pipelines make no progress")
			}
			return nil
		})
	}
	for _, node := range cluster.Nodes[1:] {
		for _, stop := range []func(){node.Stop, node.Kill} {
			waitForRounds()
			stop()
			waitForRounds()
			cluster.restartNodes(node)
		}
		requireNoError(t, node.Pause())
		time.Sleep(time.Second)
		waitForRounds()
		requireNoError(t, node.Resume())
		cluster.waitUntilReady()
	}
}

func TestErrorsWithoutQuorumMatchWhatHappened(t *testing.T) {
	skipUnlessLong(t)
	cluster := startCluster(t, clusterOptions{})
	remainingNode := cluster.findLeader("k")
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == remainingNode })
	apis := listNetworkAPIs(t, cluster.client, remainingNode)
	requireNoError(t, cluster.client.Put(newOperationContext(t), []byte("k"), nil))
	cluster.killNodes(others...)
	var calls sync.WaitGroup
	putErrs := make([]error, len(apis))
	for index, api := range apis {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			putErrs[index] = api.put(ctx, []byte(api.name), nil)
		})
	}
	getResult, putResult := cluster.tryCommand("get", "k", "--timeout", "1s"), cluster.tryCommand("put", "CLI", "", "--timeout", "1s")
	calls.Wait()
	if getResult.exitCode != 3 || putResult.exitCode != 3 && putResult.exitCode != 4 || slices.Contains(putErrs, nil) {
		t.Fatalf("without a quorum, get gave %+v, put gave %+v, and the other puts gave %v", getResult, putResult, putErrs)
	}
	cluster.restartNodes(others...)
	for key, isRefused := range map[string]bool{
		"Go": errors.Is(putErrs[0], client.ErrUnavailable), "gRPC": status.Code(putErrs[1]) == codes.Aborted,
		"RESP": redis.HasErrorPrefix(putErrs[2], "UNAVAILABLE"), "CLI": putResult.exitCode == 3,
	} {
		if _, err := cluster.client.Get(newOperationContext(t), []byte(key)); isRefused && !errors.Is(err, client.ErrNotFound) {
			t.Errorf("the put that %s refused has the read result %v", key, err)
		}
	}
}
