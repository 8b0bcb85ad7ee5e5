package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
)

const (
	serverCoreCount  = 12
	maxNodeCoreCount = 1024
	// minOtherCoreCount is the fewest cores for s3sim and the load generator.
	minOtherCoreCount = 8
	// s3sim gets one in objectStoreCoreDivisor of those cores, and at least minObjectStoreCoreCount.
	objectStoreCoreDivisor  = 5
	minObjectStoreCoreCount = 2
)

// layout is one of the job's standard clusters.
type layout struct {
	nodeCount  int
	rangeCount int
	diskLimit  string
	// coreCount, unless it is zero, replaces serverCoreCount.
	coreCount int
}

var layouts = map[string]layout{
	"dense":  {nodeCount: 3, rangeCount: 12_000, diskLimit: "6GiB"},
	"sparse": {nodeCount: 12, rangeCount: 240, diskLimit: "1536MiB"},
}

// LayoutOptions configures the cluster that RunLayout starts.
type LayoutOptions struct {
	// Name is "dense" or "sparse".
	Name string
	// Program is the path of the tierkv binary.
	Program string
	// BasePort is as in devcluster.Options.
	BasePort int
	// ParentDirectory receives the cluster's temporary directory. Empty means the system's default.
	ParentDirectory string
	// BucketParentDirectory, if set, receives the temporary directory of s3sim.
	BucketParentDirectory string
	// Settings are applied after the layout's own.
	Settings []settings.Assignment
	// NodeArguments are appended to each `tierkv node` command.
	NodeArguments []string
	// HasTLS turns on TLS and authentication. The job then runs as the root user.
	HasTLS bool
	// CompressesLoopback turns on link compression in the nodes and the calling process.
	CompressesLoopback bool
	// IsUnpinned lets all processes share all CPUs, on a machine that is too small for the layout.
	IsUnpinned bool
	// CPUProfilePath, if set, receives a CPU profile of the first node over the last window.
	CPUProfilePath string
	Faults         Faults
}

// RunLayout runs the main job on a temporary cluster in a standard layout. Unless IsUnpinned is set, it pins the
// nodes to equal shares of 12 CPUs, and s3sim and the calling process to the others.
func RunLayout(ctx context.Context, layoutOptions LayoutOptions, options Options) (*Report, error) {
	chosen, isKnown := layouts[layoutOptions.Name]
	if !isKnown {
		return nil, fmt.Errorf("%w: layout %q is neither dense nor sparse", ErrInvalidOptions, layoutOptions.Name)
	}
	if options.RangeCount == 0 {
		options.RangeCount = min(chosen.rangeCount, options.MeterCount)
	}
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.faults = layoutOptions.Faults
	options.faults.WindowDuration = cmp.Or(options.faults.WindowDuration, options.Duration)
	if err := options.faults.validateForRun(options); err != nil {
		return nil, err
	}
	clusterOptions, err := layoutOptions.newClusterOptions(chosen)
	if err != nil {
		return nil, err
	}
	if !layoutOptions.IsUnpinned {
		options.ServerCoreCount = serverCoreCount
	}
	return runOnTemporaryCluster(ctx, layoutOptions.ParentDirectory, clusterOptions, options,
		func(ctx context.Context, cluster *devcluster.Cluster) error {
			return layoutOptions.saveCPUProfile(ctx, cluster, options.Duration)
		})
}

