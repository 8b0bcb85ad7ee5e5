package audit

import (
	"strconv"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// maxTextLength bounds what one request can add to a field of the log. It fits the longest key.
const maxTextLength = kv.MaxKeySize

func isMethod(request *kv.Request) bool {
	return request.Kind == kv.KindRangeMethod || request.Kind == kv.KindNodeMethod
}

// isAudited includes every denied method, because a command that is denied its first read sends no change.
func isAudited(request *kv.Request, denial error) bool {
	if !isMethod(request) {
		return request.Kind == kv.KindDeleteRange
	}
	declared := request.FindDeclaration()
	if denial != nil || declared == nil {
		return true
	}
	_, isRecorded := declared.Audit.DescribeCall(request.Value)
	return isRecorded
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
	if declared := request.FindDeclaration(); declared != nil {
		if arguments, _ := declared.Audit.DescribeCall(request.Value); arguments != "" {
			fields = append(fields, "arguments", truncateText(arguments))
		}
	}
	return fields
}
