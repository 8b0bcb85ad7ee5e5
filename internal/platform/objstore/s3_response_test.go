package objstore

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
)

const extentHead = "HTTP/1.1 206 Partial Content\r\ncontent-length: 4\r\nContent-Range: bytes 0-3/9\r\n"

var responseHeads = map[string]bool{
	extentHead + "\r\n":                           true,
	extentHead + "Connection: Keep-Alive\r\n\r\n": true,
	extentHead:                               false,
	extentHead + "\r":                        false,
	extentHead + "Connection: close\r\n\r\n": false,
	extentHead + "Transfer-Encoding: chunked\r\n\r\n":           false,
	extentHead + "Content-Length: 5\r\n\r\n":                    false,
	extentHead + "A: b\nConnection: close\r\n\r\n":              false,
	extentHead + " folded\r\n\r\n":                              false,
	"HTTP/1.1 206 Partial Content\r\nContent-Length: 4\r\n\r\n": false,
	strings.Replace(extentHead, "206", "200", 1) + "\r\n":       false,
}

func TestOnlyPlainPartialResponsesSkipTheHTTPParser(t *testing.T) {
	for head, isAccepted := range responseHeads {
		if size := measureExtentHead([]byte(head+"body"), 4); isAccepted && size != len(head) || !isAccepted && size != 0 {
			t.Errorf("head %q has size %d; expected to be accepted: %t", head, size, isAccepted)
		}
	}
}

// FuzzMeasureExtentHead compares an accepted head with net/http, which may only reject a header that is not used.
func FuzzMeasureExtentHead(f *testing.F) {
	for head := range responseHeads {
		f.Add(head + "body")
	}
	f.Fuzz(func(t *testing.T, data string) {
		size := measureExtentHead([]byte(data), 4)
		reader := bufio.NewReader(strings.NewReader(data))
		response, err := http.ReadResponse(reader, nil) //nolint:bodyclose // The body is in memory.
		if size == 0 || err != nil {
			return
		}
		rest, _ := io.ReadAll(reader)
		if response.StatusCode != http.StatusPartialContent || response.ContentLength != 4 || response.Close ||
			response.Header["Content-Range"] == nil || string(rest) != data[size:] {
			t.Fatalf("accepted %d bytes of %q, which net/http parses as %+v", size, data, response)
		}
	})
}
