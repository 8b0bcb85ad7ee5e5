package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

var (
	mixedMemoryLimit = flag.Int("mixed-memory-limit", 256, "--memory-limit of TestAllKindsOfRequestStayWithinMemoryLimit, in MiB; the load grows with it")
	mixedDuration    = flag.Duration("mixed-duration", 8*time.Second, "least duration of that test's load")
	mixedKinds       = flag.String("mixed-kinds", "", "regular expression that selects that test's kinds of request")
)

const largeKeyCount, smallKeyCount = 8, 4000

var errWrongValue = errors.New("a read returned a value that was never written")

// requestKind is one kind of request of a mixedLoad. Each of callerCount goroutines repeats send.
type requestKind struct {
	name        string
	callerCount int
	send        func(ctx context.Context, callerIndex int) error
}

// mixedLoad has connections to one node, which also leads the only range of user keys.
type mixedLoad struct {
	*testCluster
	node                   *devcluster.Node
	scale                  int
	largeValue, smallValue []byte
	goClients              []*client.Client
	grpcClients            []tierkvv1.KVClient
	redisClient            *redis.Client
}

func formatKey(prefix string, index int) []byte {
	return fmt.Appendf(nil, "%s%04d/%02d", prefix, index/100, index%100)
}

func formatKeys(prefix string, firstIndex, count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, formatKey(prefix, firstIndex+index))
	}
	return keys
}

func newWrites(keys [][]byte, value []byte, condition client.Condition) (writes []client.Write) {
	for _, key := range keys {
		writes = append(writes, client.Write{Key: key, Value: value, Condition: condition})
	}
	return writes
}

func newBatchWriteRequest(keys [][]byte, value []byte) *tierkvv1.BatchWriteRequest {
	request := new(tierkvv1.BatchWriteRequest)
	for _, key := range keys {
		request.Writes = append(request.Writes, &tierkvv1.Write{Kind: &tierkvv1.Write_Put{Put: &tierkvv1.PutRequest{Key: key, Value: value}}})
	}
	return request
}

func checkValue(actual, expected []byte, err error) error {
	if err == nil && !bytes.Equal(actual, expected) {
		return errWrongValue
	}
	return err
}

// checkResults returns nil if any result is a success. A nil expected is for writes.
func checkResults(results []*tierkvv1.Result, expected []byte, err error) error {
	hasSuccess := false
	for _, result := range results {
		if result.GetCode() != 0 {
			err = status.Error(codes.Code(result.GetCode()), result.GetMessage())
		} else if hasSuccess = true; !bytes.Equal(result.GetValue(), expected) {
			return errWrongValue
		}
	}
	if hasSuccess {
		return nil
	}
	return err
}

func startMixedLoad(t *testing.T, memoryLimitMiB int) *mixedLoad {
	l := &mixedLoad{scale: max(memoryLimitMiB/256, 1), largeValue: make([]byte, client.MaxValueSize), smallValue: make([]byte, 600)}
	_, _ = rand.Read(l.largeValue)
	_, _ = rand.Read(l.smallValue)
	l.testCluster = startCluster(t, clusterOptions{
		settings: []string{"auto_split=false", "disk_limit=1GiB"}, nodeArguments: []string{"--memory-limit", fmt.Sprint(memoryLimitMiB, "MiB")},
	})
	l.runCommand("key-group", "set", "--prefix", "cold/", "--components", "2")
	requireNoError(t, l.client.CreateFeed(newOperationContext(t), "all", nil))
	for _, tier := range []string{"cold", "hot"} {
		for _, key := range formatKeys(tier+"/large", 0, largeKeyCount) {
			requireNoError(t, l.client.Put(newOperationContext(t), key, l.largeValue))
		}
		results, err := l.client.BatchWrite(newOperationContext(t), newWrites(formatKeys(tier+"/small", 0, smallKeyCount), l.smallValue, client.Condition{}))
		if requireNoError(t, errors.Join(append(results, err)...)); tier == "cold" {
			l.runCommand("range", "tier", "--evict")
		}
	}
	l.node = l.findLeader("hot")
	for range 40 * l.scale {
		l.goClients = append(l.goClients, l.connectClient(l.node.Address))
		l.grpcClients = append(l.grpcClients, tierkvv1.NewKVClient(dialGRPC(t, l.node)))
	}
	l.redisClient = redis.NewClient(&redis.Options{
		Addr: l.node.RESPAddress, MaxRetries: -1, PoolSize: 1100 * l.scale, ReadTimeout: operationTimeout, ContextTimeoutEnabled: true,
	})
	t.Cleanup(func() { _ = l.redisClient.Close() })
	return l
}

