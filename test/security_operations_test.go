package test

import (
	"bufio"
	"crypto/tls"
	"io"
	"testing"

	"google.golang.org/grpc/metadata"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
)

func (c *secureCaller) deleteRange(start, end string) (errs protocolErrors) {
	ctx := metadata.NewOutgoingContext(newOperationContext(c.t), c.getMetadata())
	requireNoError(c.t, c.connectClient())
	errs.goClient = c.goClient.DeleteRange(ctx, []byte(start), []byte(end))
	_, errs.grpc = c.grpcClient.DeleteRange(ctx, &tierkvv1.DeleteRangeRequest{Start: []byte(start), End: []byte(end)})
	errs.resp = c.redisClient.Do(ctx, "DELRANGE", start, end).Err()
	return errs
}

func (c *secureCaller) getBatch(first, second string) (errs protocolErrors) {
	ctx, keys := metadata.NewOutgoingContext(newOperationContext(c.t), c.getMetadata()), [][]byte{[]byte(first), []byte(second)}
	requireNoError(c.t, c.connectClient())
	_, errs.goClient = c.goClient.BatchGet(ctx, keys)
	_, errs.grpc = c.grpcClient.BatchGet(ctx, &tierkvv1.BatchGetRequest{Keys: keys})
	errs.resp = c.redisClient.MGet(ctx, first, second).Err()
	return errs
}

func (c *secureCaller) deleteBatch(first, second string) (errs protocolErrors) {
	ctx, request := metadata.NewOutgoingContext(newOperationContext(c.t), c.getMetadata()), &tierkvv1.BatchWriteRequest{}
	requireNoError(c.t, c.connectClient())
	var writes []client.Write
	for _, key := range []string{first, second} {
		writes = append(writes, client.Write{Key: []byte(key), Delete: true})
		request.Writes = append(request.Writes, &tierkvv1.Write{Kind: &tierkvv1.Write_Delete{Delete: &tierkvv1.DeleteRequest{Key: []byte(key)}}})
	}
	_, errs.goClient = c.goClient.BatchWrite(ctx, writes)
	_, errs.grpc = c.grpcClient.BatchWrite(ctx, request)
	errs.resp = c.redisClient.Del(ctx, first, second).Err()
	return errs
}

func TestRightsApplyToBatchesAndRangeDeletions(t *testing.T) {
	c := startSecureCluster(t)
	writer, _ := c.createUser("writer", "write", "m/")
	_, reader := c.createUser("reader", "read", "m/")
	c.root.runCommand("range", "split", "m/2", "m0")
	c.waitUntilUsersAgree()
	for _, key := range []string{"m/1", "m/3", "other"} {
		c.root.runCommand("put", key, "value")
	}
	writer.deleteRange("m/", "p").checkRefusal(t, "range deletion that leaves the prefix", noRightRefusal)
	reader.deleteRange("m/", "m0").checkRefusal(t, "range deletion without write", noRightRefusal)
	reader.getBatch("m/1", "other").checkRefusal(t, "batch get outside the prefix", noRightRefusal)
	writer.deleteBatch("m/missing", "other").checkRefusal(t, "batch write outside the prefix", noRightRefusal)
	reader.getBatch("m/1", "m/3").requireSuccess(t)
	writer.deleteBatch("m/4", "m/5").requireSuccess(t)
	writer.deleteRange("m/2", "m0").requireSuccess(t)
	if actual, expected := c.root.runCommand("scan"), "m/1\tvalue\nother\tvalue\n"; actual != expected {
		t.Errorf("the cluster holds %q, expected %q", actual, expected)
	}
}

// The node stops waiting for the rest of a pipeline by a read timeout, which must leave a TLS connection usable.
func TestPauseInsideCommandKeepsTLSConnection(t *testing.T) {
	c := startSecureCluster(t)
	connection, err := tls.Dial("tcp", c.Nodes[0].RESPAddress, c.root.newTLSConfig())
	requireNoError(t, err)
	defer connection.Close()
	replies := bufio.NewReader(connection)
	for _, input := range []string{"SET a 1\r\nSET b", " 2\r\n"} {
		_, err := io.WriteString(connection, input)
		requireNoError(t, err)
		if reply, err := replies.ReadString('\n'); reply != "+OK\r\n" {
			t.Fatalf("after %q, the reply is %q and the error is %v", input, reply, err)
		}
	}
}
