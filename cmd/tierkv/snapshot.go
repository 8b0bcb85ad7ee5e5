package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
)

type snapshotJSON struct {
	Name          string  `json:"name"`
	Prefix        *string `json:"prefix,omitempty"`
	PrefixHex     string  `json:"prefix_hex,omitempty"`
	Time          string  `json:"time"`
	ExpireTime    string  `json:"expire_time"`
	RangeCount    int     `json:"ranges"`
	Bytes         int64   `json:"bytes"`
	RetainedBytes int64   `json:"retained_bytes"`
}

func newSnapshotJSON(descriptor snapshotmeta.Descriptor) snapshotJSON {
	encoded := snapshotJSON{
		Name: descriptor.Name, Time: recovery.FormatTime(descriptor.CreateTime), ExpireTime: recovery.FormatTime(descriptor.ExpireTime),
		RangeCount: descriptor.RangeCount, Bytes: descriptor.Bytes, RetainedBytes: descriptor.RetainedBytes,
	}
	encoded.Prefix, encoded.PrefixHex = encodeJSONBytes(descriptor.Prefix)
	return encoded
}

func newSnapshotCommand() *cobra.Command {
	return newGroupCommand("snapshot", "Create, list, delete and verify named snapshots",
		newSnapshotCreateCommand(), newSnapshotListCommand(), newSnapshotDeleteCommand(), newSnapshotVerifyCommand())
}

func newSnapshotCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME --ttl DURATION",
		Short: "Record one instant of all keys, or of a prefix",
		Long: `Record one instant of all keys, or of a prefix. The command uploads the backlog and copies no data.
It waits for an earlier attempt, and repeats its own until one succeeds. Each can delay writes by up to 150 ms.
Until the snapshot expires or is deleted, the bucket keeps its values, even those that are erased later.`,
		Example: `  tierkv snapshot create bill-2027-01 --ttl 90d --prefix m/0042/
  tierkv scan --snapshot bill-2027-01 --prefix m/0042/00000007/`,
		Args: cobra.ExactArgs(1),
	}
	flags, encoding := addClientFlags(command, noTimeout), addHexFlag(command)
	ttlText := command.Flags().String("ttl", "", "`duration` after which the snapshot is deleted, such as 12h or 90d (required)")
	prefixText := command.Flags().String("prefix", "", "only the keys that start with this `key`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ttl, err := expiry.ParseDuration(*ttlText)
		if err != nil || time.Duration(ttl) > snapshotmeta.MaxTTL {
			return newUsageError("--ttl is %.40q, expected a duration from 1s to 100 years, such as 12h or 90d", *ttlText)
		}
		prefix, err := encoding.decodeArgument("--prefix", *prefixText)
		if err != nil {
			return err
		}
		options := snapshotapi.CreateOptions{Name: arguments[0], Prefix: keyspace.Key(prefix), TTL: time.Duration(ttl)}
		if err := options.Validate(); err != nil {
			return err
		}
		return flags.runWithRouter(command, func(current invocation) error {
			descriptor, err := snapshotapi.NewClient(current.router, current.deadline).CreateSnapshot(options, func(reason string) bool {
				_, _ = fmt.Fprintf(current.errorOutput, "Repeating the attempt: %s\n", reason)
				return true
			})
			if err != nil {
				return fmt.Errorf("snapshot create: %w", err)
			}
			created := newSnapshotJSON(descriptor)
			if current.isJSON {
				return printJSON(current.output, created)
			}
			_, err = fmt.Fprintf(current.output, "Created snapshot %s of %s (%s) at %s. It expires at %s.\n",
				created.Name, english.Plural(created.RangeCount, "range", ""), formatSize(created.Bytes), created.Time, created.ExpireTime)
			return err
		})
	}
	return command
}

func newSnapshotListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the snapshots, and the bytes that only they keep",
		Long: `List the snapshots, oldest first. RETAINED is the size of a snapshot's objects that no range referenced in the last
collection cycle. Snapshots can share those; ` + "`tierkv status`" + ` shows the total.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runWithRouter(command, printSnapshots) }
	return command
}

func printSnapshots(current invocation) error {
	descriptors, err := snapshotapi.NewClient(current.router, current.deadline).ListSnapshots()
	if err != nil {
		return fmt.Errorf("snapshot list: %w", err)
	}
	encoded, rows := []snapshotJSON{}, [][]any{{"NAME", "PREFIX", "TIME", "EXPIRES", "SIZE", "RETAINED"}}
	for _, descriptor := range descriptors {
		row := newSnapshotJSON(descriptor)
		encoded = append(encoded, row)
		rows = append(rows, []any{row.Name, formatBytes(descriptor.Prefix), row.Time, row.ExpireTime, formatSize(row.Bytes), formatSize(row.RetainedBytes)})
	}
	if current.isJSON {
		return printJSON(current.output, encoded)
	}
	return printTable(current.output, rows)
}

func newSnapshotDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a snapshot; the next collection frees its objects",
		Long:  "Delete a snapshot; the next collection frees its objects. The exit code is 1 if no snapshot has the name.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			if err := snapshotapi.NewClient(current.router, current.deadline).DeleteSnapshot(arguments[0]); err != nil {
				return fmt.Errorf("snapshot delete: %w", err)
			}
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}

func newSnapshotVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [NAME]",
		Short: "Check that each object of a snapshot, or of all, exists and is intact",
		Long:  "Check that each object of a snapshot, or of all, exists and is intact. The nodes read all its data. The exit code is 1 if any is damaged.",
		Args:  cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command, noTimeout)
	command.RunE = func(command *cobra.Command, names []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			if err := verifySnapshots(current, names); err != nil {
				return fmt.Errorf("snapshot verify: %w", err)
			}
			return nil
		})
	}
	return command
}

type snapshotReportJSON struct {
	Name string `json:"name"`
	snapshotapi.CheckReport
}

func verifySnapshots(current invocation, names []string) error {
	client := snapshotapi.NewClient(current.router, current.deadline)
	if len(names) == 0 {
		descriptors, err := client.ListSnapshots()
		if err != nil {
			return err
		}
		for _, descriptor := range descriptors {
			names = append(names, descriptor.Name)
		}
	}
	problemCount := 0
	for _, name := range names {
		report, err := client.VerifySnapshot(name)
		if err == nil && current.isJSON {
			err = printJSON(current.output, snapshotReportJSON{name, report})
		} else if err == nil {
			summary := fmt.Sprintf("%s: checked %d tables (%s), and found %d problems", name, report.TableCount, formatSize(report.Bytes), len(report.Problems))
			_, err = fmt.Fprintln(current.output, strings.Join(append(report.Problems, summary), "\n"))
		}
		if problemCount += len(report.Problems); err != nil {
			return err
		}
	}
	if problemCount > 0 {
		return newCheckError("found %d problems", problemCount)
	}
	return nil
}

const snapshotFlagName = "snapshot"

func addSnapshotFlag(command *cobra.Command) {
	command.Flags().String(snapshotFlagName, "", "read the snapshot with this `name` instead of the current values")
}

// newRequestExecutor returns a function that executes requests on the snapshot of --snapshot, or else on the cluster.
func newRequestExecutor(command *cobra.Command, current invocation) (func(kv.Request, time.Time) kv.Response, error) {
	// An empty name is an error, so that a script's `--snapshot "$UNSET"` does not read the current values.
	if !command.Flags().Changed(snapshotFlagName) {
		return current.router.Execute, nil
	}
	handle, err := snapshotapi.NewClient(current.router, current.getStepDeadline()).OpenSnapshot(command.Flag(snapshotFlagName).Value.String())
	return func(request kv.Request, deadline time.Time) kv.Response {
		return snapshotapi.NewClient(current.router, deadline).ExecuteRead(handle, request)
	}, err
}
