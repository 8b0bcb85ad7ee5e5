package checker

import (
	"context"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
)

// shortPageService stores the keys "b" to "d", and ends each page after one key, whatever its limit.
type shortPageService struct{ tierkvv1.KVClient }

func (shortPageService) Scan(_ context.Context, request *tierkvv1.ScanRequest, _ ...grpc.CallOption) (*tierkvv1.ScanResponse, error) {
	keys := slices.DeleteFunc([]string{"b", "c", "d"}, func(key string) bool {
		return key < string(request.GetStart()) || key >= string(request.GetEnd())
	})
	if len(keys) == 0 {
		return &tierkvv1.ScanResponse{}, nil
	}
	key, resumeKey := keys[0], keys[0]+"\x00"
	if request.GetReverse() {
		key, resumeKey = keys[len(keys)-1], keys[len(keys)-1]
	}
	return &tierkvv1.ScanResponse{Entries: []*tierkvv1.Entry{{Key: []byte(key)}}, ResumeKey: []byte(resumeKey)}, nil
}

func TestGRPCScanFollowsResumeKey(t *testing.T) {
	for expectedKeys, options := range map[string]client.ScanOptions{
		"bcd": {}, "bc": {Limit: 2}, "dcb": {Reverse: true, Limit: 5}, "dc": {Reverse: true, Limit: 2},
	} {
		options.Start, options.End = []byte("a"), []byte("z")
		var keys strings.Builder
		for entry, err := range (grpcStore{service: shortPageService{}}).Scan(t.Context(), options) {
			if err != nil {
				t.Fatal(err)
			}
			keys.Write(entry.Key)
		}
		if keys.String() != expectedKeys {
			t.Errorf("the scan with %+v returned %q, expected %q", options, keys.String(), expectedKeys)
		}
	}
}
