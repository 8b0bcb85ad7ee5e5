//go:build stockclients

// .ci/stock-clients installs the programs that these tests run.

package test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// requireOutput runs a program and fails unless its output matches pattern.
func requireOutput(t *testing.T, pattern, input string, commandLine ...string) string {
	t.Helper()
	command := exec.CommandContext(newOperationContext(t), commandLine[0], commandLine[1:]...)
	command.Stdin, command.Env = strings.NewReader(input), append(os.Environ(), "no_proxy=127.0.0.1")
	output, err := command.CombinedOutput()
	if err != nil || !regexp.MustCompile(pattern).Match(output) {
		t.Fatalf("%q returned %v and printed %.2000s, expected %s", commandLine, err, output, pattern)
	}
	return string(output)
}

func TestStockRedisTools(t *testing.T) {
	cluster := startCluster(t, clusterOptions{})
	host, port, err := net.SplitHostPort(cluster.Nodes[1].RESPAddress)
	requireNoError(t, err)
	script := "SET a 1 NX\nSET a 2 IFEQ 1\nMGET a b\nEXISTS a b\nDELIFEQ a 2\nSET p/1 x\nDELPREFIX p/\nDEL a p/1\nPING\n"
	for _, protocol := range []string{"-2", "-3"} {
		requireOutput(t, `^OK\nOK\n2\n\n1\n1\nOK\nOK\n0\nPONG\n$`, script, "redis-cli", protocol, "-h", host, "-p", port)
	}
	requireOutput(t, `errors: 0, replies: 1000\n`, strings.Repeat("SET k v\r\n", 1000), "redis-cli", "-h", host, "-p", port, "--pipe")
	for _, depth := range []string{"1", "64"} {
		t.Log(requireOutput(t, `^"test".*\n"PING_INLINE".*\n"PING_MBULK".*\n"SET".*\n"GET".*\n$`, "",
			"redis-benchmark", "-h", host, "-p", port, "-t", "ping,set,get", "-n", "10000", "-r", "100000", "-P", depth, "--csv"))
	}
}

func TestStockGrpcurl(t *testing.T) {
	address := startCluster(t, clusterOptions{}).Nodes[1].Address
	requireOutput(t, `tierkv.v1.KV\n`, "", "grpcurl", "-plaintext", address, "list")
	for _, call := range [][3]string{
		{"grpc.health.v1.Health/Check", `{}`, `SERVING`},
		{"tierkv.v1.KV/Put", `{"key": "YQ==", "value": "MQ==", "condition": {"exists": false}}`, `^\{\s*\}`},
		{"tierkv.v1.KV/Get", `{"key": "YQ=="}`, `"MQ=="`},
		{"tierkv.v1.KV/BatchWrite", `{"writes": [{"put": {"key": "Yg=="}}, {"delete": {"key": "Yw==", "condition": {"exists": true}}}]}`, `"code": 9`},
		{"tierkv.v1.KV/Scan", `{"reverse": true}`, `(?s)"Yg==".*"YQ=="`},
		{"tierkv.v1.KV/DeleteRange", `{"prefix": "Yg=="}`, `^\{\s*\}`},
		{"tierkv.v1.KV/BatchGet", `{"keys": ["YQ==", "Yg=="]}`, `(?s)"MQ==".*"code": 5`},
	} {
		requireOutput(t, call[2], "", "grpcurl", "-plaintext", "-d", call[1], address, call[0])
	}
}

func TestStockYCSB(t *testing.T) {
	cluster := startCluster(t, clusterOptions{})
	for _, step := range [][2]string{{"load", "a"}, {"run", "a"}, {"run", "b"}, {"run", "c"}, {"run", "f"}, {"run", "d"}} {
		output := requireOutput(t, `TOTAL +- Takes`, "", "go-ycsb", step[0], "redis", "-P", filepath.Join(os.Getenv("YCSB_WORKLOADS"), "workload"+step[1]),
			"-p", "redis.addr="+cluster.Nodes[0].RESPAddress, "-p", "redis.datatype=string", "-p", "debug.pprof=127.0.0.1:0",
			"-p", "recordcount=5000", "-p", "operationcount=20000", "-p", "threadcount=32", "-p", "silence=false")
		if strings.Contains(output, "_ERROR") {
			t.Errorf("%s of workload %s had errors: %s", step[0], step[1], output)
		}
		t.Log(step, regexp.MustCompile(`TOTAL.*`).FindString(output))
	}
}