func (l *mixedLoad) getGoClient(index int) *client.Client { return l.goClients[index%len(l.goClients)] }

func (l *mixedLoad) getGRPCClient(index int) tierkvv1.KVClient {
	return l.grpcClients[index%len(l.grpcClients)]
}

func getStoredKey(sizeName string, index, keyCount int) []byte {
	return formatKey([]string{"cold/", "hot/"}[index%2]+sizeName, index/2%keyCount)
}

func (l *mixedLoad) listGoKinds() []requestKind {
	var importCount atomic.Int64
	return []requestKind{
		{"go-large-put", 40, func(ctx context.Context, i int) error {
			return l.getGoClient(i).Put(ctx, formatKey("go/large", i%largeKeyCount), l.largeValue)
		}},
		{"go-batch-write", 40, func(ctx context.Context, i int) error {
			results, err := l.getGoClient(i).BatchWrite(ctx, newWrites(formatKeys("go/small", i*2000, 2000), l.smallValue, client.Condition{}))
			if err != nil {
				return err
			}
			return results[0]
		}},
		{"go-large-get", 40, func(ctx context.Context, i int) error {
			value, err := l.getGoClient(i).Get(ctx, getStoredKey("large", i, largeKeyCount))
			return checkValue(value, l.largeValue, err)
		}},
		{"go-batch-get", 20, func(ctx context.Context, i int) error {
			results, err := l.getGoClient(i).BatchGet(ctx, formatKeys([]string{"cold/small", "hot/small"}[i%2], 0, smallKeyCount))
			if err != nil {
				return err
			}
			return checkValue(results[0].Value, l.smallValue, results[0].Err)
		}},
		{"go-scan", 10, func(ctx context.Context, i int) error {
			for entry, err := range l.getGoClient(i).Scan(ctx, client.ScanOptions{Prefix: []byte([]string{"cold/small", "hot/small"}[i%2])}) {
				if err := checkValue(entry.Value, l.smallValue, err); err != nil {
					return err
				}
			}
			return nil
		}},
		{"go-atomic", 40, func(ctx context.Context, i int) error {
			_, err := l.getGoClient(i).WriteAtomically(ctx, newWrites(formatKeys("cold/small", i*100%smallKeyCount, 32), l.smallValue, client.RequirePresent()))
			return err
		}},
		{"go-feed", 4, func(ctx context.Context, i int) error {
			reader, err := l.getGoClient(i).OpenFeed(ctx, "all", client.FeedOptions{})
			if err == nil {
				defer reader.Close()
				_, err = reader.ReadBatch(ctx)
			}
			return err
		}},
		{"go-import", 1, func(ctx context.Context, i int) error {
			prefix := fmt.Sprint("import/", importCount.Add(1), "/")
			return l.getGoClient(i).Import(ctx, client.ImportOptions{Prefix: []byte(prefix), AllowDeletedKeys: true}, func(yield func(client.Entry, error) bool) {
				for index := 0; index < 5000 && yield(client.Entry{Key: formatKey(prefix, index), Value: l.largeValue[index*800:][:800]}, nil); index++ {
				}
			})
		}},
	}
}

