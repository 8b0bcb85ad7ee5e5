package server

import (
	"bytes"
	"sync"
	"testing"

	"google.golang.org/grpc/codes"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
)

// A page has one value. Its pooled buffer is copied for the smaller size, and sent for the larger one.
func TestConcurrentScanPagesKeepTheirOwnEntries(t *testing.T) {
	const keyCount, scanCount = 4, 5
	connection, _, _ := startServer(t)
	service := tierkvv1.NewKVClient(connection)
	buildValue := func(key byte) []byte { return bytes.Repeat([]byte{key}, 600_000+int(key%2)*300_000) }
	for key := range byte(keyCount) {
		_, err := service.Put(t.Context(), &tierkvv1.PutRequest{Key: []byte{'a' + key}, Value: buildValue('a' + key)})
		requireCode(t, err, codes.OK)
	}
	var scanners sync.WaitGroup
	for key := range byte(keyCount) {
		scanners.Go(func() {
			for range scanCount {
				response, err := service.Scan(t.Context(), &tierkvv1.ScanRequest{Start: []byte{'a' + key}})
				if err != nil || len(response.GetEntries()) == 0 {
					t.Errorf("the scan from %c returned no entry: %v", 'a'+key, err)
					return
				}
				for index, entry := range response.GetEntries() {
					expectedKey := 'a' + key + byte(index)
					if !bytes.Equal(entry.GetKey(), []byte{expectedKey}) || !bytes.Equal(entry.GetValue(), buildValue(expectedKey)) {
						t.Errorf("entry %d of the scan from %c has key %q or a wrong value", index, 'a'+key, entry.GetKey())
					}
				}
			}
		})
	}
	scanners.Wait()
}