// newClusterOptions also pins the calling process, unless IsUnpinned is set.
func (o LayoutOptions) newClusterOptions(chosen layout) (clusterOptions devcluster.Options, err error) {
	if o.CPUProfilePath != "" {
		// An unwritable path must fail now, not after the warm-up.
		if err := os.WriteFile(o.CPUProfilePath, nil, 0o600); err != nil {
			return clusterOptions, fmt.Errorf("%w: CPU profile: %w", ErrInvalidOptions, err)
		}
	}
	layoutSettings := []settings.Assignment{{Name: "disk_limit", Value: chosen.diskLimit}, {Name: "block_cache_size", Value: "128MiB"}}
	clusterOptions = devcluster.Options{
		Program:       o.Program,
		BasePort:      o.BasePort,
		NodeCount:     chosen.nodeCount,
		HasTLS:        o.HasTLS,
		Settings:      append(layoutSettings, o.Settings...),
		NodeArguments: append([]string{"--memory-limit", "4GiB"}, o.NodeArguments...),
	}
	clusterOptions.ObjectStoreDirectory = o.BucketParentDirectory
	if o.CompressesLoopback {
		transport.EnableLoopbackCompression()
		clusterOptions.NodeArguments = append(clusterOptions.NodeArguments, "--compress-loopback")
	}
	if !o.IsUnpinned {
		if err = assignCPUs(&clusterOptions, cmp.Or(chosen.coreCount, serverCoreCount), minOtherCoreCount); err != nil {
			err = fmt.Errorf("%w; use --unpinned", err)
		}
	}
	return clusterOptions, err
}

// assignCPUs divides the CPUs that this process may use, and moves this process onto its own share.
func assignCPUs(clusterOptions *devcluster.Options, coreCount, otherCoreCount int) error {
	cpus, err := listAllowedCPUs()
	if err != nil {
		return err
	}
	if len(cpus) < coreCount+otherCoreCount {
		return fmt.Errorf("%w: a pinned layout needs %d CPUs and this process has %d",
			ErrInvalidOptions, coreCount+otherCoreCount, len(cpus))
	}
	for nodeCPUs := range slices.Chunk(cpus[:coreCount], coreCount/clusterOptions.NodeCount) {
		clusterOptions.NodeCPUs = append(clusterOptions.NodeCPUs, formatCPUList(nodeCPUs))
	}
	otherCPUs := cpus[coreCount:]
	objectStoreCoreCount := max(len(otherCPUs)/objectStoreCoreDivisor, minObjectStoreCoreCount)
	clusterOptions.ObjectStoreCPUs = formatCPUList(otherCPUs[:objectStoreCoreCount])
	if len(otherCPUs) == otherCoreCount {
		// Without a spare CPU the load generator would saturate first, so it also uses those of s3sim.
		return pinCurrentProcess(otherCPUs)
	}
	return pinCurrentProcess(otherCPUs[objectStoreCoreCount:])
}

func formatCPUList(cpus []int) string {
	texts := make([]string, len(cpus))
	for index, cpu := range cpus {
		texts[index] = strconv.Itoa(cpu)
	}
	return strings.Join(texts, ",")
}

// pinCurrentProcess restricts every thread of this process to the CPUs.
func pinCurrentProcess(cpus []int) error {
	output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", formatCPUList(cpus), strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("pin the load generator: %w: %s", err, output)
	}
	runtime.GOMAXPROCS(len(cpus))
	return nil
}

// saveCPUProfile does nothing without CPUProfilePath.
func (o LayoutOptions) saveCPUProfile(ctx context.Context, cluster *devcluster.Cluster, duration time.Duration) error {
	if o.CPUProfilePath == "" {
		return nil
	}
	httpClient, scheme := http.DefaultClient, "http"
	if files := cluster.GetRootCredentials().Files; files.CA != "" {
		certificates, err := certificate.OpenClient(files)
		if err != nil {
			return err
		}
		httpClient, scheme = &http.Client{Transport: &http.Transport{TLSClientConfig: certificates.NewClientConfig(), DisableKeepAlives: true}}, "https"
	}
	url := fmt.Sprintf("%s://%s/debug/pprof/profile?seconds=%d", scheme, cluster.Nodes[0].HTTPAddress, max(1, duration/time.Second))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("GET %s: %w", url, err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %s: %q", url, response.Status, profile)
	}
	return os.WriteFile(o.CPUProfilePath, profile, 0o600)
}
