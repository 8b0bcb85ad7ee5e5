package ownership_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// rollbackWitness selects what precedes the boot of node 4 that only node 5 records.
type rollbackWitness struct {
	// isPeerMoved gives node 4 a copy marker.
	isPeerMoved bool
	// isWitnessMoved makes node 5 record the boot without a lease, after its move. lacksBucket leaves node 4 without one too.
	isWitnessMoved, lacksBucket bool
}

// restartMovedWitness returns node 5 after its second start at a new address.
// It alone has the record of a boot that node 4 lost in a rollback, and the deletion of "hot" unless lacksBucket is set.
func restartMovedWitness(c *nodetest.Cluster, scenario rollbackWitness) *nodetest.Member {
	restored, witness := c.Nodes[3], c.Nodes[4]
	restored.IsStopAllowed, witness.IsStopAllowed = true, true
	moveNode := func(member *nodetest.Member, runTime time.Duration) {
		c.KillNode(member)
		member.Address = "moved-" + member.Address
		startNodes(c, member)
		c.Sleep(runTime)
	}
	if scenario.isPeerMoved {
		moveNode(restored, 15*time.Second)
	}
	killNodes(c, c.Nodes[:4]...)
	snapshot := restored.Disk.Clone()
	if scenario.isWitnessMoved {
		moveNode(witness, 8*time.Second)
	}
	c.Bucket.SetFaults(objstore.Faults{IsDown: scenario.lacksBucket})
	startNodes(c, restored)
	if c.Sleep(5 * time.Second); !scenario.lacksBucket {
		c.RequireNoError(deleteHotKey(c))
	}
	c.CutPower(restored)
	c.Bucket.SetFaults(objstore.Faults{})
	// A claim of the lost boot would stop the restored node without the witness.
	for _, object := range c.Bucket.ListObjects("nodes/") {
		if strings.Contains(object.Name, "/claim-4-") {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
	}

	if restored.Disk = snapshot; !scenario.isWitnessMoved {
		moveNode(witness, 8*time.Second)
	}
	c.KillNode(witness)
	startNodes(c, c.Nodes[:4]...)
	c.Sleep(20 * time.Second)
	startNodes(c, witness)
	return witness
}

func TestMovedWitnessOfRollbackRestarts(t *testing.T) {
	for _, scenario := range []rollbackWitness{{}, {isPeerMoved: true}, {isPeerMoved: true, isWitnessMoved: true}} {
		t.Run(fmt.Sprintf("%+v", scenario), func(t *testing.T) {
			runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
				c.RequireNoError(restartMovedWitness(c, scenario).StopError)
				requireHotKeyStatus(t, c, 30*time.Second, kv.StatusNotFound)
			})
		})
	}
}

// Neither node had a lease, so the lost boot looks like that of an abandoned move.
func TestRefusedWitnessStartsWithoutBootObject(t *testing.T) {
	runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
		witness := restartMovedWitness(c, rollbackWitness{isPeerMoved: true, isWitnessMoved: true, lacksBucket: true})
		requireStopped(t, "Keep this directory", witness)
		objectName := regexp.MustCompile(`nodes/[^"]+`).FindString(fmt.Sprint(witness.StopError))
		c.RequireNoError(c.Bucket.Delete([]string{objectName}, c.GetDeadline()))
		startNodes(c, witness)
		c.RequireNoError(witness.StopError)
		c.WaitUntil("the restored node has retired", func() bool { return !isRunning(c.Nodes[3]) || c.Nodes[3].GetNodeID() != 4 })
	})
}
