package objstore

import (
	"bytes"
	"strconv"
)

// measureExtentHead returns the size of the response head at the start of data, if it is complete and plainly announces
// a partial body of length bytes on a connection that stays open. Otherwise it returns 0, and net/http must decide.
// That parser allocates about 1.5 kB for each response.
func measureExtentHead(data []byte, length int64) int {
	lineEnd := []byte("\r\n")
	line, rest, isFound := bytes.Cut(data, lineEnd)
	if !bytes.HasPrefix(line, []byte("HTTP/1.1 206 ")) {
		return 0
	}
	hasLength, hasRange := false, false
	for isFound && bytes.IndexByte(line, '\n') < 0 {
		if line, rest, isFound = bytes.Cut(rest, lineEnd); isFound && len(line) == 0 && hasLength && hasRange {
			return len(data) - len(rest)
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		isNamed := func(expected string) bool {
			return len(name) == len(expected) && bytes.EqualFold(name, []byte(expected))
		}
		switch value = bytes.Trim(value, " "); {
		case isNamed("Content-Length"):
			var digits [20]byte
			if hasLength = bytes.Equal(value, strconv.AppendInt(digits[:0], length, 10)); !hasLength {
				return 0
			}
		case isNamed("Content-Range"):
			hasRange = true
		case len(name) == 0, name[0] <= ' ', isNamed("Transfer-Encoding"),
			isNamed("Connection") && !bytes.EqualFold(value, []byte("keep-alive")):
			return 0
		}
	}
	return 0
}
