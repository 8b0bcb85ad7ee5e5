package test

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
)

var setGroupRuleArguments = []string{"key-group", "set", "--prefix", "m/", "--components", "2"}

func startGroupCluster(t *testing.T) *testCluster {
	c := startCluster(t, clusterOptions{})
	c.runCommand(setGroupRuleArguments...)
	return c
}

// requireScan compares all data with KEY=VALUE pairs.
func (c *testCluster) requireScan(expected string) {
	c.t.Helper()
	if actual := strings.TrimSpace(strings.NewReplacer("\t", "=", "\n", " ").Replace(c.runCommand("scan"))); actual != expected {
		c.t.Fatalf("the cluster holds %q, expected %q", actual, expected)
	}
}

func (c *testCluster) tryAtomicBatch(lines ...string) commandResult {
	path := filepath.Join(c.t.TempDir(), "lines.jsonl")
	requireNoError(c.t, os.WriteFile(path, []byte("\ufeff"+strings.Join(lines, "\r\n")), 0o600))
	return c.tryCommand("batch", "write", "--atomic", "--json", "--file", path)
}

func TestKeyGroupCommands(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	for _, step := range []struct {
		commandLine string
		exitCode    int
		text        string
	}{
		{"range split m/1/s", 0, ""},
		{"key-group set --prefix m/ --components 2", 0, ""},
		{"range list --json", 0, `"end":"m/1/"`},
		{"key-group list --json", 0, `[{"prefix":"m/","components":2}]`},
		{"key-group set --prefix m/1/ --components 3", 2, "overlaps"},
		{"key-group set --prefix n/1/ --components 1", 2, "expected 2 to 64"},
		{"key-group set --prefix n/", 2, "component count is 0"},
		{"range split m/0/ m/2/s m/3/", 2, "would divide"},
		{"range merge m/0/", 2, "not a boundary"},
		{"range split m/2/ m/3", 0, ""},
		{"put --if-newer 2 a 05x", 0, ""},
		{"put --if-newer 2 a 05y", 1, "condition failed"},
		{"put --if-newer 2 a 9", 2, "fewer than its version size"},
		{"put --if-newer 0 a 99", 2, "expected 1 to 32"},
		{"get a", 0, "05x"},
		{"key-group delete --prefix m/", 0, ""},
		{"key-group delete --prefix m/", 1, "no key group rule"},
		{"range split m/2/s", 0, ""},
	} {
		result := c.tryCommand(strings.Fields(step.commandLine)...)
		if result.exitCode != step.exitCode || !strings.Contains(result.output+result.errorOutput, step.text) {
			t.Fatalf("%s gave %+v, expected exit code %d and %q", step.commandLine, result, step.exitCode, step.text)
		}
	}
}

func TestAtomicBatchCommand(t *testing.T) {
	c := startGroupCluster(t)
	formatLine := func(key, value, condition string) string {
		return fmt.Sprintf(`{"key":%q,"value":%q%s}`, key, value, condition)
	}
	const newer = `,"if_newer":1`
	for _, step := range []struct {
		lines    []string
		exitCode int
		statuses string
	}{
		{[]string{
			formatLine("m/1/s", "5", newer), "", formatLine("m/1/h5", "5", ""), formatLine("m/2/s", "1", newer),
			formatLine("m/1/s", "3", newer), formatLine("m/1/h3", "3", ""), formatLine("m/1/s", "6", newer),
		}, 0, "ok ok ok skipped ok ok"},
		{[]string{formatLine("m/1/x", "", ""), formatLine("m/1/s", "", `,"if_absent":true`), formatLine("m/2/s", "2", newer)},
			1, "condition_failed condition_failed ok"},
		{[]string{formatLine("m/1/x", "", ""), formatLine("m/1/s", "", newer), formatLine("m/1/y", "", ""), formatLine("other", "", "")},
			2, strings.Repeat("invalid_argument ", 4)},
		{[]string{formatLine("m/1/x", "", ""), `{"key":`, formatLine("m/3/x", "", ""), formatLine("m/3/y", "", ""), formatLine("m/2/s", "3", newer)},
			2, strings.Repeat("invalid_argument ", 4) + "ok"},
		{append(slices.Repeat([]string{formatLine("m/1/x", "", "")}, 66), slices.Repeat([]string{formatLine("m/2/s", "4", "")}, 64)...),
			2, strings.Repeat("invalid_argument ", 66) + strings.Repeat("ok ", 64)},
	} {
		result := c.tryAtomicBatch(step.lines...)
		var statuses []string
		for line := range strings.Lines(result.output) {
			statuses = append(statuses, decodeJSON[struct{ Status string }](t, line).Status)
		}
		if result.exitCode != step.exitCode || !slices.Equal(statuses, strings.Fields(step.statuses)) {
			t.Fatalf("%q gave %+v, expected exit code %d and %s", step.lines, result, step.exitCode, step.statuses)
		}
	}
	c.requireScan("m/1/h3=3 m/1/h5=5 m/1/s=6 m/2/s=4")
}

