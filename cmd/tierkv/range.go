package main

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func newRangeCommand() *cobra.Command {
	return newGroupCommand("range", "List, split, merge, move, tier and compact ranges",
		newRangeListCommand(), newRangeSplitCommand(), newRangeMergeCommand(), newRangeMoveCommand(), newRangeTierCommand(), newRangeCompactCommand())
}

func newRangeSplitCommand() *cobra.Command {
	command := &cobra.Command{Use: "split KEY...", Short: "Add boundaries that automatic merging leaves alone", Args: cobra.MinimumNArgs(1)}
	return completeBoundaryCommand(command, func(current invocation, keys []keyspace.Key) error {
		if err := checkGroupBoundaries(current, keys); err != nil {
			return err
		}
		return admin.SplitKeys(current.router, keys, current.deadline)
	})
}

func newRangeMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge KEY",
		Short: "Remove the boundary at KEY",
		Long:  "Remove the boundary at KEY. The right range first moves to the left range's nodes. All of those nodes must be up.",
		Args:  cobra.ExactArgs(1),
	}
	return completeBoundaryCommand(command, func(current invocation, keys []keyspace.Key) error {
		if err := admin.CheckMerge(current.router, keys[0], current.deadline); err != nil {
			return err
		}
		return admin.MergeAt(current.router, keys[0], current.deadline)
	})
}

// completeBoundaryCommand adds the flags and the body of a command whose arguments are boundaries.
func completeBoundaryCommand(command *cobra.Command, run func(invocation, []keyspace.Key) error) *cobra.Command {
	flags, encoding := addClientFlags(command, noTimeout), addHexFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		keys := make([]keyspace.Key, len(arguments))
		for i, argument := range arguments {
			key, err := encoding.decodeArgument("KEY", argument)
			if keys[i] = keyspace.Key(key); err != nil {
				return err
			}
			if err := admin.ValidateBoundary(keys[i]); err != nil {
				return err
			}
		}
		return flags.runWithRouter(command, func(current invocation) error {
			if err := run(current, keys); err != nil {
				return err
			}
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}

func newRangeMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move ID --from NODE --to NODE",
		Short: "Move one replica of a range",
		Long:  "Move one replica of a range. Only hot data is copied. Automatic balancing then leaves the range alone for ten minutes.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command, noTimeout)
	from := command.Flags().Uint32("from", 0, "`ID` of the node that gives up its replica")
	to := command.Flags().Uint32("to", 0, "`ID` of the node that receives it")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		rangeID, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return newUsageError("ID is %q, expected a number from 'tierkv range list'", arguments[0])
		}
		if *from == 0 || *to == 0 {
			return newUsageError("--from and --to must each name a node from 'tierkv node list'")
		}
		return flags.runWithRouter(command, func(current invocation) error {
			move, err := admin.PrepareMove(current.router, keyspace.RangeID(rangeID), keyspace.NodeID(*from), keyspace.NodeID(*to), current.deadline)
			if err != nil {
				return err
			}
			command.PrintErrf("Copying %s of range %d to node %d\n", formatSize(move.Range.Stats.HotBytes), rangeID, *to)
			onWait := func(reason error) { command.PrintErrf("Still moving range %d: %v\n", rangeID, reason) }
			if err := admin.ExecuteMove(current.router, move, onWait, current.deadline); err != nil {
				return err
			}
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}
