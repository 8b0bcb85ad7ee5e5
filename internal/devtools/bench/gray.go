package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	grayNodeCount, grayRangeCount = 6, 120
	// grayReactionSeconds are left out of each window.
	grayReactionSeconds = 3
	grayReactionTime    = grayReactionSeconds * time.Second
)

// noFailure shows how much two healthy windows differ, and serves to find the peak. It runs only if it is named.
var noFailure = devcluster.GrayFailure{
	Name: "none", StatusText: "is degraded",
	Inject: func(context.Context, *devcluster.ProxyNetwork, *devcluster.Node, *devcluster.Node) error { return nil },
}

// GrayOptions configures RunGrayFailures.
type GrayOptions struct {
	// FaultNames selects from devcluster.GrayFailures. Empty means all.
	FaultNames []string
	Rate       int
	Duration   time.Duration
	Progress   io.Writer
}

// GrayReport compares a healthy cluster with one that has a degraded node.
type GrayReport struct {
	Faults []GrayResult `json:"faults"`
	Failures
}

// GrayResult describes one fault. The latencies are in milliseconds, by kind of request.
type GrayResult struct {
	Name       string        `json:"fault"`
	HealthyP99 grayLatencies `json:"healthy_p99_ms"`
	FaultP99   grayLatencies `json:"fault_p99_ms"`
	// Seconds covers the whole run, and the fault starts at index FaultSecond.
	Seconds     []grayLatencies `json:"p99_ms_by_second"`
	FaultSecond int             `json:"fault_second"`
	// MoveCount is the growth of all ranges' terms.
	MoveCount int `json:"leadership_moves"`
	// WrongShedCount is the number of leaderships that the healthy nodes shed.
	WrongShedCount int `json:"wrongly_shed"`
	// Problem is the line of the status that names the node and the cause, if there is one.
	Problem string `json:"problem"`
}

// ListGrayFaultNames returns the values of GrayOptions.FaultNames.
func ListGrayFaultNames() (names []string) {
	for _, failure := range devcluster.GrayFailures {
		names = append(names, failure.Name)
	}
	return append(names, noFailure.Name)
}

func (o GrayOptions) checkLimits() error {
	for _, name := range o.FaultNames {
		if !slices.Contains(ListGrayFaultNames(), name) {
			return fmt.Errorf("%w: fault %q is not one of %v", ErrInvalidOptions, name, ListGrayFaultNames())
		}
	}
	if o.Rate < 1 || o.Rate > maxGrayRate || o.Duration < time.Second || o.Duration > maxGrayDuration {
		return fmt.Errorf("%w: rate %d must be from 1 to %d, and duration %v from 1s to %v",
			ErrInvalidOptions, o.Rate, maxGrayRate, o.Duration, maxGrayDuration)
	}
	return nil
}

// RunGrayFailures measures each fault on a new temporary cluster, so that none finds another's backlog.
func RunGrayFailures(ctx context.Context, layoutOptions LayoutOptions, options GrayOptions) (*GrayReport, error) {
	if err := options.checkLimits(); err != nil {
		return nil, err
	}
	if layoutOptions.HasTLS || layoutOptions.CPUProfilePath != "" {
		return nil, fmt.Errorf("%w: this benchmark supports neither TLS nor a CPU profile", ErrInvalidOptions)
	}
	// Splits and merges would count as leadership moves.
	layoutOptions.Settings = slices.Insert(layoutOptions.Settings, 0,
		settings.Assignment{Name: "auto_split", Value: "false"}, settings.Assignment{Name: "auto_merge", Value: "false"})
	clusterOptions, err := layoutOptions.newClusterOptions(layout{nodeCount: grayNodeCount, diskLimit: "3GiB"})
	if err != nil {
		return nil, err
	}
	report := new(GrayReport)
	for _, failure := range append([]devcluster.GrayFailure{noFailure}, devcluster.GrayFailures...) {
		isDefault := len(options.FaultNames) == 0 && failure.Name != noFailure.Name
		if !isDefault && !slices.Contains(options.FaultNames, failure.Name) {
			continue
		}
		run := &grayRun{GrayOptions: options, layout: layoutOptions, failure: failure, report: report}
		err := useTemporaryCluster(ctx, layoutOptions.ParentDirectory, clusterOptions, Options{Progress: options.Progress}, run.useCluster)
		if err != nil {
			return nil, fmt.Errorf("fault %s: %w", failure.Name, err)
		}
	}
	return report, nil
}