func newReportWrites(meter, value string) []client.Write {
	return []client.Write{
		{Key: []byte(meter + "h" + value), Value: []byte(value)},
		{Key: []byte(meter + "s"), Value: []byte(value), Condition: client.RequireNewer(1)},
	}
}

func newReportMessage(meter, value string) *tierkvv1.WriteAtomicallyRequest {
	message := &tierkvv1.WriteAtomicallyRequest{}
	for _, write := range newReportWrites(meter, value) {
		message.Writes = append(message.Writes, &tierkvv1.Write{Kind: &tierkvv1.Write_Put{Put: &tierkvv1.PutRequest{Key: write.Key, Value: write.Value}}})
	}
	message.Writes[1].GetPut().Condition = &tierkvv1.Condition{Kind: &tierkvv1.Condition_Newer{Newer: 1}}
	return message
}

func TestAtomicWritesOverGRPC(t *testing.T) {
	c := startGroupCluster(t)
	ctx, service := newOperationContext(t), tierkvv1.NewKVClient(dialGRPC(t, c.Nodes[1]))
	writeBatch := func(messages ...*tierkvv1.WriteAtomicallyRequest) (*tierkvv1.BatchWriteResponse, error) {
		return service.BatchWriteAtomically(ctx, &tierkvv1.BatchWriteAtomicallyRequest{AtomicWrites: messages})
	}
	_, err := writeBatch(newReportMessage("m/1/", "5"), newReportMessage("m/1/", "5"), newReportMessage("m/1/", "4"))
	requireNoError(t, err)
	response, err := service.WriteAtomically(ctx, newReportMessage("m/1/", "3"))
	if requireNoError(t, err); !slices.Equal(response.GetSkippedIndexes(), []uint32{1}) {
		t.Errorf("a late report gave %v", response)
	}
	batch, err := writeBatch(newReportMessage("m/1/", "3"), newReportMessage("other/", "3"))
	if requireNoError(t, err); len(batch.Results[0].SkippedIndexes) != 1 || codes.Code(batch.Results[1].Code) != codes.InvalidArgument {
		t.Errorf("a late report and one outside any group gave %v", batch)
	}
	valid, conflicting := newReportMessage("m/2/", "1"), newReportMessage("m/2/", "1")
	conflicting.Writes[0].GetPut().Value = nil
	for name, messages := range map[string][]*tierkvv1.WriteAtomicallyRequest{
		"fewer than its version size": {valid, newReportMessage("m/3/", "")},
		"is empty":                    {valid, {}},
		"more than 64 writes":         {valid, {Writes: slices.Repeat(valid.Writes, 33)}},
		"order would matter":          {valid, conflicting},
		"more than 10000":             slices.Repeat([]*tierkvv1.WriteAtomicallyRequest{valid}, 5001),
		"10000 keys":                  {valid, {Writes: slices.Repeat(valid.Writes, 20_000)}},
	} {
		if _, err := writeBatch(messages...); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), name) {
			t.Errorf("error is %v, expected an invalid argument with %q", err, name)
		}
	}
	c.requireScan("m/1/h3=3 m/1/h4=4 m/1/h5=5 m/1/s=5")
}

