package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func TestKnownIssueLaggingFullNodeBlocksKeyRotation(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	var failure error
	wrapStore := func(store objstore.Store) objstore.Store { return failingPutStore{store, &failure} }
	options := nodetest.Options{WrapStore: wrapStore, Settings: []string{"upload_age=30s"}, MemoryLimit: 128 << 20}
	nodetest.RunKnownIssue(t, options, "wait-ready fails until the restart that it holds back", func(c *nodetest.Cluster, isKeyRevoked bool) bool {
		failure = nil
		c.PutValue("value", "key")
		c.Sleep(5 * time.Second)
		full := c.Nodes[1]
		c.KillNode(full)
		full.DiskLimit = 16 << 20
		c.StartNode(full)
		c.Sleep(10 * time.Second)
		if isKeyRevoked {
			failure = objstore.ErrMisconfigured
		}
		value := make([]byte, 1<<20)
		for index := range value {
			value[index] = byte(c.Random().Uint32())
		}
		for index := range 60 {
			response := c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: fmt.Append(nil, "key", index), Value: value}, c.GetDeadline())
			c.RequireNoError(response.GetError())
		}
		c.Sleep(time.Minute)
		return admin.WaitUntilRestartable(c.Router, func(error) {}, c.Now().Add(time.Minute)) != nil
	})
}
