package s3sim

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// The S3 contract is tested in package objstore, through the AWS SDK. These tests cover what is particular to this server.

type testServer struct {
	*Server
	t        *testing.T
	endpoint string
	stop     func()
}

var requireNoError = testcheck.RequireNoError

func startServer(t *testing.T, directory string) testServer {
	server, err := NewServer(Options{Directory: directory})
	requireNoError(t, err)
	listener := httptest.NewServer(server)
	stop := sync.OnceFunc(func() {
		listener.Close()
		requireNoError(t, server.Close())
	})
	t.Cleanup(stop)
	return testServer{server, t, listener.URL, stop}
}

// sendRequest returns status 0 if the response is missing or cut short. headers alternates names and values.
func (s testServer) sendRequest(method, path string, body io.Reader, headers ...string) (int, string) {
	request, err := http.NewRequest(method, s.endpoint+path, body)
	requireNoError(s.t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, string(data)
}

func (s testServer) putText(name, content string) int {
	status, _ := s.sendRequest(http.MethodPut, "/tierkv/"+name, strings.NewReader(content))
	return status
}

func (s testServer) getText(name string) (int, string) {
	return s.sendRequest(http.MethodGet, "/tierkv/"+name, nil)
}

func TestObjectsSurviveRestartAndDirectoryIsExclusive(t *testing.T) {
	directory := t.TempDir()
	server := startServer(t, directory)
	server.putText("a/b", "content")
	if _, err := NewServer(Options{Directory: directory}); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("second server on the directory gave error %v", err)
	}
	server.stop()
	server = startServer(t, directory)
	status, content := server.getText("a/b")
	stats, err := GetStats(t.Context(), server.endpoint)
	if status != http.StatusOK || content != "content" || err != nil || stats != (objstore.Stats{Get: 1, Objects: 1, Bytes: 7}) {
		t.Errorf("after a restart: status %d, content %q, stats %+v, error %v", status, content, stats, err)
	}
}

func TestUnfinishedPutIsInvisibleAndBlocksNothing(t *testing.T) {
	server := startServer(t, t.TempDir())
	server.putText("object", "old")
	body, bodyWriter := io.Pipe()
	request := httptest.NewRequest(http.MethodPut, "/tierkv/object", body)
	request.ContentLength = 100
	recorder := httptest.NewRecorder()
	var put sync.WaitGroup
	put.Go(func() { server.ServeHTTP(recorder, request) })
	_, err := bodyWriter.Write([]byte("partial"))
	requireNoError(t, err)
	if _, content := server.getText("object"); content != "old" || server.putText("object", "newer") != http.StatusOK {
		t.Errorf("during an unfinished put, the object is %q or cannot be written", content)
	}
	bodyWriter.CloseWithError(io.ErrUnexpectedEOF)
	put.Wait()
	staged, err := os.ReadDir(server.bucket.stagingDirectory)
	if _, content := server.getText("object"); content != "newer" || recorder.Code == http.StatusOK || len(staged) != 0 || err != nil {
		t.Errorf("broken put gave status %d and left content %q, %d staged files, error %v", recorder.Code, content, len(staged), err)
	}
}

func TestBadRequestsAreRefusedWithoutEffect(t *testing.T) {
	server := startServer(t, t.TempDir())
	for _, test := range []struct {
		method, path, code string
		headers            []string
	}{
		{http.MethodPut, "/tierkv/object", "BadDigest", []string{checksumHeader, "AAAAAA=="}},
		{http.MethodPut, "/tierkv/" + strings.Repeat("n", 256), "KeyTooLongError", nil},
		{http.MethodPut, "/other/object", "NoSuchBucket", nil},
		{http.MethodPut, "/tierkv/object?partNumber=1&uploadId=1", "NotImplemented", nil},
		{http.MethodPut, "/tierkv/object", "NotImplemented", []string{"X-Amz-Copy-Source", "/tierkv/other"}},
		{http.MethodPut, "/tierkv/object", "NotImplemented", []string{"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"}},
		{http.MethodPost, "/tierkv?delete", "MalformedXML", nil},
		{http.MethodGet, "/tierkv?list-type=2&max-keys=x", "InvalidArgument", nil},
	} {
		if _, body := server.sendRequest(test.method, test.path, strings.NewReader("body"), test.headers...); !strings.Contains(body, "<Code>"+test.code) {
			t.Errorf("%s %.40s: response %q, expected code %s", test.method, test.path, body, test.code)
		}
	}
	if stats, err := server.GetStats(); stats.Objects != 0 || err != nil {
		t.Errorf("refused requests stored %d objects; error %v", stats.Objects, err)
	}
}

