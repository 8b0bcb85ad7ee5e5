package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

// operationInput is the data of one size class. Single-key operations use the first key.
type operationInput struct {
	prefix []byte
	keys   [][]byte
	value  []byte
}

// interfaceCalls maps the names of operations to their calls on one interface.
type interfaceCalls map[string]func(ctx context.Context) error

var (
	interfaceNames = []string{"Go", "gRPC", "RESP", "CLI"}
	// Reads come first, while each key has one version.
	operationNames = []string{"get", "batch-get", "scan", "put", "swap", "batch-write", "delete", "delete-range"}
)

// BenchmarkOperations times one caller of each operation on each interface. Batches and scans have 1,000 small values or 8 large ones.
func BenchmarkOperations(b *testing.B) {
	cluster, goClient := startBenchmarkCluster(b)
	for _, size := range []struct{ valueSize, keyCount int }{{128, 1000}, {1 << 20, 8}} {
		// The values are text, which the command line's JSON holds without escapes.
		random := make([]byte, size.valueSize/2)
		_, _ = rand.Read(random)
		input := operationInput{prefix: fmt.Appendf(nil, "40/%d/", size.valueSize), value: hex.AppendEncode(nil, random)}
		for index := range size.keyCount {
			input.keys = append(input.keys, fmt.Appendf(nil, "%s%04d", input.prefix, index))
		}
		callsByInterface := map[string]interfaceCalls{
			"Go": input.listGoCalls(goClient), "gRPC": input.listGRPCCalls(tierkvv1.NewKVClient(dialGRPC(b, cluster.Nodes[0]))),
			"RESP": input.listRESPCalls(dialRedis(b, cluster.Nodes[0])), "CLI": input.listCommands(cluster),
		}
		if err := callsByInterface["Go"]["batch-write"](b.Context()); err != nil {
			b.Fatal(err)
		}
		for _, operationName := range operationNames {
			for _, interfaceName := range interfaceNames {
				if call := callsByInterface[interfaceName][operationName]; call != nil {
					b.Run(fmt.Sprintf("size=%d/%s/%s", size.valueSize, operationName, interfaceName), func(b *testing.B) {
						runCallers(b, 1, 0, func(ctx context.Context, _ []byte) error { return call(ctx) })
					})
				}
			}
		}
	}
}

// dropResult keeps only the error of a call.
func dropResult[Result any](_ Result, err error) error { return err }

func (i operationInput) listGoCalls(c *client.Client) interfaceCalls {
	var writes []client.Write
	for _, key := range i.keys {
		writes = append(writes, client.Write{Key: key, Value: i.value})
	}
	return interfaceCalls{
		"batch-write": func(ctx context.Context) error { return dropResult(c.BatchWrite(ctx, writes)) },
		"batch-get":   func(ctx context.Context) error { return dropResult(c.BatchGet(ctx, i.keys)) },
		"scan": func(ctx context.Context) (err error) {
			for _, entryErr := range c.Scan(ctx, client.ScanOptions{Prefix: i.prefix}) {
				err = errors.Join(err, entryErr)
			}
			return err
		},
		"put":          func(ctx context.Context) error { return c.Put(ctx, i.keys[0], i.value) },
		"get":          func(ctx context.Context) error { return dropResult(c.Get(ctx, i.keys[0])) },
		"swap":         func(ctx context.Context) error { return c.PutIf(ctx, i.keys[0], i.value, client.RequireValue(i.value)) },
		"delete":       func(ctx context.Context) error { return c.Delete(ctx, i.keys[0]) },
		"delete-range": func(ctx context.Context) error { return c.DeletePrefix(ctx, i.prefix) },
	}
}

func (i operationInput) listGRPCCalls(c tierkvv1.KVClient) interfaceCalls {
	batch, put := &tierkvv1.BatchWriteRequest{}, &tierkvv1.PutRequest{Key: i.keys[0], Value: i.value}
	for _, key := range i.keys {
		batch.Writes = append(batch.Writes, &tierkvv1.Write{Kind: &tierkvv1.Write_Put{Put: &tierkvv1.PutRequest{Key: key, Value: i.value}}})
	}
	swap := &tierkvv1.PutRequest{Key: i.keys[0], Value: i.value, Condition: &tierkvv1.Condition{Kind: &tierkvv1.Condition_Equals{Equals: i.value}}}
	checkResults := func(response interface{ GetResults() []*tierkvv1.Result }, err error) error {
		for _, result := range response.GetResults() {
			if result.GetCode() != 0 {
				return errors.New(result.GetMessage())
			}
		}
		return err
	}
	return interfaceCalls{
		"batch-write": func(ctx context.Context) error { return checkResults(c.BatchWrite(ctx, batch)) },
		"batch-get": func(ctx context.Context) error {
			return checkResults(c.BatchGet(ctx, &tierkvv1.BatchGetRequest{Keys: i.keys}))
		},
		"scan": func(ctx context.Context) error {
			for request := (&tierkvv1.ScanRequest{Prefix: i.prefix}); ; {
				page, err := c.Scan(ctx, request)
				if request.Start = page.GetResumeKey(); len(request.GetStart()) == 0 {
					return err
				}
			}
		},
		"put":  func(ctx context.Context) error { return dropResult(c.Put(ctx, put)) },
		"get":  func(ctx context.Context) error { return dropResult(c.Get(ctx, &tierkvv1.GetRequest{Key: i.keys[0]})) },
		"swap": func(ctx context.Context) error { return dropResult(c.Put(ctx, swap)) },
		"delete": func(ctx context.Context) error {
			return dropResult(c.Delete(ctx, &tierkvv1.DeleteRequest{Key: i.keys[0]}))
		},
		"delete-range": func(ctx context.Context) error {
			return dropResult(c.DeleteRange(ctx, &tierkvv1.DeleteRangeRequest{Prefix: i.prefix}))
		},
	}
}

