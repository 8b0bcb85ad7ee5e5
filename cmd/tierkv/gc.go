package main

import (
	"fmt"
	"path"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

func newGCCommand() *cobra.Command {
	return newGroupCommand("gc", "Collect unreferenced objects", newGCRunCommand(), newGCReferencesCommand(), newGCUnpinCommand())
}

func newGCUnpinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "unpin",
		Short: "Allow the deletion of objects from before a move or reboot of all nodes",
		Long: `Allow the deletion of objects from before a move or reboot of all nodes. Other copies of the data directories then lose
their cold data, so never run this in a copy that shares the bucket of its original.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			if err := gc.UnpinObjects(current.router, current.deadline); err != nil {
				return fmt.Errorf("gc unpin: %w", err)
			}
			return nil
		})
	}
	return command
}

func newGCRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run",
		Short: "Publish a recovery point, and delete every object that is garbage now",
		Long: `Publish a recovery point, and delete every object that no range and no kept point references,
whatever gc_interval is. Uploads in progress are repeated. The objects of a range that cannot be reached are kept.
The exit code is 1 if an object is lost, or a range with a recent range deletion could not be uploaded.

--grace 0s also drops all earlier recovery points and the temporary snapshots of backups.
Its exit code is also 1 if other named snapshots keep unreferenced objects, or a node with overflow objects is down.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, noTimeout)
	grace := command.Flags().Duration("grace", 0, "time to wait before deleting, which spares reads in progress a retry")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *grace < 0 {
			return newUsageError("--grace is %s, expected 0 or more", *grace)
		}
		return flags.runWithRouter(command, func(current invocation) error {
			runCollection := gc.PublishPoint
			if command.Flags().Changed("grace") {
				runCollection = gc.RunCollection
			}
			report, err := runCollection(current.router, *grace, current.deadline)
			if err == nil && report.SnapshotObjects > 0 && *grace == 0 && command.Flags().Changed("grace") {
				report, err = collectTemporarySnapshots(current, report)
			}
			if err != nil {
				return fmt.Errorf("gc run: %w", err)
			}
			switch err := printGCReport(current, report); {
			case err != nil:
				return err
			case report.LostObjects > 0:
				return &exitError{fmt.Errorf("%d referenced objects are missing or truncated, and no replica could rebuild them; the first is %s",
					report.LostObjects, report.FirstLostObject), exitCheckFailed}
			case report.Expiration != "":
				return newCheckError("%s; remove that rule", keyspace.FormatText(report.Expiration))
			case report.UnuploadedDeletions > 0:
				return &exitError{fmt.Errorf("recovery point %d may lack the range deletions of %d spans, whose ranges could not be uploaded; "+
					"see `tierkv status`, and repeat this command", report.PointID, report.UnuploadedDeletions), exitCheckFailed}
			case report.PinnedObjects > 0 && *grace == 0 && command.Flags().Changed("grace"):
				return &exitError{fmt.Errorf("%d unreferenced objects stay, since all nodes have moved or rebooted; unless this is a copy whose original "+
					"still needs its data, run `tierkv gc unpin` and repeat this command", report.PinnedObjects), exitCheckFailed}
			case len(report.SilentNodeIDs) > 0 && *grace == 0 && command.Flags().Changed("grace"):
				return newCheckError("the collection has finished, but the overflow objects of nodes %v, which did not answer, may hold erased values; "+
					"start or decommission those nodes, and repeat this command", report.SilentNodeIDs)
			case report.SnapshotObjects > 0 && *grace == 0 && command.Flags().Changed("grace"):
				return newCheckError("the collection has finished, but %d objects that may hold erased values stay for the snapshots %q; "+
					"to remove them, run `tierkv snapshot delete` and repeat this command", report.SnapshotObjects, report.SnapshotNames)
			}
			return nil
		})
	}
	return command
}

