package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
)

func changeUsers(c *nodetest.Cluster, changes ...access.Change) (users access.Users) {
	for _, change := range changes {
		var err error
		users, err = admin.ChangeUser(c.Router, change, c.GetDeadline())
		c.RequireNoError(err)
	}
	return users
}

func deleteNodeRecords(c *nodetest.Cluster, clusterID keyspace.ClusterID, namePrefix string) {
	for _, object := range c.Bucket.ListObjects(fmt.Sprintf("nodes/%s/%s", clusterID, namePrefix)) {
		c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
	}
}

func TestRecoveriesKeepRevocationsThatFollowThePoint(t *testing.T) {
	for _, name := range []string{"cluster", "earlier point", "system range", "outage", "truncated slot"} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				moveRange(c, keyspace.SystemKey, c.Nodes...)
				moveRange(c, "a", c.Nodes...)
				revokedToken, keptToken := access.HashToken("revoked"), access.HashToken("kept")
				changeUsers(c, access.Change{Name: "deleted", IsCreate: true}, access.Change{Name: "kept", IsCreate: true},
					access.Change{Name: "kept", AddToken: &revokedToken}, access.Change{Name: "kept", AddToken: &keptToken},
					access.Change{Name: "kept", Grant: &access.Grant{Prefix: "m/", Rights: access.RightRead | access.RightWrite}})
				pointID, sourceID := publishPoint(c), c.ReadSystemState().ClusterID
				if name == "earlier point" {
					publishPoint(c)
				}
				c.KillNode(c.Nodes[2])
				c.Bucket.SetFaults(objstore.Faults{IsDown: name == "outage"})
				expected := changeUsers(c, access.Change{Name: "deleted", IsDelete: true}, access.Change{Name: "kept", RemoveToken: &revokedToken},
					access.Change{Name: "kept", Revoke: &access.Grant{Prefix: "m/", Rights: access.RightWrite}})
				if name == "earlier point" {
					changeUsers(c, access.Change{Name: "later", IsCreate: true})
				}
				if err := recovery.StoreUsers(c.Router, c.GetDeadline()); (err != nil) != (name == "outage") {
					t.Fatalf("StoreUsers gave error %v", err)
				} else if c.Bucket.SetFaults(objstore.Faults{}); err != nil {
					c.Sleep(15 * time.Second)
				}
				if killNodes(c, c.Nodes[:2]...); name == "truncated slot" {
					c.RequireNoError(c.Bucket.Put(fmt.Sprintf("nodes/%s/state-1", sourceID), []byte("tierkv"), c.GetDeadline()))
				}
				if name == "system range" {
					c.StartNode(c.Nodes[2])
					c.RequireNoError(newClient(c).RecoverRanges(nil))
				} else {
					c = c.StartEmptyCluster("next-")
					c.RequireNoError(newClient(c).RecoverCluster(sourceID, pointID))
				}
				if state := c.ReadSystemState(); fmt.Sprint(state.Users) != fmt.Sprint(expected) || len(state.Revocations) != 1 {
					t.Errorf("the users are %v with revocations %v, expected %v with one revocation", state.Users, state.Revocations, expected)
				}
			})
		})
	}
}

func TestSecondRecoveryKeepsRevocationsOfSuccessorWithoutPoint(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		token := access.HashToken("revoked")
		changeUsers(c, access.Change{Name: "kept", IsCreate: true}, access.Change{Name: "kept", AddToken: &token})
		publishPoint(c)
		sourceID := c.ReadSystemState().ClusterID
		killNodes(c, c.Nodes...)
		c = c.StartEmptyCluster("second-")
		c.RequireNoError(newClient(c).RecoverCluster(sourceID, 0))
		c.SetSetting("gc_paused", "true")
		expected := changeUsers(c, access.Change{Name: "kept", RemoveToken: &token})
		c.RequireNoError(recovery.StoreUsers(c.Router, c.GetDeadline()))
		killNodes(c, c.Nodes...)
		c = c.StartEmptyCluster("third-")
		c.RequireNoError(newClient(c).RecoverCluster(sourceID, 0))
		if users := c.ReadSystemState().Users; fmt.Sprint(users) != fmt.Sprint(expected) {
			t.Errorf("the users are %v, expected %v", users, expected)
		}
	})
}

// runWithUnknownMember gives test a stale survivor, and a running member with later writes, of which the survivor, the
// newest point and the client do not know.
func runWithUnknownMember(t *testing.T, test func(c *nodetest.Cluster, client recovery.Client, added *nodetest.Member)) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		moveRange(c, keyspace.SystemKey, c.Nodes...)
		moveRange(c, "a", c.Nodes...)
		c.PutValue("old", "a")
		publishAll(c)
		client, survivor := recovery.Client{Router: c.NewRouter()}, c.Nodes[2]
		c.KillNode(survivor)
		added := c.AddNode()
		c.WaitUntil("the node joins", func() bool { return added.GetNodeID() != 0 })
		for _, key := range []keyspace.Key{keyspace.SystemKey, "a"} {
			moveRange(c, key, c.Nodes[0], c.Nodes[1], added)
		}
		c.PutValue("new", "a")
		c.Sleep(2 * time.Second)
		killNodes(c, c.Nodes[:2]...)
		c.SetLinkFaults(nodetest.LinkFaults{IsCut: true}, added, survivor)
		c.StartNode(survivor)
		test(c, client, added)
	})
}

func TestRecoveryFindsMemberThatOnlyTheBucketKnows(t *testing.T) {
	runWithUnknownMember(t, func(c *nodetest.Cluster, client recovery.Client, added *nodetest.Member) {
		report := ""
		client.IsDryRun, client.ReportLoss = true, func(sentence string) { report += sentence }
		if c.RequireNoError(client.RecoverRanges(nil)); !strings.Contains(report, fmt.Sprintf("that node %d has not received", added.GetNodeID())) {
			t.Fatalf("the report does not name node %d as the source: %s", added.GetNodeID(), report)
		}
		client.IsDryRun = false
		c.SetLinkFaults(nodetest.LinkFaults{}, added, c.Nodes[2])
		c.RequireNoError(client.RecoverRanges(nil))
		c.RequireContents()
	})
}

// A system leader of release 0.4 stores no state record.
func TestOverlookedMemberStopsRecoveryOrExportsItsWrites(t *testing.T) {
	runWithUnknownMember(t, func(c *nodetest.Cluster, client recovery.Client, added *nodetest.Member) {
		clusterID, nodeID := added.GetHost().GetSystemState().ClusterID, added.GetNodeID()
		deleteNodeRecords(c, clusterID, "state-")
		if err := client.RecoverRanges(nil); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("nodes [%d] have joined", nodeID)) {
			t.Fatalf("the error is %v, expected a refusal that names node %d", err, nodeID)
		}
		c.PauseNode(added)
		deleteNodeRecords(c, clusterID, fmt.Sprint(nodeID, "/"))
		c.RequireNoError(client.RecoverRanges(nil))
		added.IsStopAllowed = true
		added.GetHost().SetSystemState(c.Nodes[2].GetHost().GetSystemState())
		c.ResumeNode(added)
		c.WaitUntil("the overlooked node stops", func() bool { return added.Node == nil })
		names, err := added.Disk.ListDirectory(".")
		if c.RequireNoError(err); !slices.Contains(names, lastcopy.LostWritesDirectory) || !slices.Contains(names, "ROLLBACK") {
			t.Errorf("the node stopped with error %v and the files %v, expected an export and its record", added.StopError, names)
		}
	})
}
