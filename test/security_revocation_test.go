package test

import (
	"fmt"
	"net/http"
	"testing"
)

func TestCertificateOfDeletedUserIsRefusedForNewUserOfThatName(t *testing.T) {
	c := startSecureCluster(t)
	deleted, _ := c.createUser("alice", "read", "m/")
	c.root.putValue("m/1", confidentialValue).requireSuccess(t)
	c.waitUntilUsersAgree()
	deleted.getValue("m/1").requireSuccess(t)

	c.root.runCommand("user", "delete", "alice")
	c.root.runCommand("user", "create", "alice")
	c.root.runCommand("user", "grant", "alice", "read", "--prefix", "m/")
	c.waitUntilUsersAgree()
	deleted.getValue("m/1").checkRefusal(t, "open connection", noUserRefusal)
	deleted.checkHTTPStatus("/metrics", http.StatusUnauthorized)
	deleted.checkCommandFails(3, "was deleted", "get", "m/1")

	c.root.runCommand("cert", "create", "user", "alice", "--overwrite", "--dir", string(c.certificates))
	// A restarted node is ready only once it serves users again.
	c.killNodes(c.Nodes[2])
	c.restartNodes(c.Nodes[2])
	waitUntil(t, func() error {
		if status := c.root.getHTTPStatus("/readyz"); status != http.StatusOK {
			return fmt.Errorf("/readyz returned %d", status)
		}
		return nil
	})
	renewed := c.newCaller(deleted.Credentials)
	renewed.checkHTTPStatus("/metrics", http.StatusOK)
	renewed.getValue("m/1").requireSuccess(t)
}
