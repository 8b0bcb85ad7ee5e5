package test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestDeniedCommandsAreAudited(t *testing.T) {
	c := startSecureCluster(t)
	reader, _ := c.createUser("reader", "read", "m/")
	c.waitUntilUsersAgree()
	var patterns []string
	for _, command := range []struct {
		pattern   string
		arguments []string
	}{
		{"control.change_user .*grant admin", []string{"user", "grant", "reader", "admin", "--all-keys"}},
		{"control.change_user .*create other", []string{"user", "create", "other"}},
		{"control.change_user .*add token", []string{"token", "create", "reader"}},
		{"control.set_settings .*gc_paused", []string{"config", "set", "gc_paused=true"}},
		{"retention.change_rules .*m/.* to 1h", []string{"retention", "set", "--prefix", "m/", "1h"}},
		{"range.describe key=m/5", []string{"range", "split", "m/5"}},
		{"control.get_system_state", []string{"user", "revoke", "reader", "read", "--prefix", "m/"}},
	} {
		reader.checkCommandFails(3, "admin right", command.arguments...)
		patterns = append(patterns, "user=reader allowed=false .* action="+command.pattern)
	}
	c.checkAuditRecords(patterns...)
}

func TestPrefixAdministratorEvictsOnlyItsPrefix(t *testing.T) {
	c := startSecureCluster(t)
	operator, _ := c.createUser("operator", "admin", "m/")
	c.waitUntilUsersAgree()
	operator.runCommand("put", "m/1", "value")
	operator.runCommand("range", "tier", "--start", "m/", "--end", "m0", "--evict")
	operator.checkCommandFails(3, "admin right", "range", "tier", "--start", "m/", "--end", "n", "--evict")
}

func TestFailedRevocationCancelsDelayedGrant(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.runCommand("user", "create", "reader")
	state, err := admin.GetSystemState(c.GetRouter(), getDeadline())
	requireNoError(t, err)
	delayed := fencing.Request[access.Change]{
		Ticket: system.Ticket{Sequence: state.Commands.Sequence, ID: 2},
		Change: access.Change{Name: "reader", Grant: &access.Grant{Prefix: "m/", Rights: access.RightRead}},
	}
	if result := c.tryCommand("user", "revoke", "reader", "read", "--prefix", "m/"); result.exitCode != 1 {
		t.Fatalf("`user revoke` gave %+v, expected exit code 1", result)
	}
	_, err = router.CallRange(c.GetRouter(), control.ChangeUser, keyspace.SystemKey, delayed, getDeadline())
	if kv.GetStatus(err) != kv.StatusConditionFailed {
		t.Errorf("the delayed grant gave error %v, expected a superseded ticket", err)
	}
}
