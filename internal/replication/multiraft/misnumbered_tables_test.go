package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
)

func misnumberHotTables(member *nodetest.Member, excess deletion.Number) {
	getManager(member).MisnumberHotTables(leftID, excess)
}

// missDeletion leaves the keys with the prefix k02 on member alone, in a list whose numbers are in order again.
func (c testCluster) missDeletion(member *nodetest.Member) {
	misnumberHotTables(member, 1)
	c.DeleteRange(keyspace.NewPrefixSpan("k02"))
	c.Sleep(time.Second)
	c.RequireNoError(getManager(member).FlushRange(leftID))
}

func TestMisnumberedTableOfEarlierReleaseRevivesNoKey(t *testing.T) {
	for name, hasMissedDeletion := range map[string]bool{"later deletion": false, "missed deletion": true} {
		t.Run(name, func(t *testing.T) {
			runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
				c.Sleep(time.Second)
				member := c.findFollower()
				if hasMissedDeletion {
					c.missDeletion(member)
				}
				misnumberHotTables(member, 5)
				c.restartNode(member)
				c.Sleep(5 * time.Second)
				c.DeleteRange(keyspace.NewPrefixSpan("k01"))
				c.requireContentsOn(member)
				if problems := c.FindProblems(); (len(problems) > 0) != hasMissedDeletion {
					t.Errorf("verify reports %v, expected a problem only after a missed deletion", problems)
				}
				c.EvictAll()
				c.Sleep(5 * time.Second)
			})
		})
	}
}

// During an upgrade, the sender can run release 0.5.
func TestMisnumberedTableOfSnapshotRevivesNoKey(t *testing.T) {
	runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
		c.SetSetting("snapshot_rate", "64MiB")
		// Without the bucket, a snapshot has the uploaded tables too.
		c.Bucket.SetFaults(objstore.Faults{IsDown: true})
		c.Sleep(30 * time.Second)
		leader := c.findMember(c.describeRange(leftKey).Leader)
		misnumberHotTables(leader, 5)
		added := c.moveFollower()
		c.Bucket.SetFaults(objstore.Faults{})
		c.restartNode(leader)
		c.Sleep(10 * time.Second)
		c.DeleteRange(keyspace.NewPrefixSpan("k01"))
		c.requireContentsOn(added)
	})
}

// Once the list's last number has reached that of the table, only the contents show the missed deletions.
func TestVerifyFindsKeysThatMisnumberedTableHasRevived(t *testing.T) {
	runWithUploadedBulk(t, nodetest.Options{}, func(c testCluster) {
		c.Sleep(time.Second)
		member := c.findFollower()
		c.missDeletion(member)
		c.restartNode(member)
		c.Sleep(5 * time.Second)
		c.WaitUntil("the member leads", func() bool { return member.IsReady() && c.requestTransfer(leftKey, member) == nil })
		if status := c.GetKey("k020").Status; status != kv.StatusOK {
			t.Fatalf("the get of a revived key has status %v, expected %v", status, kv.StatusOK)
		}
		isDivergence := func(problem verify.Problem) bool { return problem.Kind == verify.ProblemDivergence }
		if problems := c.FindProblems(); !slices.ContainsFunc(problems, isDivergence) {
			t.Fatalf("verify reports %v, expected a divergence", problems)
		}
		c.EvictAll()
		if problems := c.FindProblems(); len(problems) > 0 {
			t.Errorf("verify reports %v after the eviction, expected no problem", problems)
		}
		c.requireContentsOn(member)
	})
}
