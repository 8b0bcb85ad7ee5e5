package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
)

// writeNodeConfig configures a node at basePort+1 that joins cluster.
func writeNodeConfig(t *testing.T, cluster *testCluster) (configPath string, basePort int) {
	basePort, reservation, err := devcluster.ReserveBasePort()
	requireNoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	directory, address := makeTestDirectory(t), fmt.Sprint("127.0.0.1:", basePort+1)
	configPath = filepath.Join(directory, "node.yaml")
	requireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		"data-dir: %s\naddress: %s\njoin: [%s]\ns3-endpoint: %s\ns3-bucket: tierkv\ns3-path-style: true\ns3-access-key: test\ns3-secret-key: test\n",
		filepath.Join(directory, "data"), address, cluster.Nodes[0].Address, cluster.GetObjectStoreEndpoint()), 0o600))
	return configPath, basePort
}

func TestNodeSurvivesHangupIdleConnectionsAndExcessiveMemoryLimit(t *testing.T) {
	const fileLimit = 256
	cluster := startCluster(t, clusterOptions{})
	configPath, basePort := writeNodeConfig(t, cluster)
	process := startProcess(t, configPath+".log", "sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, fileLimit), "sh",
		getProgram(t), "node", "--config", configPath, "--memory-limit", "100TiB")
	address := fmt.Sprint("127.0.0.1:", basePort+1)
	cluster.runCommand("put", "k", "v", "--endpoints", address)

	requireNoError(t, process.Process.Signal(syscall.SIGHUP))
	for index := range 2 * fileLimit {
		connection, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", basePort+[]int{31, 61}[index%2]))
		requireNoError(t, err)
		defer connection.Close()
	}
	cluster.runCommand("put", "k", "w", "--endpoints", address)

	// The runtime handles SIGQUIT as it does a panic.
	requireNoError(t, process.Process.Signal(syscall.SIGQUIT))
	if _ = process.Wait(); process.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGABRT {
		t.Errorf("the crash ended with %s, expected SIGABRT", process.ProcessState)
	}
}

func TestNodeJoinsFromConfigFileAndStopsOnSIGTERM(t *testing.T) {
	cluster := startCluster(t, clusterOptions{})
	configPath, basePort := writeNodeConfig(t, cluster)
	directory, address := filepath.Dir(configPath), fmt.Sprint("127.0.0.1:", basePort+1)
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
