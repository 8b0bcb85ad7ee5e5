// Package grouping changes the key group rules, and moves the boundaries that divide a group.
package grouping

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	featureName     = "a key group"
	walkConcurrency = 256
)

var (
	getRules = kv.NewQuery[kv.Empty, keygroup.Rules]("key_group.get_rules", kv.ForUsers, kv.MetadataMemory)
	// getLeaderRules is a range method.
	getLeaderRules = kv.NewQuery[kv.Empty, keygroup.Rules](
		"key_group.get_leader_rules", kv.ForUsers, kv.MetadataMemory)
	changeRules = kv.NewCommand[fencing.Request[system.ChangeKeyGroups], *system.State](
		"key_group.change_rules", kv.ForClusterAdmin, fencing.AuditChange(describeChange), kv.FenceByTicket,
		kv.MetadataMemory)
	// checkRange is refused with StatusRetry until the range obeys the rules of a system version.
	checkRange = kv.NewQuery[system.Version, kv.Route]("key_group.check_range", kv.ForClusterAdmin, kv.MetadataMemory)
)

// GetRules reads the rules linearizably. It needs the admin right.
func GetRules(r *router.Router, deadline time.Time) (keygroup.Rules, error) {
	state, err := admin.GetSystemState(r, deadline)
	if err != nil {
		return nil, err
	}
	return state.KeyGroups, nil
}

// GetRulesAsUser is GetRules for any user.
func GetRulesAsUser(r *router.Router, deadline time.Time) (keygroup.Rules, error) {
	rules, err := router.CallNode(r, getRules, 0, kv.Empty{}, deadline)
	if err != nil {
		return nil, fmt.Errorf("read the key group rules: %w", err)
	}
	return rules, nil
}

// GetLeaderRules returns, to any user, the copy of the leader of key's range. It replaces GetRulesAsUser while the system
// range has no quorum: ChangeRule has waited for that range, whose members pass the rules on to a later leader.
func GetLeaderRules(r *router.Router, key []byte, deadline time.Time) (keygroup.Rules, error) {
	rules, err := router.CallRange(r, getLeaderRules, keyspace.Key(key), kv.Empty{}, deadline)
	if err != nil {
		return nil, fmt.Errorf("read the key group rules from the leader of key %.80q, since the system range does not answer: %w", key, err)
	}
	return rules, nil
}

// ChangeRule sets a rule, or deletes that of its prefix if its ComponentCount is zero. It returns once every node that
// is up has the rules and no boundary divides a group of this one.
func ChangeRule(r *router.Router, rule keygroup.Rule, deadline time.Time) error {
	rules, err := GetRules(r, deadline)
	// After a denial the change is denied too, and its audit record says what was attempted.
	if err != nil && kv.GetStatus(err) != kv.StatusDenied {
		return err
	}
	if _, err := rules.ApplyChange(rule); err != nil {
		return kv.NewError(kv.StatusInvalid, "%v", err)
	}
	state, err := commitChange(r, system.ChangeKeyGroups{Change: rule}, deadline)
	if err != nil || rule.ComponentCount == 0 {
		return err
	}
	options := rangewalk.Options{Span: keyspace.NewPrefixSpan(rule.Prefix), Concurrency: walkConcurrency, Deadline: deadline}
	if err := rangewalk.CallAll(r, checkRange, state.Version, options, func(kv.Route) {}); err != nil {
		return kv.NewError(kv.StatusUnknown, "the rule is set, and the nodes continue to move the boundaries that divide its groups: %v", err)
	}
	return nil
}

// AdoptRules adds those rules of a backup or recovery point that do not conflict with the cluster's own.
func AdoptRules(r *router.Router, rules keygroup.Rules, deadline time.Time, conditions ...fencing.Condition) (err error) {
	if len(rules) > 0 {
		_, err = commitChange(r, system.ChangeKeyGroups{Adopted: rules}, deadline, conditions...)
	}
	return err
}

func commitChange(r *router.Router, change system.ChangeKeyGroups, deadline time.Time, conditions ...fencing.Condition) (*system.State, error) {
	state, err := fencing.CallSystemRange(r, changeRules, change, deadline, conditions...)
	if err != nil {
		return nil, fmt.Errorf("change the key group rules: %w", err)
	}
	admin.DistributeState(r, state, deadline)
	return state, nil
}

func describeChange(c system.ChangeKeyGroups) string {
	switch {
	case len(c.Adopted) > 0:
		return fmt.Sprintf("adopt %d rules", len(c.Adopted))
	case c.Change.ComponentCount == 0:
		return fmt.Sprintf("delete the rule of %q", c.Change.Prefix)
	}
	return fmt.Sprintf("set %q to %d components", c.Change.Prefix, c.Change.ComponentCount)
}