func (l *mixedLoad) listGRPCKinds() []requestKind {
	return []requestKind{
		{"grpc-large-put", 20, func(ctx context.Context, i int) error {
			return dropResult(l.getGRPCClient(i).Put(ctx, &tierkvv1.PutRequest{Key: formatKey("grpc/large", i%largeKeyCount), Value: l.largeValue}))
		}},
		{"grpc-small-put", 2000, func(ctx context.Context, i int) error {
			return dropResult(l.getGRPCClient(i).Put(ctx, &tierkvv1.PutRequest{Key: formatKey("grpc/small", i), Value: l.smallValue}))
		}},
		{"grpc-large-batch-write", 4, func(ctx context.Context, i int) error {
			response, err := l.getGRPCClient(i).BatchWrite(ctx, newBatchWriteRequest(formatKeys("grpc/large", 0, 7), l.largeValue))
			return checkResults(response.GetResults(), nil, err)
		}},
		{"grpc-small-batch-write", 10, func(ctx context.Context, i int) error {
			response, err := l.getGRPCClient(i).BatchWrite(ctx, newBatchWriteRequest(formatKeys("grpc/batch", i*2000, 2000), l.smallValue))
			return checkResults(response.GetResults(), nil, err)
		}},
		{"grpc-small-get", 4000, func(ctx context.Context, i int) error {
			response, err := l.getGRPCClient(i).Get(ctx, &tierkvv1.GetRequest{Key: getStoredKey("small", i, smallKeyCount)})
			return checkValue(response.GetValue(), l.smallValue, err)
		}},
		{"grpc-large-get", 100, func(ctx context.Context, i int) error {
			response, err := l.getGRPCClient(i).Get(ctx, &tierkvv1.GetRequest{Key: getStoredKey("large", i, largeKeyCount)})
			return checkValue(response.GetValue(), l.largeValue, err)
		}},
		{"grpc-large-batch-get", 4, func(ctx context.Context, i int) error {
			response, err := l.getGRPCClient(i).BatchGet(ctx, &tierkvv1.BatchGetRequest{Keys: formatKeys("hot/large", 0, 7)})
			return checkResults(response.GetResults(), l.largeValue, err)
		}},
		{"grpc-small-batch-get", 20, func(ctx context.Context, i int) error {
			response, err := l.getGRPCClient(i).BatchGet(ctx, &tierkvv1.BatchGetRequest{Keys: formatKeys("hot/small", 0, smallKeyCount)})
			return checkResults(response.GetResults(), l.smallValue, err)
		}},
		{"grpc-scan", 20, func(ctx context.Context, i int) error {
			return dropResult(l.getGRPCClient(i).Scan(ctx, &tierkvv1.ScanRequest{Prefix: []byte("hot/small")}))
		}},
		{"grpc-slow-feed", 4, func(ctx context.Context, i int) error {
			stream, err := l.getGRPCClient(i).ReadFeed(ctx, &tierkvv1.ReadFeedRequest{Name: "all"}, grpc.MaxCallRecvMsgSize(1<<30))
			if err == nil {
				_, err = stream.Recv()
				time.Sleep(2 * time.Second)
			}
			return err
		}},
	}
}

