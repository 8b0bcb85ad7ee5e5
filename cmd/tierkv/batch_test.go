package main

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestBatchAndDeleteRangeCommands(t *testing.T) {
	startModelCluster(t)
	for _, step := range []struct {
		commandLine, input string
		code               int
		output             string
	}{
		{"batch write", "\ufeff" + `{"key":"a","value":"1"}` + "\r\n\r\n" + `{"key":"a","value":"2","if_value":"1"}` + "\n" + `{"key_hex":"ff","value":""}`,
			exitSuccess, "a\tok\na\tok\n" + `"\xff"` + "\tok\n"},
		{"batch write --json", `{"key":"a","delete":true,"if_value":""}` + "\n" + `{"key":"j","value_hex":"00","if_absent":true}`,
			exitCheckFailed, `{"key":"a","status":"condition_failed"}` + "\n" + `{"key":"j","status":"ok"}` + "\n"},
		{"batch write", `{"key":"c","value":"1"}` + "\n\ufeff" + `{"key":"c","delete":true}`, exitSuccess, "c\tok\nc\tok\n"},
		{"batch get a b", "", exitCheckFailed, "a\tok\t2\nb\tnot found\n"},
		{"batch get --hex --json", "ff\r\n6a\r\n", exitSuccess, `{"key_hex":"ff","value":"","status":"ok"}` + "\n" + `{"key":"j","value":"\u0000","status":"ok"}` + "\n"},
		{"batch get", "\xff\xfea\x00\n\x00", exitUsage, ""},
		{"batch get", "\ufeffa\r\n\r\na\r\n", exitSuccess, "a\tok\t2\na\tok\t2\n"},
		{"delete-range", "", exitUsage, ""},
		{"delete-range --prefix= --end z", "", exitUsage, ""},
		{"delete-range --prefix a --end=", "", exitUsage, ""},
		{"delete-range --start a", "", exitUsage, ""},
		{"delete-range --start= --end z", "", exitUsage, ""},
		{"delete-range --start z --end a", "", exitUsage, ""},
		{"delete-range --prefix a --end z", "", exitUsage, ""},
		{"delete-range --start b --end z", "", exitSuccess, ""},
		{"delete-range --hex --prefix ff --json", "", exitSuccess, `{"ok":true}` + "\n"},
		{"scan", "", exitSuccess, "a\t2\n"},
	} {
		if output, _ := requireExitCode(t, t.Context(), step.commandLine, step.input, step.code); output != step.output {
			t.Errorf("tierkv %s printed %q, expected %q", step.commandLine, output, step.output)
		}
	}
}

var invalidWriteLines = []string{
	`{"key":"a"}`, `{"value":"1"}`, `{"key":"a","value":"1","delete":true}`, `{"key":"a","value":"1","if_absent":true,"if_present":true}`,
	`{"key":"a","value":"1","if_equal":"0"}`, `{"key":"a","value":"1"}}`, `{"key":"a","key_hex":"61","value":""}`, `{"key_hex":"6","value":""}`,
	"{\"key\":\"a\",\"value\":\"\xff\"}", `{"key":"a","value":1}`, "a\t1",
	`{"key":"a","value":"1","if_value":null}`, `{"key":"a","value":"1","if_absent":null}`, `null`,
	`{"key":"a","delete":true,"if_value_hex":null}`, `{"key":"a","value":null,"delete":true}`,
	`{"key":"s/\udc80","value":""}`, `{"key":"a","value":"\ud800x"}`, `{"key":"a","key":"c","value":""}`,
	`{"key":"a","KEY":"c","value":""}`, `{"key":"a","value":"1","if_absent":true,"if_absent":false}`,
	`{"key":"a","value":"1"} {"key":"c","value":"1"}`,
}

func TestInvalidLinesAreReportedAndSkipped(t *testing.T) {
	cluster := startModelCluster(t)
	output, _ := requireExitCode(t, t.Context(), "batch write", strings.Join(invalidWriteLines, "\n")+"\n"+`{"key":"b","value":""}`, exitUsage)
	for index := range invalidWriteLines {
		if expected := fmt.Sprintf("\tinvalid argument\tline %d: ", index+1); !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
	if count := cluster.GetWriteCount(); count != 1 {
		t.Errorf("%d writes were applied, expected 1", count)
	}
}

func TestBatchWriteStreamsLongInputAndStopsAtFailure(t *testing.T) {
	cluster := startModelCluster(t)
	var input strings.Builder
	for index := range kv.MaxBatchCount + 1 {
		fmt.Fprintf(&input, `{"key":"%d","value":""}`+"\n", index)
	}
	if requireExitCode(t, t.Context(), "batch write", input.String(), exitSuccess); cluster.GetWriteCount() != kv.MaxBatchCount+1 {
		t.Errorf("%d writes were applied", cluster.GetWriteCount())
	}
	cluster.RefuseRequests(kv.StatusFailed)
	if _, message := requireExitCode(t, t.Context(), "batch write", input.String(), exitUnavailable); !strings.Contains(message, "nothing after line 10000 was sent") {
		t.Errorf("standard error is %q", message)
	}
}

func FuzzParseWriteLine(f *testing.F) {
	for _, line := range append(invalidWriteLines, `{"key":"a","delete":true,"if_value_hex":""}`) {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if request, _, err := parseWriteLine(line); err == nil && (request.Kind == kv.KindPut) != (request.Value != nil) {
			t.Errorf("line %q gave %+v", line, request)
		}
	})
}

func TestFirstBatchIsSentWithRoutes(t *testing.T) {
	var attemptCount atomic.Int64
	startModelCluster(t).SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		if call.Kind.IsWrite() && call.RangeID == 0 {
			attemptCount.Add(1)
		}
		call.Complete(serve())
	})
	requireExitCode(t, t.Context(), "batch write", `{"key":"a","value":"1"}`, exitSuccess)
	if count := attemptCount.Load(); count != 0 {
		t.Errorf("the write was sent %d times without a route, expected 0", count)
	}
}

func TestBatchWriteOfCSVSaysThatNothingWasSent(t *testing.T) {
	startModelCluster(t)
	const expected = `tierkv: nothing was sent: line 1 starts with "key,value"`
	if _, message := requireExitCode(t, t.Context(), "batch write", "key,value\na,1\n", exitUsage); !strings.HasPrefix(message, expected) {
		t.Errorf("standard error is %q, expected the prefix %q", message, expected)
	}
}
