package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/devcluster"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodeapi"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/settings"
)

const (
	grayNodeCount, grayRangeCount = 6, 120
	// grayReactionTime is left out of each window.
	grayReactionTime = 3 * time.Second
)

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
	Name       string             `json:"fault"`
	HealthyP99 map[string]float64 `json:"healthy_p99_ms"`
	FaultP99   map[string]float64 `json:"fault_p99_ms"`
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
	return names
}

// RunGrayFailures measures each fault on a new temporary cluster, so that none finds another's backlog.
func RunGrayFailures(ctx context.Context, layoutOptions LayoutOptions, options GrayOptions) (*GrayReport, error) {
	for _, name := range options.FaultNames {
		if !slices.Contains(ListGrayFaultNames(), name) {
			return nil, fmt.Errorf("%w: fault %q is not one of %v", ErrInvalidOptions, name, ListGrayFaultNames())
		}
	}
	if options.Rate < 1 || options.Rate > maxGrayRate || options.Duration < time.Second {
		return nil, fmt.Errorf("%w: rate %d must be from 1 to %d, and duration %v at least 1s",
			ErrInvalidOptions, options.Rate, maxGrayRate, options.Duration)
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
	for _, failure := range devcluster.GrayFailures {
		if len(options.FaultNames) > 0 && !slices.Contains(options.FaultNames, failure.Name) {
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
}

func (r *grayRun) useCluster(ctx context.Context, cluster *devcluster.Cluster) (err error) {
	proxyPort := 0
	if r.layout.BasePort != 0 {
		proxyPort = r.layout.BasePort + 100
	}
	r.cluster = cluster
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
	node, peer := r.selectNodes(before[0])
	var respAddresses []string
	for _, entry := range r.cluster.Nodes {
		if entry != node || !r.failure.IsEntrySlow {
			respAddresses = append(respAddresses, entry.RESPAddress)
		}
	}
	result, faultTime := GrayResult{Name: r.failure.Name}, time.Now().Add(grayReactionTime+r.Duration)
	endTime := faultTime.Add(grayReactionTime + r.Duration)
	healthy, faulty := load.addWindow(faultTime, r.Duration), load.addWindow(endTime, r.Duration)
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
	load.runUntil(ctx, endTime, respAddresses)
	if err := tasks.Wait(); err != nil {
		return err
	}
	after, err := listGrayRoutes(store.router)
	if err != nil {
		return err
	}
	for index := range after {
		result.MoveCount += int(after[index].Term - before[index].Term)
	}
	for _, other := range r.cluster.Nodes {
		status, err := r.cluster.GetNodeStatus(other, time.Now().Add(time.Minute))
		if err != nil {
			return err
		} else if other != node {
			result.WrongShedCount += int(status.Metrics["tierkv_leaders_shed_total"])
		}
	}
	load.readPutsBack(ctx)
	result.HealthyP99, result.FaultP99 = healthy.summarizeP99(), faulty.summarizeP99()
	r.report.Faults = append(r.report.Faults, result)
	load.addFailures(&r.report.Failures)
	return context.Cause(ctx)
}

func listGrayRoutes(r *router.Router) (routes [grayRangeCount]kv.Route, err error) {
	for index := 0; index < len(routes) && err == nil; index++ {
		key := keyspace.Key(getGrayKey(grayPut, index))
		routes[index], err = router.CallRange(r, nodeapi.DescribeRange, key, kv.Empty{}, time.Now().Add(time.Minute))
	}
	return routes, err
}

// selectNodes returns the leader and a follower of a range.
func (r *grayRun) selectNodes(route kv.Route) (leader, follower *devcluster.Node) {
	for _, node := range r.cluster.Nodes {
		if node.ID == route.Leader {
			leader = node
		} else if _, isMember := route.Descriptor.FindReplicaOnNode(node.ID); isMember {
			follower = node
		}
	}
	return leader, follower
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
