package main

import (
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

func newRecoverCommand() *cobra.Command {
	return newGroupCommand("recover", "Recover lost or deleted data from the recovery points in the bucket",
		newRecoverListCommand(), newRecoverSpanCommand(), newRecoverRangeCommand(), newRecoverClusterCommand(),
		newRecoverAbortCommand())
}

type recoveryPointJSON struct {
	ID        keyspace.GCEpoch `json:"id"`
	ClusterID string           `json:"cluster_id"`
	Time      string           `json:"time"`
	// CompleteUntil is empty if the point lacks some range altogether.
	CompleteUntil string `json:"complete_until,omitempty"`
}

func newRecoverListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the recovery points of all clusters in the bucket, oldest first",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, printRecoveryPoints)
	}
	return command
}

func printRecoveryPoints(current invocation) error {
	points, err := recovery.Client{Router: current.router, Deadline: current.deadline}.ListPoints()
	if err != nil {
		return fmt.Errorf("recover list: %w", err)
	}
	encoded, rows := []recoveryPointJSON{}, [][]any{{"ID", "CLUSTER", "TIME", "HAS WRITES UNTIL ABOUT"}}
	for _, point := range points {
		row := recoveryPointJSON{ID: point.ID, ClusterID: point.ClusterID.String(), Time: recovery.FormatTime(point.Time)}
		if point.CompleteUntil != 0 {
			row.CompleteUntil = recovery.FormatTime(point.CompleteUntil)
		}
		encoded, rows = append(encoded, row), append(rows, []any{row.ID, row.ClusterID, row.Time, row.CompleteUntil})
	}
	if current.isJSON {
		return printJSON(current.output, encoded)
	}
	return printTable(current.output, rows)
}

// recoveryFlags are those of the commands that lose data.
type recoveryFlags struct {
	client                          *clientFlags
	isDryRun, acceptsMissingObjects *bool
	uncertainKeys                   *string
}

func addRecoveryFlags(command *cobra.Command) recoveryFlags {
	return recoveryFlags{
		client:   addClientFlags(command, noTimeout),
		isDryRun: command.Flags().Bool("dry-run", false, "only print what would be lost"),
		acceptsMissingObjects: command.Flags().Bool("accept-missing-objects", false,
			"recover although objects are missing or truncated; reads of their keys then fail"),
		uncertainKeys: command.Flags().String("uncertain-keys", "",
			"`keep|drop` the keys that a missed range deletion or an uncertain log entry may have replaced (default: stop)"),
	}
}

// runRecovery prints each loss before the recovery causes it. With --json that goes to standard error.
func (f recoveryFlags) runRecovery(command *cobra.Command, run func(recovery.Client) error) error {
	choice, isValid := uncertainKeysChoices[*f.uncertainKeys]
	if !isValid {
		return newUsageError("--uncertain-keys is %q, expected keep or drop", *f.uncertainKeys)
	}
	return f.client.runWithRouter(command, func(current invocation) error {
		losses, lossOutput := []string{}, current.output
		if current.isJSON {
			lossOutput = command.ErrOrStderr()
		}
		client := recovery.Client{Router: current.router, Deadline: current.deadline, IsDryRun: *f.isDryRun}
		client.AcceptsMissingObjects, client.UncertainKeys = *f.acceptsMissingObjects, choice
		client.ReportLoss = func(sentence string) {
			losses = append(losses, sentence)
			// The last write reports a failure of the output.
			_, _ = fmt.Fprintln(lossOutput, sentence)
		}
		client.ReportWait = func(reason string) { command.PrintErrf("waiting: %s\n", reason) }
		if err := run(client); err != nil {
			return fmt.Errorf("recover %s: %w", command.Name(), err)
		}
		if current.isJSON {
			return printJSON(current.output, map[string]any{"recovered": !client.IsDryRun, "losses": losses})
		}
		outcome := "recovered"
		if client.IsDryRun {
			outcome = "nothing was changed"
		}
		_, err := fmt.Fprintln(current.output, outcome)
		return err
	})
}

func newRecoverSpanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "span (--prefix P | [--start A] --end B) --point ID",
		Short: "Return one span to a recovery point, while the cluster runs",
		Long: `Return one span to a recovery point. All later writes and deletions in the span are lost.
If the command is interrupted, run it again.`,
		Args: cobra.NoArgs,
	}
	flags, parseSpan := addRecoveryFlags(command), addBoundedSpanFlags(command)
	pointID := command.Flags().Uint64("point", 0, "`ID` of the recovery point")
	command.RunE = func(command *cobra.Command, _ []string) error {
		span, err := parseSpan()
		if err != nil {
			return err
		}
		if *pointID == 0 {
			return newUsageError("--point is required; `tierkv recover list` shows the points")
		}
		return flags.runRecovery(command, func(client recovery.Client) error {
			return client.RecoverSpan(span, keyspace.GCEpoch(*pointID))
		})
	}
	return command
}

var uncertainKeysChoices = map[string]recovery.UncertainKeysChoice{
	"": 0, "keep": recovery.KeepUncertainKeys, "drop": recovery.DropUncertainKeys,
}

func newRecoverRangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "range (ID... | --all) --accept-data-loss",
		Short: "Rebuild ranges that have permanently lost their majority",
		Long: `Permanently remove every node that does not answer, and rebuild each range that had its majority on them:
from its best surviving replica, or else from the newest recovery point. The system range has ID 1.
Other rebuilt ranges get new IDs. If the command is interrupted, run it again.

Without --all, the command refuses if a range lacks a majority because of other nodes than the voters of ID...`,
	}
	flags := addRecoveryFlags(command)
	selectsAll := command.Flags().Bool("all", false, "rebuild every range without a majority")
	acceptsLoss := command.Flags().Bool("accept-data-loss", false, "confirm that the nodes are permanently lost")
	acceptsUnverified := command.Flags().Bool("accept-unverified-copies", false,
		"replace damaged objects by hot copies of release 0.4, which may lack writes or hold deleted keys")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var rangeIDs []keyspace.RangeID
		for _, argument := range arguments {
			id, err := strconv.ParseUint(argument, 10, 64)
			if err != nil || id == 0 {
				return newUsageError("range ID is %q, expected a positive integer", argument)
			}
			rangeIDs = append(rangeIDs, keyspace.RangeID(id))
		}
		if *selectsAll == (len(rangeIDs) > 0) {
			return newUsageError("expected either range IDs or --all")
		}
		if !*acceptsLoss && !*flags.isDryRun {
			return newUsageError("--accept-data-loss is required; --dry-run prints what would be lost")
		}
		return flags.runRecovery(command, func(client recovery.Client) error {
			client.AcceptsUnverifiedCopies = *acceptsUnverified
			return client.RecoverRanges(rangeIDs)
		})
	}
	return command
}

func newRecoverClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster --from CLUSTER_ID",
		Short: "Adopt a lost cluster's recovery point in an empty cluster on the same bucket",
		Long: `Fence a lost cluster, and adopt the data, settings and users of one of its recovery points.
No data object is copied. This cluster must be empty, and refuses reads and writes until the command is complete.
If the command is interrupted, run it again.`,
		Args: cobra.NoArgs,
	}
	flags := addRecoveryFlags(command)
	source := command.Flags().String("from", "", "`ID` of the lost cluster")
	pointID := command.Flags().Uint64("point", 0, "`ID` of the recovery point (default: the newest)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		sourceID, err := hex.DecodeString(*source)
		if err != nil || len(sourceID) != len(keyspace.ClusterID{}) {
			return newUsageError("--from is %q, expected a cluster ID from `tierkv recover list`", *source)
		}
		return flags.runRecovery(command, func(client recovery.Client) error {
			return client.RecoverCluster(keyspace.ClusterID(sourceID), keyspace.GCEpoch(*pointID))
		})
	}
	return command
}

func newRecoverAbortCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abort",
		Short: "Release the point of an interrupted recovery of a span or range",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runWithRouter(command, abortRecovery) }
	return command
}

func abortRecovery(current invocation) error {
	isAborted, err := recovery.Client{Router: current.router, Deadline: current.deadline}.AbortRecovery()
	switch {
	case err != nil:
	case current.isJSON:
		err = printJSON(current.output, map[string]any{"aborted": isAborted})
	case isAborted:
		_, err = fmt.Fprintln(current.output, "aborted the recovery; a part of its keys may have been recovered")
	default:
		_, err = fmt.Fprintln(current.output, "no recovery is in progress")
	}
	return err
}
