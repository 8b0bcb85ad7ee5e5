package bench

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

const (
	connectTimeout = 10 * time.Second
	metricsTimeout = 4 * time.Second
	balanceTimeout = 5 * time.Minute
)

// liveCluster is the Store of a running cluster. Data goes through the public client; administration has its own
// router, and so its own connections.
type liveCluster struct {
	client       *client.Client
	clientConfig client.Config
	router       *router.Router
	nodes        []system.Node
	keyGroups    keygroup.Rules
}

// RunOnCluster runs the main job on the cluster that has a node at one of the endpoints.
func RunOnCluster(ctx context.Context, endpoints []string, credentials rpc.Credentials, options Options) (report *Report, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	err = useLiveCluster(ctx, endpoints, credentials, func(store *liveCluster) error {
		report, err = Run(ctx, store, options)
		return err
	})
	return report, err
}

// useLiveCluster connects to a cluster for the duration of use.
func useLiveCluster(ctx context.Context, endpoints []string, credentials rpc.Credentials, use func(*liveCluster) error) error {
	rpc.CountFrameBytes()
	dialer, err := rpc.NewDialer(credentials)
	if err != nil {
		return err
	}
	adminRouter, err := dialer.NewRouter(endpoints)
	if err != nil {
		return err
	}
	defer adminRouter.Close()
	defer context.AfterFunc(ctx, adminRouter.Close)()
	state, err := admin.GetSystemState(adminRouter, time.Now().Add(connectTimeout))
	if err != nil {
		return err
	}
	clientConfig := client.Config{
		Endpoints: endpoints, CAFile: credentials.Files.CA, CertificateFile: credentials.Files.Certificate, KeyFile: credentials.Files.Key, Token: credentials.Token,
	}
	dataClient, err := client.Connect(ctx, clientConfig)
	if err != nil {
		return err
	}
	defer dataClient.Close()
	return use(&liveCluster{client: dataClient, clientConfig: clientConfig, router: adminRouter, nodes: state.Nodes, keyGroups: state.KeyGroups})
}

// getDeadline returns the context's deadline, or zero. Cancelling the run closes the router instead.
func getDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return deadline
}

func (c *liveCluster) NewWriter(options client.WriterOptions) Writer {
	return c.client.NewWriter(options)
}

func (c *liveCluster) Get(ctx context.Context, key []byte) ([]byte, error) {
	return c.client.Get(ctx, key)
}

func (c *liveCluster) Scan(ctx context.Context, options client.ScanOptions) iter.Seq2[client.Entry, error] {
	return c.client.Scan(ctx, options)
}

func (c *liveCluster) PlanPartitions(ctx context.Context, prefix []byte, count int, zones ...string) (client.PartitionMap, error) {
	return c.client.PlanPartitions(ctx, prefix, count, zones...)
}

func (c *liveCluster) GetClientBytes() map[string]int64 {
	byteCounts := map[string]int64{}
	for _, node := range c.nodes {
		if node.HasAddress() {
			byteCounts[node.Zone] += rpc.GetFrameBytes(node.Address)
		}
	}
	return byteCounts
}

func (c *liveCluster) SplitAt(ctx context.Context, keys []keyspace.Key) error {
	return admin.SplitKeys(c.router, keys, getDeadline(ctx))
}

func (c *liveCluster) MergeAt(ctx context.Context, key keyspace.Key) error {
	return admin.MergeAt(c.router, key, getDeadline(ctx))
}

func (c *liveCluster) WaitUntilBalanced(context.Context) error {
	return admin.WaitUntilBalanced(c.router, time.Now().Add(balanceTimeout))
}

func (c *liveCluster) TierSpan(ctx context.Context, span keyspace.Span, shouldEvict bool) error {
	_, err := tiering.TierSpan(c.router, span, shouldEvict, getDeadline(ctx))
	return err
}

func (c *liveCluster) GetSystemLeader(context.Context) keyspace.NodeID {
	route, _ := router.CallRange(c.router, nodeapi.DescribeRange, keyspace.SystemKey, kv.Empty{}, time.Now().Add(time.Second))
	return route.Leader
}

func (c *liveCluster) GetMetrics(context.Context) ClusterMetrics {
	metrics, deadline := ClusterMetrics{}, time.Now().Add(metricsTimeout)
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, node := range c.nodes {
		if !node.HasAddress() {
			continue
		}
		requests.Go(func() {
			if status, err := router.CallNode(c.router, nodeapi.GetNodeStatus, node.ID, kv.Empty{}, deadline); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				metrics[node.ID] = status.Metrics
			}
		})
	}
	requests.Wait()
	return metrics
}
