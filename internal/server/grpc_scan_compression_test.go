package server

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
)

// decodeScanPage returns each entry as KEY=VALUE.
func decodeScanPage(t *testing.T, page *tierkvv1.ScanResponse) (rows []string) {
	t.Helper()
	if compressed := page.GetCompressedEntries(); len(compressed) > 0 {
		reader, err := gzip.NewReader(bytes.NewReader(compressed))
		requireCode(t, err, codes.OK)
		encoded, err := io.ReadAll(reader)
		requireCode(t, err, codes.OK)
		page = &tierkvv1.ScanResponse{}
		requireCode(t, proto.Unmarshal(encoded, page), codes.OK)
	}
	var key []byte
	for _, entry := range page.GetEntries() {
		key = append(key[:entry.GetSharedKeyLength()], entry.GetKey()...)
		rows = append(rows, fmt.Sprintf("%s=%s", key, entry.GetValue()))
	}
	return rows
}

func TestScanOptionsShrinkPagesAndKeepRows(t *testing.T) {
	connection, _, _ := startServer(t)
	service := tierkvv1.NewKVClient(connection)
	// The keys are in three ranges, and some are prefixes of their successors.
	for _, prefix := range []string{"a", "i", "z"} {
		for _, suffix := range []string{"", "0", "00", "01", "1", "2", "3"} {
			key := []byte(prefix + "/0042/00000001/history/20270109100" + suffix)
			_, err := service.Put(t.Context(), &tierkvv1.PutRequest{Key: key, Value: []byte("a repetitive value " + suffix)})
			requireCode(t, err, codes.OK)
		}
	}
	for _, isReverse := range []bool{false, true} {
		plain, err := service.Scan(t.Context(), &tierkvv1.ScanRequest{Reverse: isReverse, Limit: 20})
		requireCode(t, err, codes.OK)
		for _, request := range []*tierkvv1.ScanRequest{{OmitKeyPrefixes: true}, {Compress: true}, {OmitKeyPrefixes: true, Compress: true}} {
			request.Reverse, request.Limit = isReverse, 20
			page, err := service.Scan(t.Context(), request)
			requireCode(t, err, codes.OK)
			if rows, expected := decodeScanPage(t, page), decodeScanPage(t, plain); !slices.Equal(rows, expected) {
				t.Errorf("%v: the rows are %q, expected %q", request, rows, expected)
			}
			if !bytes.Equal(page.GetResumeKey(), plain.GetResumeKey()) || proto.Size(page) >= proto.Size(plain) {
				t.Errorf("%v: the page has %d bytes and resume key %q, expected fewer than %d and %q",
					request, proto.Size(page), page.GetResumeKey(), proto.Size(plain), plain.GetResumeKey())
			}
		}
	}
}