func TestAtomicAndNewerWritesInRedisPipeline(t *testing.T) {
	c := startGroupCluster(t)
	ctx, pipeline := newOperationContext(t), dialRedis(t, c.Nodes[2]).Pipeline()
	steps := [][2]string{
		{"SET m/1/b 0", "OK"}, {"MSET m/1/a 1 m/1/b 1", "OK"}, {"GET m/1/b", "1"}, {"MSET m/1/c 2 m/1/b 2 m/1/c 3", "OK"}, {"SET m/1/b 4", "OK"},
		{"MSET m/1/a 9 m/2/a 9", "ERR key \"m/2/a\" is outside"}, {"MSET a 9 b 9", "ERR key \"a\" is in no key group"}, {"MSET a 1", "OK"},
		{"MSET a 9 b", "ERR wrong number"}, {"MSET" + strings.Repeat(" m/1/a 9", 65), "ERR atomic write has more than 64"},
		{"SET a 5 IFNEWER 1", "OK"}, {"SET a 4 ifnewer 1", redis.Nil.Error()}, {"SET a 9 IFNEWER 2", "ERR value has 1 bytes"},
		{"SET a 9 IFNEWER 33", "ERR IFNEWER"}, {"SET a 9 IFNEWER 1 NX", "ERR syntax"},
	}
	var commands []*redis.Cmd
	for _, step := range steps {
		var arguments []any
		for _, word := range strings.Fields(step[0]) {
			arguments = append(arguments, word)
		}
		commands = append(commands, pipeline.Do(ctx, arguments...))
	}
	_, _ = pipeline.Exec(ctx) // Each command has its error.
	for index, command := range commands {
		reply := fmt.Sprint(command.Val())
		if command.Err() != nil {
			reply = command.Err().Error()
		}
		if !strings.HasPrefix(reply, steps[index][1]) {
			t.Errorf("%s replied %q, expected %q", steps[index][0], reply, steps[index][1])
		}
	}
	c.requireScan("a=5 m/1/a=1 m/1/b=4 m/1/c=3")
}

func TestWriterKeepsOrderOfPlainNewerAndAtomicWrites(t *testing.T) {
	c := startGroupCluster(t)
	ctx, random, model := newOperationContext(t), rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
	writer := c.client.NewWriter(client.WriterOptions{MaxPending: 2000, Timeout: operationTimeout, OnResult: func(result client.WriteResult) {
		if result.Err != nil && result.Tag == 0 {
			t.Errorf("key %q: %v", result.Key, result.Err)
		}
	}})
	for range 10_000 {
		group, isAtomic := random.IntN(200), random.IntN(2) == 0
		var writes []client.Write
		for len(writes) == 0 || isAtomic && len(writes) < 3 {
			key := fmt.Sprintf("m/%d/%d", group, random.IntN(3))
			write := client.Write{Key: []byte(key), Value: binary.BigEndian.AppendUint64(nil, random.Uint64())}
			if draw := random.IntN(4); draw < 2 {
				write.Condition, model[key] = client.RequireNewer(8), []byte(max(string(model[key]), string(write.Value)))
			} else {
				if draw == 2 && isAtomic && model[key] != nil {
					// It holds only if all earlier writes of the key came first.
					write.Condition = client.RequireValue(model[key])
				}
				model[key] = write.Value
			}
			writes = append(writes, write)
			if !isAtomic && string(model[key]) == string(write.Value) && random.IntN(2) == 0 {
				requireNoError(t, writer.Put(ctx, write.Key, write.Value, 0))
			} else if !isAtomic {
				requireNoError(t, writer.PutIf(ctx, write.Key, write.Value, write.Condition, 1))
			}
		}
		if isAtomic {
			requireNoError(t, writer.WriteAtomically(ctx, writes, 0))
		}
	}
	requireNoError(t, writer.Close())
	for entry, err := range c.client.Scan(ctx, client.ScanOptions{}) {
		if requireNoError(t, err); !slices.Equal(entry.Value, model[string(entry.Key)]) {
			t.Errorf("key %q has value %x, expected %x", entry.Key, entry.Value, model[string(entry.Key)])
		}
		delete(model, string(entry.Key))
	}
	if len(model) > 0 {
		t.Errorf("%d keys are missing", len(model))
	}
}

