package main

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"
)

func FuzzScanOutputEqualsGeneralFormatters(f *testing.F) {
	for character := range 256 {
		f.Add([]byte("m/1"), []byte{'a', 'b', byte(character), '~', ' ', 'c', 'd', 'e', 'f'})
		f.Add([]byte{byte(character)}, []byte{})
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		var actual, expected bytes.Buffer
		output := bufio.NewWriter(&actual)
		for _, encoding := range []*hexFlag{{}, {isSet: true}} {
			_ = printEntryText(output, key, value, encoding)
			fmt.Fprintf(&expected, "%s\t%s\n", encoding.formatBytes(key), encoding.formatBytes(value))
		}
		_, _ = printEntryJSON(output, key, value), printJSON(&expected, newEntryJSON(key, value))
		if err := output.Flush(); err != nil || actual.String() != expected.String() {
			t.Fatalf("output is %q with error %v, expected %q", &actual, err, &expected)
		}
	})
}