func (l *mixedLoad) listRedisKinds() []requestKind {
	return []requestKind{
		{"redis-large-set", 20, func(ctx context.Context, i int) error {
			return l.redisClient.Set(ctx, string(formatKey("redis/large", i%largeKeyCount)), l.largeValue, 0).Err()
		}},
		{"redis-large-get", 20, func(ctx context.Context, i int) error {
			value, err := l.redisClient.Get(ctx, string(getStoredKey("large", i, largeKeyCount))).Bytes()
			return checkValue(value, l.largeValue, err)
		}},
		{"redis-pipeline", 500, func(ctx context.Context, i int) error {
			return setPipelined(ctx, l.redisClient, formatKeys("redis/small", i*100, 100), l.smallValue)
		}},
		{"redis-read-pipeline", 500, func(ctx context.Context, i int) error {
			commands := l.redisClient.Pipeline()
			first := commands.Get(ctx, string(getStoredKey("small", 1, smallKeyCount)))
			for index := range 100 {
				commands.Get(ctx, string(getStoredKey("small", i*100+index, smallKeyCount)))
			}
			if _, err := commands.Exec(ctx); err != nil && first.Val() == "" {
				// go-redis sets no error on the commands if the node refuses the connection.
				return err
			}
			return checkValue([]byte(first.Val()), l.smallValue, first.Err())
		}},
		{"idle-connection", 1000, func(ctx context.Context, i int) error {
			// The HTTP/2 preface, and empty settings.
			address, input := l.node.Address, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
			if i%2 == 0 {
				address, input = l.node.RESPAddress, "PING\r\n"
			}
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return err
			}
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
			if _, err = io.WriteString(connection, input); err == nil {
				_ = connection.SetReadDeadline(time.Now().Add(5 * time.Second))
				_, _ = io.Copy(io.Discard, connection)
			}
			return err
		}},
	}
}

// runKinds sends all kinds at once for minDuration. The callers of a kind then end once any of them has succeeded,
// so the last kinds show that an overload leaves no memory reserved.
func (l *mixedLoad) runKinds(kinds []requestKind, minDuration time.Duration) {
	const callTimeout, retryDelay = 30 * time.Second, 500 * time.Millisecond
	var runs sync.WaitGroup
	startTime := time.Now()
	for _, kind := range kinds {
		runs.Go(func() {
			ctx, cancel := context.WithTimeout(l.t.Context(), minDuration+operationTimeout)
			defer cancel()
			var callers sync.WaitGroup
			var successCount, failureCount atomic.Int64
			var lastError atomic.Value
			lastError.Store("none")
			for index := range kind.callerCount * l.scale {
				callers.Go(func() {
					for ctx.Err() == nil {
						callContext, cancelCall := context.WithTimeout(ctx, callTimeout)
						err := kind.send(callContext, index)
						if cancelCall(); errors.Is(err, errWrongValue) {
							l.t.Errorf("%s: %v", kind.name, err)
						} else if err == nil {
							successCount.Add(1)
						} else if ctx.Err() == nil {
							failureCount.Add(1)
							lastError.Store(err.Error())
							time.Sleep(retryDelay + time.Duration(kind.callerCount)*time.Duration(index%8)*100*time.Microsecond)
						}
					}
				})
			}
			time.Sleep(minDuration)
			timelyCount := successCount.Load()
			for successCount.Load() == 0 && ctx.Err() == nil {
				time.Sleep(50 * time.Millisecond)
			}
			cancel()
			duration := time.Since(startTime).Round(time.Second)
			if callers.Wait(); successCount.Load() == 0 {
				l.t.Errorf("%s: no request succeeded", kind.name)
			}
			l.t.Logf("%s: %d successes in %s, %d failures in %s; last error: %.150s", kind.name, timelyCount, minDuration, failureCount.Load(), duration, lastError.Load())
		})
	}
	runs.Wait()
}

func TestAllKindsOfRequestStayWithinMemoryLimit(t *testing.T) {
	skipUnlessLong(t)
	l, selection := startMixedLoad(t, *mixedMemoryLimit), regexp.MustCompile(*mixedKinds)
	var kinds []requestKind
	for _, kind := range append(append(l.listGoKinds(), l.listGRPCKinds()...), l.listRedisKinds()...) {
		if selection.MatchString(kind.name) {
			kinds = append(kinds, kind)
		}
	}
	l.runKinds(kinds, *mixedDuration)
	l.checkPeakMemory(uint64(*mixedMemoryLimit)<<20, *isFullSize)
}