// grayRun measures one fault.
type grayRun struct {
	GrayOptions
	layout  LayoutOptions
	failure devcluster.GrayFailure
	report  *GrayReport
	cluster *devcluster.Cluster
	network *devcluster.ProxyNetwork
	// node gets the fault.
	node *devcluster.Node
}

func (r *grayRun) useCluster(ctx context.Context, cluster *devcluster.Cluster) (err error) {
	proxyPort := 0
	if r.layout.BasePort != 0 {
		proxyPort = r.layout.BasePort + 100
	}
	r.cluster, r.node = cluster, cluster.Nodes[rand.IntN(len(cluster.Nodes))]
	r.node.InterceptsSyncs = r.failure.DelaysSyncs
	if r.network, err = cluster.StartProxyNetwork(proxyPort); err == nil {
		err = useLiveCluster(ctx, cluster.GetEndpoints(), cluster.GetRootCredentials(), func(store *liveCluster) error {
			return r.measureFault(ctx, store)
		})
	}
	return errors.Join(err, r.network.Close())
}

func (r *grayRun) measureFault(ctx context.Context, store *liveCluster) error {
	load := newGrayLoad(store, r.Rate)
	if err := load.prepareData(ctx, 2*(grayReactionTime+r.Duration)); err != nil {
		return err
	}
	before, err := listGrayRoutes(store.router)
	if err != nil {
		return err
	}
	node := r.node
	peer, err := r.selectPeer(before)
	if err != nil {
		return err
	}
	var respAddresses []string
	for _, entry := range r.cluster.Nodes {
		if entry != node || !r.failure.IsEntrySlow {
			respAddresses = append(respAddresses, entry.RESPAddress)
		}
	}
	result := GrayResult{Name: r.failure.Name, FaultSecond: grayReactionSeconds + int(r.Duration.Seconds())}
	startTime, halfDuration := time.Now(), time.Duration(result.FaultSecond)*time.Second
	faultTime, endTime := startTime.Add(halfDuration), startTime.Add(2*halfDuration)
	var tasks errgroup.Group
	tasks.Go(func() error {
		// The fault outlasts the load, or its end would speed up the last requests.
		faultContext, cancel := context.WithDeadline(ctx, endTime.Add(time.Second))
		defer cancel()
		if err := sleepFor(ctx, time.Until(faultTime)); err != nil {
			return err
		}
		return r.failure.Inject(faultContext, r.network, node, peer)
	})
	tasks.Go(func() (err error) {
		if err = sleepFor(ctx, time.Until(faultTime)+grayReactionTime); err == nil {
			result.Problem, err = r.findProblem(ctx, node, peer)
		}
		return err
	})
	load.runFor(ctx, startTime, 2*result.FaultSecond, respAddresses)
	if err := tasks.Wait(); err != nil {
		return err
	}
	return errors.Join(r.report.addResult(ctx, result, load, before, node.ID, r.Progress), context.Cause(ctx))
}

