package audit

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
)

// maxTextLength bounds what one request can add to a field of the log. It fits the longest key.
const maxTextLength = kv.MaxKeySize

// unauditedVerbs start the names of the methods without a lasting effect. Any other method is audited.
var unauditedVerbs = strings.Fields("check describe explain get hold list locate measure pause plan preview read report wait")

func isMethod(request *kv.Request) bool {
	return request.Kind == kv.KindRangeMethod || request.Kind == kv.KindNodeMethod
}

// isAudited includes every denied method, because a command that is denied its first read sends no change.
func isAudited(request *kv.Request, denial error) bool {
	if !isMethod(request) {
		return request.Kind == kv.KindDeleteRange
	}
	_, name, _ := strings.Cut(request.Method, ".")
	verb, _, _ := strings.Cut(name, "_")
	return denial != nil || !slices.Contains(unauditedVerbs, verb)
}

// argumentFormats lists the methods whose arguments are recorded. Those of others may hold users' values.
var argumentFormats = map[string]func(data []byte) string{
	"control.change_user":    newFencedFormat(formatUserChange),
	"control.set_node_state": newFencedFormat(formatFields[system.SetNodeState]),
	"control.set_restore":    newFormat(formatFields[system.Restore]),
	"control.set_settings":   newFencedFormat(func(c system.SetSettings) string { return formatFields(c.Assignments) }),
	"range.change_replicas":  newFormat(formatFields[nodeapi.ChangeReplicasRequest]),
	"range.split":            newFormat(formatFields[nodeapi.SplitRequest]),
	"recovery.fence_source":  newFormat(keyspace.ClusterID.String),
	"retention.change_rules": newFencedFormat(func(c system.ChangeRetention) string {
		switch {
		case c.EndsPause:
			return "resume the rules"
		case len(c.Adopted) > 0:
			return fmt.Sprintf("adopt %d rules", len(c.Adopted))
		case c.Change.Duration == 0:
			return fmt.Sprintf("delete the rule of %q", c.Change.Prefix)
		}
		return fmt.Sprintf("set %q to %s", c.Change.Prefix, c.Change.Duration)
	}),
	"key_group.change_rules": newFencedFormat(func(c system.ChangeKeyGroups) string {
		switch {
		case len(c.Adopted) > 0:
			return fmt.Sprintf("adopt %d rules", len(c.Adopted))
		case c.Change.ComponentCount == 0:
			return fmt.Sprintf("delete the rule of %q", c.Change.Prefix)
		}
		return fmt.Sprintf("set %q to %d components", c.Change.Prefix, c.Change.ComponentCount)
	}),
	"feed.create": newFormat(func(request feedapi.CreateRequest) string {
		return fmt.Sprintf("%q of prefix %q", request.Feed.Name, request.Prefix)
	}),
	"feed.delete": newFormat(func(reference feedapi.Reference) string {
		return strconv.Quote(reference.Name)
	}),
	importapi.ChangeRecord.Name: newFormat(func(request importapi.ChangeRequest) string {
		return fmt.Sprintf("prefix %.80q is %s", request.Change.Record.Prefix, request.Change.Record.Phase)
	}),
	"snapshot.create": newFormat(func(request snapshotapi.CreateRequest) string {
		return fmt.Sprintf("%q of prefix %q for %s", request.Options.Name, request.Options.Prefix, request.Options.TTL)
	}),
	"snapshot.delete": newFormat(func(reference snapshotapi.Reference) string {
		return strconv.Quote(reference.Name)
	}),
	"ownership.accept_bucket": newFencedFormat(formatFields[string]),
}

func newFormat[Request any](format func(Request) string) func([]byte) string {
	return func(data []byte) string {
		var request Request
		if codec.Unmarshal(data, &request) != nil {
			return "invalid"
		}
		return format(request)
	}
}

func newFencedFormat[Change any](format func(Change) string) func([]byte) string {
	return newFormat(func(request fencing.Request[Change]) string { return format(request.Change) })
}

func formatFields[Request any](request Request) string { return fmt.Sprintf("%+v", request) }

// formatUserChange tests the variants in the order of access.Users.ApplyChange.
func formatUserChange(c access.Change) string {
	switch {
	case len(c.AdoptedRevocations) > 0:
		return fmt.Sprintf("adopt the revocations of %d deleted users", len(c.AdoptedRevocations))
	case c.IsCreate:
		return "create " + c.Name
	case c.IsDelete:
		return "delete " + c.Name
	case c.Grant != nil:
		return fmt.Sprintf("grant %s on %q to %s", c.Grant.Rights, c.Grant.Prefix, c.Name)
	case c.Revoke != nil:
		return fmt.Sprintf("revoke %s on %q from %s", c.Revoke.Rights, c.Revoke.Prefix, c.Name)
	case c.AddToken != nil:
		return fmt.Sprintf("add token %s to %s", c.AddToken.GetID(), c.Name)
	case c.RemoveToken != nil:
		return fmt.Sprintf("revoke token %s of %s", c.RemoveToken.GetID(), c.Name)
	}
	return "invalid"
}

func truncateText(text string) string { return text[:min(len(text), maxTextLength)] }

// formatKey keeps all bytes of a binary key, which a JSON log would replace.
func formatKey(key []byte) string {
	quoted := strconv.Quote(truncateText(string(key)))
	return quoted[1 : len(quoted)-1]
}

// findSubjectKey returns the boundary of a merge, whose routing key is only the longest key before that boundary.
func findSubjectKey(request *kv.Request) []byte {
	var merge nodeapi.MergeRequest
	if request.Method == nodeapi.MergeRange.Name && codec.Unmarshal(request.Value, &merge) == nil && merge.Boundary != "" {
		return []byte(merge.Boundary)
	}
	return request.Key
}

// describeRequest returns the fields of a log record.
func describeRequest(request *kv.Request) []any {
	if request.Kind == kv.KindDeleteRange {
		return []any{"action", "delete_range", "start", formatKey(request.Key), "end", formatKey(request.End)}
	}
	fields := []any{"action", truncateText(request.Method)}
	if key := findSubjectKey(request); len(key) > 0 {
		fields = append(fields, "key", formatKey(key))
	}
	if format := argumentFormats[request.Method]; format != nil {
		fields = append(fields, "arguments", truncateText(format(request.Value)))
	}
	return fields
}