// collectTemporarySnapshots deletes the snapshots of backups, which may have been interrupted, and then repeats the collection of first.
func collectTemporarySnapshots(current invocation, first gc.Report) (gc.Report, error) {
	client, hasDeleted := snapshotapi.NewClient(current.router, current.deadline), false
	descriptors, err := client.ListSnapshots()
	for _, descriptor := range descriptors {
		if descriptor.IsTemporary {
			if err := client.DeleteSnapshot(descriptor.Name); err != nil && kv.GetStatus(err) != kv.StatusNotFound {
				return first, err
			}
			hasDeleted = true
		}
	}
	if !hasDeleted {
		return first, err
	}
	report, err := gc.RunCollection(current.router, 0, current.deadline)
	report.DeletedObjects, report.DeletedBytes = report.DeletedObjects+first.DeletedObjects, report.DeletedBytes+first.DeletedBytes
	return report, err
}

func printGCReport(current invocation, report gc.Report) error {
	if current.isJSON {
		return printJSON(current.output, report)
	}
	text := fmt.Sprintf("deleted %d objects (%s); kept %d objects (%s, of which about %s is referenced)", report.DeletedObjects,
		formatSize(report.DeletedBytes), report.KeptObjects, formatSize(report.KeptBytes), formatSize(report.ReferencedBytes))
	text += fmt.Sprintf("; published recovery point %d", report.PointID)
	if report.RetainedObjects > 0 {
		text += fmt.Sprintf("; retained %d objects (%s) for recovery", report.RetainedObjects, formatSize(report.RetainedBytes))
	}
	if report.SnapshotObjects > 0 {
		text += fmt.Sprintf("; retained %d objects (%s) for snapshots", report.SnapshotObjects, formatSize(report.SnapshotBytes))
	}
	if report.PinnedObjects > 0 {
		text += fmt.Sprintf("; %d objects are pinned since a move or reboot", report.PinnedObjects)
	}
	if report.UnavailableSpans > 0 {
		text += fmt.Sprintf("; %d spans did not answer, and keep their objects and previous manifests", report.UnavailableSpans)
	}
	if report.RepairedObjects > 0 {
		text += fmt.Sprintf("; rebuilt %d missing objects", report.RepairedObjects)
	}
	if report.IsVersioned {
		text += "; the bucket is versioned, so deleted objects remain until a lifecycle rule expires them"
	}
	_, err := fmt.Fprintln(current.output, text)
	return err
}

type holderJSON struct {
	RangeID keyspace.RangeID `json:"range_id"`
	spanJSON
	Bytes int64 `json:"bytes"`
}

func newGCReferencesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "references OBJECT",
		Short: "List the ranges that keep an object alive",
		Long:  "List the ranges that reference an object, and for which keys. OBJECT is its name in the bucket, or the last element of that name.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command, noTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		object, err := manifest.ParseObjectID(path.Base(arguments[0]))
		if err != nil {
			return newUsageError("%w", err)
		}
		return flags.runWithRouter(command, func(current invocation) error {
			holders, err := gc.FindHolders(current.router, object, current.deadline)
			if err != nil {
				return fmt.Errorf("gc references: %w", err)
			}
			return printHolders(current, holders)
		})
	}
	return command
}

func printHolders(current invocation, holders []gc.Holder) error {
	if current.isJSON {
		rows := make([]holderJSON, len(holders))
		for i, holder := range holders {
			rows[i] = holderJSON{holder.RangeID, newSpanJSON(holder.Reference.Span), holder.Reference.Bytes}
		}
		return printJSON(current.output, rows)
	}
	text := ""
	for _, holder := range holders {
		text += fmt.Sprintf("range %d, keys %s: about %s\n", holder.RangeID, holder.Reference.Span, formatSize(holder.Reference.Bytes))
	}
	if len(holders) == 0 {
		text = "no range references the object\n"
	}
	_, err := fmt.Fprint(current.output, text)
	return err
}
