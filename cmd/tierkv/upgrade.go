package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/operations/upgrade"
)

func newUpgradeCommand() *cobra.Command {
	return newGroupCommand("upgrade", "Show or finalize a rolling upgrade", newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the active cluster version, and the newest that each node supports",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, printUpgradeStatus)
	}
	return command
}

func newUpgradeFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Turn on the formats of this release; no node can return to the previous one afterwards",
		Long: `Turn on the formats of this release; no node can return to the previous one afterwards.
Every member must be up and run this release. The cluster keeps serving. After exit code 4, repeat the command.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			if err := upgrade.FinalizeUpgrade(current.router, current.deadline); err != nil {
				return err
			}
			if current.isJSON {
				return printJSON(current.output, map[string]any{"active_version": version.Cluster, "finalized": true})
			}
			_, err := fmt.Fprintf(current.output, "Cluster version %d is active on all nodes.\n", version.Cluster)
			return err
		})
	}
	return command
}

func printUpgradeStatus(current invocation) error {
	status, err := upgrade.GetStatus(current.router, current.deadline)
	if err != nil {
		return err
	}
	if current.isJSON {
		return printJSON(current.output, status)
	}
	summary := [][]any{{"Active cluster version:", status.ActiveVersion}, {"Upgrade:", describeUpgrade(status)}, nil}
	if err := printTable(current.output, summary); err != nil {
		return err
	}
	rows := [][]any{{"ID", "ADDRESS", "ACTIVE", "DIRECTORY", "NEWEST"}}
	for _, node := range status.Nodes {
		if node.NewestVersion == 0 {
			rows = append(rows, []any{node.ID, formatBytes(node.Address), "down", "-", "-"})
		} else {
			rows = append(rows, []any{node.ID, formatBytes(node.Address), node.ActiveVersion, node.DirectoryVersion, node.NewestVersion})
		}
	}
	return printTable(current.output, rows)
}

func describeUpgrade(status upgrade.Status) string {
	progress, next := "not finalized, so nodes can return to the previous release", "run `tierkv upgrade finalize`"
	if status.IsFinalized {
		return "finalized"
	}
	if !status.CanRollBack {
		progress = "the finalization was interrupted"
	}
	if !status.CanFinalize {
		next = status.BlockingReason
	}
	return progress + "; " + next
}