func TestNamesWithDotsStayInsideBucket(t *testing.T) {
	server := startServer(t, t.TempDir())
	names := []string{"..", ".", "../sibling", "a", "a/"}
	for _, name := range names {
		server.putText(name, name)
		if _, content := server.getText(name); content != name {
			t.Errorf("object %q holds %q", name, content)
		}
	}
	if files, err := filepath.Glob(filepath.Join(server.bucket.directory, "*")); len(files) != len(names) || err != nil {
		t.Errorf("bucket directory holds %q, expected %d files; error %v", files, len(names), err)
	}
}

func TestControlAPIWorksWhileDownAndRejectsBadFaults(t *testing.T) {
	server := startServer(t, t.TempDir())
	requireNoError(t, SetFaults(t.Context(), server.endpoint, objstore.Faults{IsDown: true}))
	if err := SetFaults(t.Context(), server.endpoint, objstore.Faults{ErrorRate: 2}); err == nil || !strings.Contains(err.Error(), "error rate 2") {
		t.Errorf("invalid faults gave error %v", err)
	}
	if status := server.putText("object", "content"); status != 0 {
		t.Errorf("server that is down answered with status %d", status)
	}
	requireNoError(t, SetFaults(t.Context(), server.endpoint, objstore.Faults{}))
	if status, _ := server.getText("object"); status != http.StatusNotFound {
		t.Errorf("status is %d after the faults were cleared, expected 404", status)
	}
}

func TestPartialWritesTakeEveryForm(t *testing.T) {
	server, content := startServer(t, t.TempDir()), strings.Repeat("0123456789", 1000)
	server.putText("intact", content)
	server.SetFaults(objstore.Faults{PartialWriteRate: 1})
	// With 80 draws, a form is missed with probability below 1e-13.
	counts, latePaths := map[string]int{}, []string{}
	for i := range 80 {
		name := fmt.Sprint(i)
		status := server.putText(name, content)
		stored, err := os.ReadFile(server.bucket.getPath(name))
		counts[fmt.Sprintf("put: status %d, stored %t, whole %t", status, err == nil, string(stored) == content)]++
		if err != nil {
			latePaths = append(latePaths, server.bucket.getPath(name))
		}
		status, body := server.getText("intact")
		counts[fmt.Sprintf("get: status %d, whole %t, equal %t", status, len(body) == len(content), body == content)]++
	}
	forms := []string{
		"put: status 200, stored true, whole false", "put: status 500, stored true, whole true", "put: status 500, stored false, whole false",
		"get: status 0, whole false, equal false", "get: status 200, whole true, equal false",
	}
	for _, form := range forms {
		if counts[form] == 0 || len(counts) != len(forms) {
			t.Fatalf("outcomes are %v, expected exactly %q", counts, forms)
		}
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, path := range latePaths {
			if stored, _ := os.ReadFile(path); bytes.Equal(stored, []byte(content)) {
				return
			}
		}
	}
	t.Error("no failed put landed late")
}

func TestParseRange(t *testing.T) {
	for header, expected := range map[string]string{
		"bytes=2-4": "2 3 true", "bytes=2-99": "2 8 true", "bytes=7-": "7 3 true", "bytes=-3": "7 3 true", "bytes=-99": "0 10 true",
		"bytes=10-": "10 0 true", "bytes=4-2": "0 10 false", "bytes=-": "0 10 false", "bytes=0-1,3-4": "0 10 false", "": "0 10 false",
	} {
		if actual := fmt.Sprint(parseRange(header, 10)); actual != expected {
			t.Errorf("range %q of 10 bytes is %s, expected %s", header, actual, expected)
		}
	}
}

func FuzzParseRange(f *testing.F) {
	f.Add("bytes=2-4", int64(10))
	f.Add("bytes=-999999999999999999", int64(0))
	f.Fuzz(func(t *testing.T, header string, size int64) {
		size &= math.MaxInt64
		if offset, length, _ := parseRange(header, size); length > 0 && (offset < 0 || length > size-offset) {
			t.Errorf("range %q selects %d bytes at %d of %d", header, length, offset, size)
		}
	})
}
