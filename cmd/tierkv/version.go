package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// nodeVersionTimeout is how long a node that has just answered a survey may take to name its build.
const nodeVersionTimeout = 2 * time.Second

type buildJSON struct {
	Version   string         `json:"version"`
	Commit    string         `json:"commit"`
	GoVersion string         `json:"go"`
	Formats   map[string]int `json:"formats"`
}

// nodeBuildJSON has no build for a node that is down.
type nodeBuildJSON struct {
	ID      keyspace.NodeID `json:"id"`
	Address string          `json:"address"`
	Build   *buildJSON      `json:"build"`
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version, commit and format versions of this binary, or of each node", Args: cobra.NoArgs}
	flags := addClientFlags(command, shortTimeout)
	isForNodes := command.Flags().Bool("nodes", false, "ask each node of the cluster instead")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isForNodes {
			return flags.runWithRouter(command, printNodeBuilds)
		}
		if flags.isJSON {
			return printJSON(command.OutOrStdout(), newBuildJSON(version.GetBuild()))
		}
		return printBuild(command.OutOrStdout(), version.GetBuild())
	}
	return command
}

func newBuildJSON(build version.Build) *buildJSON {
	result := &buildJSON{Version: build.Release, Commit: build.Commit, GoVersion: build.GoVersion, Formats: map[string]int{}}
	for _, format := range build.Formats {
		result.Formats[format.Name] = format.Version
	}
	return result
}

func describeFormats(formats []version.Format) string {
	assignments := make([]string, len(formats))
	for i, format := range formats {
		assignments[i] = fmt.Sprintf("%s=%d", format.Name, format.Version)
	}
	return strings.Join(assignments, " ")
}

func printBuild(output io.Writer, build version.Build) error {
	return printTable(output, [][]any{
		{"Version:", build.Release}, {"Commit:", cmp.Or(build.Commit, "-")}, {"Go:", build.GoVersion}, {"Formats:", describeFormats(build.Formats)},
	})
}

func printNodeBuilds(current invocation) error {
	status, err := admin.GetStatus(current.router, current.deadline)
	if err != nil {
		return err
	}
	nodes, rows := make([]nodeBuildJSON, len(status.Nodes)), make([][]any, len(status.Nodes))
	var calls errgroup.Group
	for i, node := range status.Nodes {
		nodes[i], rows[i] = nodeBuildJSON{ID: node.ID, Address: node.Address}, []any{node.ID, formatBytes(node.Address), "down", "-"}
		if !node.IsLive {
			continue
		}
		calls.Go(func() error {
			answer, err := router.CallNode(current.router, nodeapi.GetNodeStatus, node.ID, kv.Empty{}, time.Now().Add(nodeVersionTimeout))
			nodes[i].Build, rows[i][2], rows[i][3] = newBuildJSON(answer.Build), answer.Build.Release, describeFormats(answer.Build.Formats)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	if current.isJSON {
		return printJSON(current.output, nodes)
	}
	return printTable(current.output, append([][]any{{"ID", "ADDRESS", "VERSION", "FORMATS"}}, rows...))
}