func TestAtomicWriteResultsInGo(t *testing.T) {
	c := startGroupCluster(t)
	ctx := newOperationContext(t)
	for index, value := range []string{"5", "3"} {
		result, err := c.client.WriteAtomically(ctx, newReportWrites("m/1/", value))
		if requireNoError(t, err); result.CountSkipped() != index || result.IsSkipped(0) {
			t.Errorf("report %s gave %+v", value, result)
		}
	}
	for _, test := range []struct {
		write    client.Write
		expected error
	}{
		{client.Write{Key: []byte("m/1/x"), Condition: client.RequirePresent()}, client.ErrConditionFailed},
		{client.Write{Key: []byte("m/2/x")}, client.ErrInvalidArgument},
		{client.Write{Key: []byte("m/1/x"), Condition: client.RequireNewer(0)}, client.ErrInvalidArgument},
		{client.Write{Key: []byte("m/1/x"), Delete: true, Condition: client.RequireNewer(1)}, client.ErrInvalidArgument},
		{client.Write{Key: []byte("m/1/x"), Value: make([]byte, client.MaxAtomicSize)}, client.ErrInvalidArgument},
	} {
		if _, err := c.client.WriteAtomically(ctx, append(newReportWrites("m/1/", "9"), test.write)); !errors.Is(err, test.expected) {
			t.Errorf("error is %v, expected %v", err, test.expected)
		}
	}
	c.requireScan("m/1/h3=3 m/1/h5=5 m/1/s=5")
}

func TestRightsApplyToEachKeyOfAtomicWrite(t *testing.T) {
	c := startSecureCluster(t)
	user, _ := c.createUser("ingest", "write", "m/1/h")
	c.root.runCommand(setGroupRuleArguments...)
	ctx := metadata.NewOutgoingContext(newOperationContext(t), user.getMetadata())
	writeReport := func(redisArguments ...any) (errs protocolErrors) {
		c.waitUntilUsersAgree()
		requireNoError(t, user.connectClient())
		_, errs.goClient = user.goClient.WriteAtomically(ctx, newReportWrites("m/1/", "1"))
		_, errs.grpc = user.grpcClient.WriteAtomically(ctx, newReportMessage("m/1/", "2"))
		errs.resp = user.redisClient.Do(ctx, redisArguments...).Err()
		return errs
	}
	writeReport("MSET", "m/1/h", 3, "m/1/s", 3).checkRefusal(t, "second key outside the prefix", noRightRefusal)
	c.root.runCommand("user", "grant", "ingest", "write", "--prefix", "m/1/s")
	writeReport("SET", "m/1/s", 3, "IFNEWER", 1).checkRefusal(t, "comparison without the read right", noRightRefusal)
	c.requireScan("")
	c.root.runCommand("user", "grant", "ingest", "read", "--prefix", "m/1/s")
	writeReport("SET", "m/1/s", 3, "IFNEWER", 1).requireSuccess(t)
	user.checkCommandFails(3, "admin right", "key-group", "delete", "--prefix", "m/")
	c.checkAuditRecords("user=root allowed=true .* action=key_group.change_rules .*m/.* to 2 components",
		"user=ingest allowed=false .* action=key_group.change_rules .*delete the rule")
}

func TestAtomicBatchStopsOnceItsRuleHasChanged(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.runCommand("key-group", "set", "--prefix", "m/", "--components", "3")
	command := exec.CommandContext(newOperationContext(t), getProgram(t), "batch", "write", "--atomic", "--endpoints", c.Nodes[0].Address)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireNoError(t, errors.Join(inputErr, outputErr, command.Start()))
	_, err := io.WriteString(input, `{"key":"m/0/a/s","value":"1"}`+"\n"+`{"key":"m/1/a/s","value":"1","if_present":true}`+"\n")
	requireNoError(t, err)
	_, err = bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	c.runCommand(setGroupRuleArguments...)
	_, err = io.WriteString(input, `{"key":"m/1/b/s","value":"1"}`+"\n")
	requireNoError(t, errors.Join(err, input.Close()))
	if err := command.Wait(); command.ProcessState.ExitCode() != 4 {
		t.Errorf("the command ended with %v, expected exit code 4", err)
	}
	c.requireScan("m/0/a/s=1")
}
