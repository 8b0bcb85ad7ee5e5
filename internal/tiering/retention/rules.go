package retention

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangefence"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
)

var (
	getRules = kv.NewQuery[kv.Empty, system.Retention](
		"retention.get_rules", kv.ForClusterAdmin, kv.MetadataMemory)
	changeRules = kv.NewCommand[fencing.Request[system.ChangeRetention], kv.Empty](
		"retention.change_rules", kv.ForClusterAdmin, fencing.AuditChange(describeChange), kv.FenceByTicket,
		kv.MetadataMemory)
)

// GetRules reads the rules linearizably.
func GetRules(r *router.Router, deadline time.Time) (system.Retention, error) {
	current, err := router.CallRange(r, getRules, keyspace.SystemKey, kv.Empty{}, deadline)
	if err != nil {
		return current, fmt.Errorf("read the retention rules: %w", err)
	}
	return current, nil
}

// ChangeRules commits change, and returns once no range can expire a key under the earlier rules.
func ChangeRules(r *router.Router, change system.ChangeRetention, deadline time.Time, conditions ...fencing.Condition) error {
	if _, err := fencing.CallSystemRange(r, changeRules, change, deadline, conditions...); err != nil {
		return fmt.Errorf("change the retention rules: %w", err)
	}
	if change.EndsPause || len(change.Adopted) > 0 {
		// No key gets a longer lifetime.
		return nil
	}
	// A change without an effect needs the fence too, since it may repeat one that failed here.
	if err := rangefence.FenceSpan(r, keyspace.NewPrefixSpan(change.Change.Prefix), deadline); err != nil {
		return kv.NewError(kv.StatusUnknown, "the rule is changed, but a range that did not answer may remove what the "+
			"earlier rules had made due, until this command succeeds: %v", err)
	}
	return nil
}

// AdoptRules gives the rules of another cluster to one that has none in force. They are paused, since they would remove
// the keys that have expired since the backup or recovery point, which may be the reason to restore it.
func AdoptRules(r *router.Router, rules expiry.Rules, deadline time.Time, conditions ...fencing.Condition) error {
	current, err := GetRules(r, deadline)
	// Paused rules may be those of another point or backup, which an interrupted or aborted command has adopted.
	for err == nil && current.IsPaused && !slices.Equal(current.Rules, rules) {
		deletion := system.ChangeRetention{Sequence: current.Sequence, Change: expiry.Rule{Prefix: current.Rules[0].Prefix}}
		if _, err = fencing.CallSystemRange(r, changeRules, deletion, deadline, conditions...); err == nil {
			current, err = GetRules(r, deadline)
		}
	}
	if err != nil || len(rules) == 0 {
		return err
	}
	return ChangeRules(r, system.ChangeRetention{Sequence: current.Sequence, Adopted: rules}, deadline, conditions...)
}

// DescribeAdoption says what AdoptRules does to current. It returns the empty string if there are no rules.
func DescribeAdoption(current system.Retention, rules expiry.Rules) string {
	switch {
	case current.IsPaused && !slices.Equal(current.Rules, rules):
		return "The source's retention rules replace this cluster's paused ones, and remove nothing until `tierkv retention resume`."
	case len(rules) == 0:
		return ""
	case len(current.Rules) == 0 || current.IsPaused:
		return "The source's retention rules are adopted, but remove nothing until `tierkv retention resume`."
	}
	return "The source's retention rules are not adopted: this cluster has its own, which apply to the adopted keys."
}

func registerMethods(s *nodeapi.Services) {
	serveGet := func(target nodeapi.RangeTarget, _ kv.Empty) (system.Retention, error) {
		if target.State.System == nil {
			return system.Retention{}, kv.NewError(kv.StatusInvalid, "key %q is not in the system range", target.Key)
		}
		return target.State.System.Retention, nil
	}
	nodeapi.RegisterRangeMethod(s.Methods, getRules, serveGet)
	serveChange := func(_ nodeapi.RangeTarget, request fencing.Request[system.ChangeRetention]) (kv.Empty, error) {
		if request.Change.ConfirmedTime = 0; request.Change.EndsPause {
			// After a restart, this also covers the gap that is not recorded yet.
			request.Change.ConfirmedTime = max(s.Scheduler.Now().UnixNano(), s.Host.GetSystemState().Retention.Timeline.Time)
		}
		_, err := fencing.CommitCommand(s, request.Ticket, system.Command{ChangeRetention: &request.Change})
		if errors.Is(err, rangestate.ErrRefused) && !errors.Is(err, system.ErrTicketUnknown) {
			err = kv.NewError(kv.StatusInvalid, "%v", err)
		}
		return kv.Empty{}, err
	}
	nodeapi.RegisterRangeMethod(s.Methods, changeRules, serveChange)
	servePreview := func(target nodeapi.RangeTarget, request previewRequest) (previewResponse, error) {
		return previewRange(target, request, s.Scheduler.Now()), nil
	}
	nodeapi.RegisterRangeMethod(s.Methods, previewMethod, servePreview)
}

func describeChange(c system.ChangeRetention) string {
	switch {
	case c.EndsPause:
		return "resume the rules"
	case len(c.Adopted) > 0:
		return fmt.Sprintf("adopt %d rules", len(c.Adopted))
	case c.Change.Duration == 0:
		return fmt.Sprintf("delete the rule of %q", c.Change.Prefix)
	}
	return fmt.Sprintf("set %q to %s", c.Change.Prefix, c.Change.Duration)
}
