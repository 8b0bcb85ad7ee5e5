package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devcluster"
)

func TestNodeJoinsFromConfigFileAndStopsOnSIGTERM(t *testing.T) {
	cluster := startCluster(t, clusterOptions{})
	basePort, reservation, err := devcluster.ReserveBasePort()
	requireNoError(t, err)
	defer reservation.Close()
	directory, address := makeTestDirectory(t), fmt.Sprint("127.0.0.1:", basePort+1)
	configPath := filepath.Join(directory, "node.yaml")
	requireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		"data-dir: %s\naddress: %s\njoin: [%s]\ns3-endpoint: %s\ns3-bucket: tierkv\ns3-path-style: true\ns3-access-key: test\ns3-secret-key: test\n",
		filepath.Join(directory, "data"), address, cluster.Nodes[0].Address, cluster.GetObjectStoreEndpoint()), 0o600))

	for _, test := range []struct {
		arguments string
		exitCode  int
		message   string
	}{
		{"--s3-bucket missing", 2, "the bucket does not exist"},
		{"--log-level loud", 2, "--log-level"},
		{"--http-address " + cluster.Nodes[0].HTTPAddress, 3, "address already in use"},
		{"--data-dir " + cluster.Nodes[0].DataDirectory, 3, "--data-dir"},
	} {
		result := runProgram(t, nil, append([]string{"node", "--config", configPath}, strings.SplitN(test.arguments, " ", 2)...)...)
		if result.exitCode != test.exitCode || !strings.Contains(result.errorOutput, test.message) {
			t.Errorf("%s gave %+v, expected exit code %d and %q", test.arguments, result, test.exitCode, test.message)
		}
	}

	process := startProcess(t, filepath.Join(directory, "node.log"), getProgram(t), "node", "--config", configPath)
	cluster.runCommand("put", "k", "v", "--endpoints", address)
	defaultListeners := &devcluster.Node{}
	defaultListeners.RESPAddress = fmt.Sprint("127.0.0.1:", basePort+31)
	if value, err := dialRedis(t, defaultListeners).Get(newOperationContext(t), "k").Result(); err != nil || value != "v" {
		t.Errorf("GET at the default RESP address returned %q and %v", value, err)
	}
	requireNoError(t, stopProcess(process))
}
