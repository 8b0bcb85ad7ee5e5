package recovery_test

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
)

func TestCertificatesOfDeletedUsersStayRevoked(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
			changeUser := func(cluster *nodetest.Cluster, change access.Change) access.Users {
				users, err := admin.ChangeUser(cluster.Router, change, c.GetDeadline())
				c.RequireNoError(err)
				return users
			}
			issueTime := access.IssueTime(c.Now().UnixNano())
			changeUser(c, access.Change{Name: "kept", IsCreate: true})
			for _, name := range []string{"created-before", "created-after"} {
				changeUser(c, access.Change{Name: name, IsCreate: true})
				changeUser(c, access.Change{Name: name, IsDelete: true})
			}
			publishAll(c)
			sourceID, options := c.ReadSystemState().ClusterID, backup.Options{Location: backup.DirectoryLocation(t.TempDir())}
			_, err := backup.Create(c.Router, options)
			c.RequireNoError(err)
			killNodes(c, c.Nodes...)
			next := c.StartEmptyCluster("next-")
			changeUser(next, access.Change{Name: "created-before", IsCreate: true})
			if isRestore {
				_, err = backup.Restore(next.Router, backup.RestoreOptions{Options: options, ShouldRestoreUsers: true})
			} else {
				err = newClient(next).RecoverCluster(sourceID, 0)
			}
			c.RequireNoError(err)
			users := changeUser(next, access.Change{Name: "created-after", IsCreate: true})
			for _, name := range []string{"created-before", "created-after", "kept"} {
				user, isFound := users.Find(name)
				if isRevoked := access.NewPrincipal(user).IsCertificateRevoked(issueTime); !isFound || isRevoked != (name != "kept") {
					t.Errorf("isRestore=%t: user %s exists: %t; its old certificate is revoked: %t", isRestore, name, isFound, isRevoked)
				}
			}
		})
	}
}

func TestAdoptionOfUsersDoesNotWaitForStoppedNodeAtEachChange(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		users := access.Users{{Name: "a"}, {Name: "b"}, {Name: "c"}}
		c.KillNode(c.Nodes[2])
		c.Sleep(5 * time.Second)
		startTime := c.Now()
		c.RequireNoError(backup.AddUsers(c.Router, users, nil, c.GetDeadline(), func() error { return nil }))
		if duration := c.Now().Sub(startTime); duration >= access.DistributionTimeout || len(c.ReadSystemState().Users) != len(users) {
			t.Errorf("the adoption took %s of simulated time, and gave the users %v", duration, c.ReadSystemState().Users)
		}
	})
}
