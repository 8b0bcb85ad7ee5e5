package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// The witness crashes before it learns of the commit, so the write is only in the tail of its log.
func TestExportOfLostWritesHasAllOfAtomicWrite(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		restored, witness, lagging := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		c.RequireNoError(grouping.ChangeRule(c.Router, keygroup.Rule{Prefix: "m/", ComponentCount: 1}, c.GetDeadline()))
		c.KillNode(lagging)
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.Sleep(2 * time.Second)
		c.PutValue("5", "m/state")
		c.Sleep(time.Second)
		snapshot := restored.TakeSnapshot()
		// Only an entry that the witness knows to be committed proves the loss.
		c.PutValue("earlier", "key")
		newer, _ := kv.NewNewerCondition(1)
		request, _ := kv.NewAtomicRequest(nil, []kv.Mutation{
			{Key: []byte("m/state"), Value: []byte("3"), Condition: newer},
			{Key: []byte("m/h3"), Value: []byte("3")}, {Key: []byte("m/h2"), IsDelete: true},
		})
		response := c.Router.Execute(request, c.GetDeadline())
		c.RequireNoError(response.GetError())
		c.KillNode(witness)
		c.KillNode(restored)
		restored.RestoreSnapshot(snapshot, true)
		restored.IsStopAllowed = true
		c.StartNode(restored)
		c.StartNode(lagging)
		c.PutValue("later", "other")
		c.StartNode(witness)
		c.Bucket.SetFaults(objstore.Faults{})
		c.WaitUntil("status reports the loss", func() bool { return findProblem(c, "writes_lost").Code != "" })
		lines := readLostWrites(c, witness)
		for line, isExpected := range map[string]bool{
			fmt.Sprintf(`{"key_hex":"%x","value_hex":"33","lost":true}`, "m/h3"):    true,
			fmt.Sprintf(`{"key_hex":"%x","delete":true,"lost":true}`, "m/h2"):       true,
			fmt.Sprintf(`{"key_hex":"%x","value_hex":"33","lost":true}`, "m/state"): false,
		} {
			if strings.Contains(lines, line) != isExpected {
				t.Errorf("the witness has saved %q; expected the line %s: %t", lines, line, isExpected)
			}
		}
	})
}