// addResult completes result from a finished load. before has the routes at its start.
func (r *GrayReport) addResult(
	ctx context.Context, result GrayResult, load *grayLoad, before []kv.Route, faultyNode keyspace.NodeID, progress io.Writer,
) error {
	first, end := result.FaultSecond+grayReactionSeconds, load.getSecondCount()
	firstHealthy := max(result.FaultSecond-(end-first), grayReactionSeconds)
	result.Seconds = load.timelines.summarizeSeconds(end)
	result.HealthyP99 = load.timelines.summarizeP99(firstHealthy, result.FaultSecond)
	result.FaultP99 = load.timelines.summarizeP99(first, end)
	fmt.Fprintf(progress, "p99 in ms for each second. Fault %s started in second %d.\n%s",
		result.Name, result.FaultSecond, formatGraySeconds(result.Seconds))
	after, err := listGrayRoutes(load.store.router)
	if err != nil {
		return err
	}
	for index := range after {
		result.MoveCount += int(after[index].Term - before[index].Term)
	}
	for nodeID, metrics := range load.store.GetMetrics(ctx) {
		if nodeID != faultyNode {
			result.WrongShedCount += int(metrics["tierkv_leaders_shed_total"])
		}
	}
	load.readPutsBack(ctx)
	r.Faults = append(r.Faults, result)
	load.addFailures(&r.Failures)
	return nil
}

func listGrayRoutes(r *router.Router) (routes []kv.Route, err error) {
	routes = make([]kv.Route, grayRangeCount)
	for index := 0; index < len(routes) && err == nil; index++ {
		key := keyspace.Key(getGrayKey(grayPut, index))
		routes[index], err = router.CallRange(r, nodeapi.DescribeRange, key, kv.Empty{}, time.Now().Add(time.Minute))
	}
	return routes, err
}

// selectPeer returns a follower of a range that the faulty node leads.
func (r *grayRun) selectPeer(routes []kv.Route) (*devcluster.Node, error) {
	for _, route := range routes {
		for _, node := range r.cluster.Nodes {
			_, isMember := route.Descriptor.FindReplicaOnNode(node.ID)
			if isMember && node != r.node && route.Leader == r.node.ID {
				return node, nil
			}
		}
	}
	return nil, fmt.Errorf("%s leads no range", r.node.Name)
}

// findProblem runs the status command of the nodes' own build.
func (r *grayRun) findProblem(ctx context.Context, node, peer *devcluster.Node) (string, error) {
	command := exec.CommandContext(ctx, r.layout.Program, "status", "--json", "--endpoints", peer.Address)
	command.Env = devcluster.GetChildEnvironment()
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("run the status command: %w", err)
	}
	var status struct {
		Problems []admin.Problem `json:"problems"`
	}
	err = json.Unmarshal(output, &status)
	nodePattern := regexp.MustCompile(fmt.Sprintf(`(Node |link (\d+-)?)%d\b`, node.ID))
	for _, problem := range status.Problems {
		if strings.Contains(problem.Summary, r.failure.StatusText) && nodePattern.MatchString(problem.Summary) {
			return problem.Summary, err
		}
	}
	return "", err
}

// String formats the report for a terminal. The last line is the result.
func (r *GrayReport) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "p99 in ms, healthy > from %v after the start of the fault.\n%-9s", grayReactionTime, "fault")
	for _, kind := range grayKinds {
		fmt.Fprintf(&text, " %17s", kind)
	}
	text.WriteString(" ratio moves wrongly shed  status\n")
	worstRatio, namedCount := 0.0, 0
	for _, result := range r.Faults {
		fmt.Fprintf(&text, "%-9s", result.Name)
		ratio, verdict := 0.0, "not named"
		for _, kind := range grayKinds {
			fmt.Fprintf(&text, " %7.1f > %7.1f", result.HealthyP99[kind], result.FaultP99[kind])
			ratio = max(ratio, result.FaultP99[kind]/result.HealthyP99[kind])
		}
		if result.Problem != "" {
			namedCount, verdict = namedCount+1, "named"
		}
		worstRatio = max(worstRatio, ratio)
		fmt.Fprintf(&text, " %5.2f %5d %12d  %s\n", ratio, result.MoveCount, result.WrongShedCount, verdict)
	}
	text.WriteString(r.formatExamples())
	fmt.Fprintf(&text, "result: p99 at most %.2f times the healthy value, %d of %d faults named, %d wrong answers, %d errors\n",
		worstRatio, namedCount, len(r.Faults), r.WrongAnswerCount, r.ErrorCount)
	return text.String()
}
