package ownership_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

// restartMovedWitness returns node 5 after its second start at a new address.
// It alone has the deletion of "hot", and the record of a boot that node 4 lost in a rollback.
func restartMovedWitness(c *nodetest.Cluster, isPeerMoved bool) *nodetest.Member {
	restored, witness := c.Nodes[3], c.Nodes[4]
	restored.IsStopAllowed, witness.IsStopAllowed = true, true
	if isPeerMoved {
		c.KillNode(restored)
		restored.Address = "moved-" + restored.Address
		startNodes(c, restored)
		c.Sleep(15 * time.Second)
	}
	killNodes(c, c.Nodes[:4]...)
	snapshot := restored.Disk.Clone()
	startNodes(c, restored)
	c.RequireNoError(deleteHotKey(c))
	c.CutPower(restored)
	c.KillNode(witness)
	// A claim of the lost boot would stop the restored node without the witness.
	for _, object := range c.Bucket.ListObjects("nodes/") {
		if strings.Contains(object.Name, "/claim-4-") {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
	}

	restored.Disk, witness.Address = snapshot, "moved-"+witness.Address
	startNodes(c, witness)
	c.Sleep(8 * time.Second)
	c.KillNode(witness)
	startNodes(c, c.Nodes[:4]...)
	c.Sleep(20 * time.Second)
	startNodes(c, witness)
	return witness
}

func TestMovedWitnessOfRollbackRestarts(t *testing.T) {
	runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
		c.RequireNoError(restartMovedWitness(c, false).StopError)
		requireHotKeyStatus(t, c, 30*time.Second, kv.StatusNotFound)
	})
}

func TestRefusedWitnessStartsWithoutBootObject(t *testing.T) {
	runWithDataOnLastNodes(t, func(c *nodetest.Cluster) {
		witness := restartMovedWitness(c, true)
		requireStopped(t, "Keep this directory", witness)
		objectName := regexp.MustCompile(`nodes/[^"]+`).FindString(fmt.Sprint(witness.StopError))
		c.RequireNoError(c.Bucket.Delete([]string{objectName}, c.GetDeadline()))
		startNodes(c, witness)
		requireHotKeyStatus(t, c, 30*time.Second, kv.StatusNotFound)
	})
}

func TestKnownIssueWitnessOfMovedPeerIsRefused(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "the only witness of a rollback exits as a copy", func(isPeerMoved bool) (isRefused bool) {
		runWithDataOnLastNodes(t, func(c *nodetest.Cluster) { isRefused = !isRunning(restartMovedWitness(c, isPeerMoved)) })
		return isRefused
	})
}
