package resp

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func parseLine(line string) ([][]byte, error) {
	reader := commandReader{unparsed: []byte(line + "\r\n")}
	arguments, _, err := reader.parseCommand(nil)
	return arguments, err
}

func TestInlineCommandsAreSplitAsInRedis(t *testing.T) {
	for line, expected := range map[string]string{
		"SET lock mine\tNX":         `["SET" "lock" "mine" "NX"]`,
		"\t SET lock mine\rNX \t":   `["SET" "lock" "mine" "NX"]`,
		"SET \"a\tb\"\t'c d'\t\"\"": `["SET" "a\tb" "c d" ""]`,
		`ECHO "\"\n\\" '\''`:        `["ECHO" "\"\n\\" "'"]`,
		"$4 PING":                   `["$4" "PING"]`,
	} {
		if arguments, err := parseLine(line); err != nil || fmt.Sprintf("%q", arguments) != expected {
			t.Errorf("%q gave %q and error %v, expected %s", line, arguments, err, expected)
		}
	}
	for _, line := range []string{`SET a "b`, `SET a "b"NX`, `SET a b"c"`, `SET a "b\`} {
		if arguments, err := parseLine(line); err == nil {
			t.Errorf("%q gave %q, expected an error", line, arguments)
		}
	}
}

func TestInlineCommandAllocatesInProportionToItsSize(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	arguments, err := parseLine(strings.Repeat("a ", 8000))
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; err != nil || len(arguments) != 8000 || size > 8<<20 {
		t.Errorf("parsing gave %d arguments and error %v, and allocated %d bytes", len(arguments), err, size)
	}
}
