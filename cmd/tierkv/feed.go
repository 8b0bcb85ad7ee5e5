package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
)

type feedJSON struct {
	Name      string  `json:"name"`
	Prefix    *string `json:"prefix,omitempty"`
	PrefixHex string  `json:"prefix_hex,omitempty"`
	Time      string  `json:"time"`
	State     string  `json:"state"`
	// RetainedBytes is nil while the bucket cannot be listed.
	RetainedBytes *int64         `json:"retained_bytes,omitempty"`
	Consumers     []consumerJSON `json:"consumers"`
}

type consumerJSON struct {
	Name       string  `json:"name"`
	Part       string  `json:"part"`
	LagSeconds float64 `json:"lag_seconds"`
}

func newFeedJSON(feed feedmeta.Descriptor) feedJSON {
	encoded := feedJSON{Name: feed.Name, Time: recovery.FormatTime(feed.CreateTime), State: "active", Consumers: []consumerJSON{}}
	encoded.Prefix, encoded.PrefixHex = encodeJSONBytes(feed.Prefix)
	if feed.IsInterrupted {
		encoded.State = "interrupted"
	} else if !feed.IsActive {
		encoded.State = "creating"
	}
	return encoded
}

func newFeedCommand() *cobra.Command {
	return newGroupCommand("feed", "Create, list, delete and read change feeds",
		newFeedCreateCommand(), newFeedListCommand(), newFeedDeleteCommand(), newFeedReadCommand())
}

func newFeedCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME [--prefix KEY]",
		Short: "Record every change of all keys, or of a prefix, from now on",
		Long: `Record every change of all keys, or of a prefix, from now on. The bucket keeps the changes for feed_retention, and so
also values that are erased meanwhile. If the command is interrupted, run it again.`,
		Example: `  tierkv feed create fraud --prefix m/
  tierkv feed read fraud --cursor-file fraud.cursor --follow --json`,
		Args: cobra.ExactArgs(1),
	}
	flags, encoding := addClientFlags(command, noTimeout), addHexFlag(command)
	prefixText := command.Flags().String("prefix", "", "only the keys that start with this `key`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prefix, err := encoding.decodeArgument("--prefix", *prefixText)
		if err != nil {
			return err
		} else if err := feedmeta.ValidateName("feed", arguments[0]); err != nil {
			return err
		}
		return flags.runWithRouter(command, func(current invocation) error {
			feed, err := feedapi.NewClient(current.router, current.deadline).CreateFeed(arguments[0], keyspace.Key(prefix))
			if err != nil {
				return fmt.Errorf("feed create: %w", err)
			} else if current.isJSON {
				return printJSON(current.output, newFeedJSON(feed))
			}
			_, err = fmt.Fprintf(current.output, "Created feed %s.\n", feed.Name)
			return err
		})
	}
	return command
}

func newFeedListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the feeds, their retained bytes and the lag of their consumers",
		Long: `List the feeds, oldest first. RETAINED is the size of the changes in the bucket, which all feeds share.
CONSUMERS has those that have read in the last 30 s, each with its lag.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runWithRouter(command, printFeeds) }
	return command
}

func printFeeds(current invocation) error {
	catalog, err := feedapi.NewClient(current.router, current.deadline).ListFeeds()
	if err != nil {
		return fmt.Errorf("feed list: %w", err)
	}
	encoded, rows := []feedJSON{}, [][]any{{"NAME", "PREFIX", "TIME", "STATE", "RETAINED", "CONSUMERS"}}
	for _, feed := range catalog.Feeds {
		row, retained := newFeedJSON(feed), "unknown"
		if catalog.RetainedBytes >= 0 {
			row.RetainedBytes, retained = &catalog.RetainedBytes, formatSize(catalog.RetainedBytes)
		}
		var consumers []string
		for _, report := range catalog.ListConsumers(feed.ID) {
			row.Consumers = append(row.Consumers, consumerJSON{report.Consumer, report.Part.String(), report.Lag.Seconds()})
			consumers = append(consumers, fmt.Sprintf("%s %s (%s)", report.Consumer, report.Part, report.Lag.Round(time.Millisecond)))
		}
		encoded, rows = append(encoded, row), append(rows, []any{row.Name, formatBytes(feed.Prefix), row.Time, row.State, retained, strings.Join(consumers, ", ")})
	}
	if current.isJSON {
		return printJSON(current.output, encoded)
	}
	return printTable(current.output, rows)
}

func newFeedDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Stop recording a feed, and invalidate its cursors",
		Long:  "Stop recording a feed, and invalidate its cursors. Its changes leave the bucket after feed_retention. The exit code is 1 if no feed has the name.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			if err := feedapi.NewClient(current.router, current.deadline).DeleteFeed(arguments[0]); err != nil {
				return fmt.Errorf("feed delete: %w", err)
			}
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}
