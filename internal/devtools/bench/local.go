package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// objectStoreLatency is the job's object storage.
var objectStoreLatency = objstore.Faults{LatencyP50: 30 * time.Millisecond, LatencyP99: 150 * time.Millisecond}

// runOnTemporaryCluster runs the main job on a temporary cluster, and windowTask concurrently with each window.
func runOnTemporaryCluster(
	ctx context.Context, parentDirectory string, clusterOptions devcluster.Options, options Options,
	windowTask func(context.Context, *devcluster.Cluster) error,
) (report *Report, err error) {
	err = useTemporaryCluster(ctx, parentDirectory, clusterOptions, options, func(ctx context.Context, cluster *devcluster.Cluster) error {
		options.DuringWindow = func(ctx context.Context) error { return windowTask(ctx, cluster) }
		options.injectFault = func(ctx context.Context, kind FaultKind) (FaultEvents, error) {
			return injectFault(ctx, cluster, kind, options)
		}
		options.objectStorePID = cluster.ObjectStore.GetPID()
		report, err = RunOnCluster(ctx, cluster.GetEndpoints(), cluster.GetRootCredentials(), options)
		return err
	})
	return report, err
}

// useTemporaryCluster starts a cluster in a new directory under parentDirectory, calls use, and removes both.
// An ObjectStoreDirectory is likewise the parent of a temporary one. A process that exits by itself fails the run.
func useTemporaryCluster(
	ctx context.Context, parentDirectory string, clusterOptions devcluster.Options, options Options,
	use func(context.Context, *devcluster.Cluster) error,
) (err error) {
	if clusterOptions.DataDirectory, err = os.MkdirTemp(parentDirectory, "tierkv-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(clusterOptions.DataDirectory)) }()
	if clusterOptions.ObjectStoreDirectory != "" {
		if clusterOptions.ObjectStoreDirectory, err = os.MkdirTemp(clusterOptions.ObjectStoreDirectory, "tierkv-bucket-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(clusterOptions.ObjectStoreDirectory)) }()
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	clusterOptions.OnExit = cancel
	cluster, err := devcluster.Start(ctx, clusterOptions)
	if err != nil {
		return err
	}
	defer func() {
		cluster.Kill()
		err = errors.Join(err, cluster.Close())
	}()
	options.printProgress("started %d nodes and s3sim, described in %s", len(cluster.Nodes), cluster.GetDescriptionPath())

	if err := s3sim.SetFaults(ctx, cluster.GetObjectStoreEndpoint(), objectStoreLatency); err != nil {
		return err
	}
	if err := use(ctx, cluster); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// RunDemo runs a small main job on three temporary nodes, one of which is killed and restarted under load.
// program is the tierkv binary, and options needs only Progress.
func RunDemo(ctx context.Context, program string, options Options) (*Report, error) {
	options.Rate, options.Warmup, options.Duration = 4000, 2*time.Second, 12*time.Second
	options.MeterCount, options.RangeCount, options.TieredMeterCount = 20_000, 24, 24
	clusterOptions := devcluster.Options{
		Program:   program,
		NodeCount: 3,
		// Data moves through all tiers within seconds instead of hours.
		Settings: []settings.Assignment{{Name: "upload_age", Value: "1s"}, {Name: "hot_retention", Value: "2s"}},
	}
	return runOnTemporaryCluster(ctx, "", clusterOptions, options, func(ctx context.Context, cluster *devcluster.Cluster) error {
		node := cluster.Nodes[0]
		if err := sleepFor(ctx, options.Duration/4); err != nil {
			return err
		}
		options.printProgress("killing %s with SIGKILL", node.Name)
		node.Kill()
		if err := sleepFor(ctx, options.Duration/4); err != nil {
			return err
		}
		options.printProgress("restarting %s", node.Name)
		return node.Start()
	})
}
