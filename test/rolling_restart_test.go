package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

func checkReadiness(ctx context.Context, node *devcluster.Node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddress+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz of %s returned %s", node.Name, response.Status)
	}
	return nil
}

// dialAllNodes returns a stock gRPC client that balances over the nodes, with no retry policy.
func (c *testCluster) dialAllNodes() tierkvv1.KVClient {
	var state resolver.State
	for _, address := range c.GetEndpoints() {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address})
	}
	addresses := manual.NewBuilderWithScheme("nodes")
	addresses.InitialState(state)
	connection, err := grpc.NewClient("nodes:///", grpc.WithResolvers(addresses), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}], "methodConfig": [{"name": [{}], "waitForReady": true}]}`))
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return tierkvv1.NewKVClient(connection)
}

// dialReadyNodes returns a stock Redis client, with its default retries, behind a load balancer that follows /readyz.
func (c *testCluster) dialReadyNodes() *redis.Client {
	connection := redis.NewClient(&redis.Options{ReadTimeout: operationTimeout, DialTimeout: operationTimeout, Dialer: func(ctx context.Context, network, _ string) (net.Conn, error) {
		for _, nodeIndex := range rand.Perm(len(c.Nodes)) {
			if node := c.Nodes[nodeIndex]; checkReadiness(ctx, node) == nil {
				return new(net.Dialer).DialContext(ctx, network, node.RESPAddress)
			}
		}
		return nil, errors.New("no node is ready")
	}})
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// startThinClients creates keys through gRPC and RESP until the returned function is called. The puts require that the key is absent,
// so one that took effect and was then repeated by its client fails.
func (c *testCluster) startThinClients() (stopAndCheck func()) {
	const workerCount = 8
	grpcClient, redisClient := c.dialAllNodes(), c.dialReadyNodes()
	var isStopped atomic.Bool
	var keyCount atomic.Int64
	workers, ctx := errgroup.WithContext(c.t.Context())
	for range workerCount / 2 {
		for protocol, createKey := range map[string]func(ctx context.Context, key string) error{
			"gRPC": func(ctx context.Context, key string) error {
				_, err := grpcClient.Put(ctx, &tierkvv1.PutRequest{Key: []byte(key), Value: []byte(key), Condition: &tierkvv1.Condition{Kind: &tierkvv1.Condition_Exists{Exists: false}}})
				return err
			},
			"RESP": func(ctx context.Context, key string) error {
				return redisClient.SetArgs(ctx, key, key, redis.SetArgs{Mode: "NX"}).Err()
			},
		} {
			workers.Go(func() error {
				for ; !isStopped.Load(); time.Sleep(time.Millisecond) {
					callContext, cancel := context.WithTimeout(ctx, operationTimeout)
					err := createKey(callContext, "thin/"+strconv.FormatInt(keyCount.Add(1), 10))
					if cancel(); err != nil {
						return fmt.Errorf("%s: %w", protocol, err)
					}
				}
				return nil
			})
		}
	}
	return func() {
		c.t.Helper()
		isStopped.Store(true)
		requireNoError(c.t, workers.Wait())
		if storedCount := strings.Count(c.runCommand("scan", "--prefix", "thin/", "--json"), "\n"); int64(storedCount) != keyCount.Load() {
			c.t.Errorf("%d keys exist, expected the %d that gRPC and RESP clients created", storedCount, keyCount.Load())
		}
		c.t.Logf("gRPC and RESP clients created %d keys", keyCount.Load())
	}
}

// The two procedures of docs/deployment.md: a script waits with `node wait-ready`, and Kubernetes with the restarted node's /readyz.
func TestRollingRestartGivesNoErrorOnAnyProtocol(t *testing.T) {
	skipUnlessLong(t)
	c := startCluster(t, clusterOptions{nodeArguments: []string{"--shutdown-delay", "200ms"}})
	c.splitLoadKeys(16)
	load, stopThinClients, data := c.startLoad(loadOptions{}), c.startThinClients(), c.newBulkData("data/", 32<<10)
	for _, waitForNode := range []func(*devcluster.Node){
		func(*devcluster.Node) { c.runCommand("node", "wait-ready", "--timeout", operationTimeout.String()) },
		func(node *devcluster.Node) { waitUntil(t, func() error { return checkReadiness(t.Context(), node) }) },
	} {
		for _, node := range c.Nodes {
			node.Stop()
			data.putBytes(2 * mebibyte)
			requireNoError(t, node.Start())
			waitForNode(node)
		}
	}
	stopThinClients()
	data.checkAllKeys()
	requireOnlyErrors(t, load.stopAndCheck())
}

func TestRestartedNodeIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	skipUnlessLong(t)
	// The retained log is an eighth of the memory limit, so the node needs a snapshot, which takes seconds.
	const missedBytes = 24 * mebibyte
	c := startCluster(t, clusterOptions{settings: []string{"snapshot_rate=12MiB", "auto_split=false"}, nodeArguments: []string{"--memory-limit", "128MiB"}})
	restarted := c.Nodes[2]
	restarted.Stop()
	c.newBulkData("data/", 32<<10).putBytes(missedBytes)
	if result := c.tryCommand("node", "wait-ready", "--timeout", "3s"); result.exitCode != 3 || !strings.Contains(result.errorOutput, "is down") {
		t.Errorf("node wait-ready gave %+v, expected exit code 3 and the node that is down", result)
	}
	requireNoError(t, restarted.Start())
	waitUntil(t, func() error { return checkReadiness(t.Context(), restarted) })
	metrics := c.getMetrics(restarted)
	if heldBytes := int64(metrics["tierkv_engine_live_bytes"] + metrics["tierkv_memtable_bytes"]); heldBytes < missedBytes {
		t.Errorf("the node is ready with %d bytes, expected the %d that it missed", heldBytes, missedBytes)
	}
}