// listRESPCalls has no scan, and its batch write is a pipeline.
func (i operationInput) listRESPCalls(c *redis.Client) interfaceCalls {
	newCall := func(arguments ...any) func(context.Context) error {
		return func(ctx context.Context) error { return c.Do(ctx, arguments...).Err() }
	}
	multiGet := []any{"MGET"}
	for _, key := range i.keys {
		multiGet = append(multiGet, key)
	}
	return interfaceCalls{
		"batch-write": func(ctx context.Context) error { return setPipelined(ctx, c, i.keys, i.value) },
		"batch-get":   newCall(multiGet...), "put": newCall("SET", i.keys[0], i.value), "get": newCall("GET", i.keys[0]),
		"swap": newCall("SET", i.keys[0], i.value, "IFEQ", i.value), "delete": newCall("DEL", i.keys[0]), "delete-range": newCall("DELPREFIX", i.prefix),
	}
}

func setPipelined(ctx context.Context, c *redis.Client, keys [][]byte, value []byte) error {
	pipeline := c.Pipeline()
	for _, key := range keys {
		pipeline.Do(ctx, "SET", key, value)
	}
	return dropResult(pipeline.Exec(ctx))
}

// listCommands includes the start of the process. A large expected value does not fit in an argument, so the swap is a batch of one.
func (i operationInput) listCommands(cluster *devcluster.Cluster) interfaceCalls {
	newCall := func(input []byte, arguments ...string) func(context.Context) error {
		return func(ctx context.Context) error {
			command := exec.CommandContext(ctx, cluster.Nodes[0].Command[0], append(arguments, "--endpoints", strings.Join(cluster.GetEndpoints(), ","))...)
			command.Stdin = bytes.NewReader(input)
			return dropResult(command.Output())
		}
	}
	var writes []byte
	for _, key := range i.keys {
		writes = fmt.Appendf(writes, `{"key":%q,"value":%q}`+"\n", key, i.value)
	}
	key, prefix := string(i.keys[0]), string(i.prefix)
	return interfaceCalls{
		"batch-write": newCall(writes, "batch", "write"), "batch-get": newCall(bytes.Join(i.keys, []byte("\n")), "batch", "get"),
		"scan": newCall(nil, "scan", "--prefix", prefix), "put": newCall(i.value, "put", key, "--file", "-"), "get": newCall(nil, "get", key),
		"swap":   newCall(fmt.Appendf(nil, `{"key":%q,"value":%q,"if_value":%[2]q}`, key, i.value), "batch", "write"),
		"delete": newCall(nil, "delete", key), "delete-range": newCall(nil, "delete-range", "--prefix", prefix),
	}
}

// BenchmarkIngest compares the put rates of Writers, batch writes and RESP pipelines, with distinct keys in six ranges. One operation is one put.
func BenchmarkIngest(b *testing.B) {
	const batchLength = 1000
	cluster, goClient := startBenchmarkCluster(b)
	value, redisClient := make([]byte, 128), dialRedis(b, cluster.Nodes[0])
	_, _ = rand.Read(value)
	for _, callerCount := range []int{1, 16} {
		runIngest := func(name string, writeKeys func(ctx context.Context, callerIndex int, keys [][]byte) error, finish func(b *testing.B)) {
			b.Run(fmt.Sprintf("callers=%d/%s", callerCount, name), func(b *testing.B) {
				var callers errgroup.Group
				for callerIndex := range callerCount {
					callers.Go(func() (err error) {
						for first := callerIndex * batchLength; first < b.N && err == nil; first += callerCount * batchLength {
							keys := make([][]byte, min(batchLength, b.N-first))
							for offset := range keys {
								keys[offset] = fmt.Appendf(getBenchmarkKey(int64(first+offset)), "/%d", first+offset)
							}
							err = writeKeys(b.Context(), callerIndex, keys)
						}
						return err
					})
				}
				if err := callers.Wait(); err != nil {
					b.Fatal(err)
				}
				finish(b)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "puts/s")
			})
		}
		writers := make([]*client.Writer, callerCount)
		for index := range writers {
			writers[index] = goClient.NewWriter(client.WriterOptions{})
		}
		runIngest("Writer", func(ctx context.Context, callerIndex int, keys [][]byte) (err error) {
			for _, key := range keys {
				err = errors.Join(err, writers[callerIndex].Put(ctx, key, value, 0))
			}
			return err
		}, func(b *testing.B) {
			for _, writer := range writers {
				if err := writer.Flush(b.Context()); err != nil {
					b.Fatal(err)
				}
			}
		})
		runIngest("BatchWrite", func(ctx context.Context, _ int, keys [][]byte) error {
			writes := make([]client.Write, len(keys))
			for index, key := range keys {
				writes[index] = client.Write{Key: key, Value: value}
			}
			return dropResult(goClient.BatchWrite(ctx, writes))
		}, func(*testing.B) {})
		runIngest("RESP", func(ctx context.Context, _ int, keys [][]byte) error {
			return setPipelined(ctx, redisClient, keys, value)
		}, func(*testing.B) {})
	}
}
