package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/explain"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/rangeread"
)

// explainTimeout is shorter than shortTimeout, because a range without a leader is a result.
const explainTimeout = 10 * time.Second

var sourceDescriptions = map[rangeread.Source]string{
	rangeread.SourceNone:   "none: no tier has an entry for this key",
	rangeread.SourceMemory: "memory: a memtable of the leader",
	rangeread.SourceDisk:   "disk: a hot table of the leader",
	rangeread.SourceCache:  "cache: the leader's copy of a cold block",
	rangeread.SourceObject: "object: a get makes one request to the bucket",
}

type explanationJSON struct {
	Key     *string          `json:"key,omitempty"`
	KeyHex  string           `json:"key_hex,omitempty"`
	RangeID keyspace.RangeID `json:"range"`
	spanJSON
	Leader   keyspace.NodeID   `json:"leader"`
	Replicas []keyspace.NodeID `json:"replicas"`
	// Source and State are empty if they could not be read.
	Source    rangeread.Source `json:"source,omitempty"`
	State     string           `json:"state,omitempty"`
	ValueSize int              `json:"value_bytes"`
	Object    string           `json:"object,omitempty"`
	Offset    *int64           `json:"block_offset,omitempty"`
	Length    int64            `json:"block_bytes,omitempty"`
}

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain KEY",
		Short: "Show a key's range and leader, and which tier holds its value",
		Long:  "Show a key's range and leader, and whether a get is answered from memory, disk, the block cache or an object. The command adds no block to the cache.",
		Args:  cobra.ExactArgs(1),
	}
	flags, encoding := addClientFlags(command, explainTimeout), addHexFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := encoding.decodeArgument("KEY", arguments[0])
		if err != nil {
			return err
		}
		if err := (&kv.Request{Kind: kv.KindGet, Key: key}).Validate(); err != nil {
			return newUsageError("%w", err)
		}
		return flags.runWithRouter(command, func(current invocation) (err error) {
			explanation, explainErr := explain.ExplainKey(current.router, keyspace.Key(key), current.deadline)
			switch {
			case explanation.Route.Descriptor.ID == 0:
			case current.isJSON:
				err = printJSON(current.output, newExplanationJSON(key, &explanation))
			default:
				err = printExplanation(current.output, key, &explanation, encoding)
			}
			if explainErr != nil {
				return fmt.Errorf("explain %s: %w", formatBytes(key), explainErr)
			}
			return err
		})
	}
	return command
}

func newExplanationJSON(key []byte, explanation *explain.Explanation) explanationJSON {
	info := newRangesJSON([]admin.RangeInfo{{Descriptor: explanation.Route.Descriptor}})[0]
	result := explanationJSON{
		RangeID: info.ID, spanJSON: info.spanJSON, Leader: explanation.Route.Leader, Replicas: info.Replicas,
		Source: explanation.Source, State: describePresence(explanation), ValueSize: explanation.ValueSize,
	}
	result.Key, result.KeyHex = encodeJSONBytes(key)
	if location := explanation.Location; location.ObjectName != "" {
		result.Object, result.Offset, result.Length = location.ObjectName, &location.Offset, location.Length
	}
	return result
}

// describePresence returns "" if the entry could not be read.
func describePresence(explanation *explain.Explanation) string {
	if explanation.Source == "" || explanation.Failure != "" {
		return ""
	}
	return map[table.Presence]string{table.Absent: "absent", table.Present: "present", table.Deleted: "deleted"}[explanation.Presence]
}

func printExplanation(output io.Writer, key []byte, explanation *explain.Explanation, encoding *hexFlag) error {
	info := admin.RangeInfo{Descriptor: explanation.Route.Descriptor}
	start, end := formatSpanBounds(info.Descriptor.Span, encoding)
	leader := "none answers; `tierkv status` tells why"
	if explanation.Route.Leader != 0 {
		leader = fmt.Sprintf("node %d", explanation.Route.Leader)
	}
	rows := [][]any{
		{"Key:", encoding.formatBytes(key)},
		{"Range:", fmt.Sprintf("%d, from %s to %s", info.Descriptor.ID, start, end)},
		{"Replicas:", "nodes " + joinValues(info.ListVoters(), ", ")},
		{"Leader:", leader},
	}
	if explanation.Presence == table.Present {
		rows = append(rows, []any{"Value:", fmt.Sprintf("%d bytes", explanation.ValueSize)})
	} else if state := describePresence(explanation); state != "" {
		rows = append(rows, []any{"Value:", state})
	}
	if explanation.Source != "" {
		rows = append(rows, []any{"Source:", sourceDescriptions[explanation.Source]})
	}
	if location := explanation.Location; location.ObjectName != "" {
		rows = append(rows, []any{"Object:", fmt.Sprintf("%s, block of %d bytes at offset %d", location.ObjectName, location.Length, location.Offset)})
	}
	return printTable(output, rows)
}
