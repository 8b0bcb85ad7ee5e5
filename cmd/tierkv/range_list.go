package main

import (
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

// rangeJSON is the JSON form of a range. The first range's start and the last range's end are empty, and a zero leader means none.
type rangeJSON struct {
	ID keyspace.RangeID `json:"id"`
	spanJSON
	Leader        keyspace.NodeID   `json:"leader"`
	Replicas      []keyspace.NodeID `json:"replicas"`
	HotBytes      int64             `json:"hot_bytes"`
	PendingBytes  int64             `json:"pending_bytes"`
	ColdBytes     int64             `json:"cold_bytes"`
	Load          float64           `json:"requests_per_second"`
	IsLoadUnknown bool              `json:"load_unknown,omitempty"`
	IsManual      bool              `json:"manual_start"`
	HotKey        *string           `json:"hot_key,omitempty"`
	HotKeyHex     string            `json:"hot_key_hex,omitempty"`
	IsMoving      bool              `json:"hot_key_moving,omitempty"`
}

func newRangeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the user ranges in key order", Args: cobra.NoArgs}
	flags, bounds := addClientFlags(command, shortTimeout), addSpanFlags(command)
	bounds.setRunFunction(command, flags, func(current invocation, span keyspace.Span) error {
		ranges, err := admin.ListSpanRanges(current.router, span, current.deadline)
		if err != nil {
			return err
		}
		if current.isJSON {
			return printJSON(current.output, newRangesJSON(ranges))
		}
		return printRanges(current.output, ranges, bounds.encoding)
	})
	return command
}

func printRanges(output io.Writer, ranges []admin.RangeInfo, encoding *hexFlag) error {
	rows := [][]any{{"ID", "START", "END", "LEADER", "REPLICAS", "HOT", "PENDING", "COLD", "REQUESTS/S"}}
	for _, info := range ranges {
		start, end := formatSpanBounds(info.Descriptor.Span, encoding)
		leader, stats := any("none"), info.Stats
		if info.Leader != 0 {
			leader = info.Leader
		}
		load := any("-")
		if stats.HasLoad {
			load = int64(math.Round(stats.Load))
		}
		rows = append(rows, []any{
			info.Descriptor.ID, start, end, leader, joinValues(info.ListVoters(), ","),
			formatSize(stats.HotBytes), formatSize(stats.PendingBytes), formatSize(stats.ColdBytes), load,
		})
	}
	return printTable(output, rows)
}

func formatSpanBounds(span keyspace.Span, encoding *hexFlag) (start, end string) {
	start, end = "(min)", "(max)"
	if span.Start != keyspace.MinKey {
		start = encoding.formatBytes([]byte(span.Start))
	}
	if span.End != "" {
		end = encoding.formatBytes([]byte(span.End))
	}
	return start, end
}

func newRangesJSON(ranges []admin.RangeInfo) []rangeJSON {
	result := make([]rangeJSON, len(ranges))
	for i, info := range ranges {
		span, stats, entry := info.Descriptor.Span, info.Stats, &result[i]
		*entry = rangeJSON{
			ID: info.Descriptor.ID, Leader: info.Leader, Replicas: info.ListVoters(), IsManual: info.Descriptor.IsManualBoundary,
			HotBytes: stats.HotBytes, PendingBytes: stats.PendingBytes, ColdBytes: stats.ColdBytes, Load: math.Round(stats.Load), IsMoving: stats.HotSpot.IsMoving,
			IsLoadUnknown: !stats.HasLoad,
		}
		if span.Start == keyspace.MinKey {
			span.Start = ""
		}
		entry.spanJSON = newSpanJSON(span)
		if stats.HotSpot.Key != "" {
			entry.HotKey, entry.HotKeyHex = encodeJSONBytes(stats.HotSpot.Key)
		}
	}
	return result
}
