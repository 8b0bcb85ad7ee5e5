package admin

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/cluster/control"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// ChangeUser edits a user, and returns all users once every node that is up has them.
func ChangeUser(r *router.Router, change access.Change, deadline time.Time, conditions ...fencing.Condition) (access.Users, error) {
	users, _, err := DistributeUserChange(r, change, deadline, conditions...)
	return users, err
}

// DistributeUserChange is ChangeUser, and also returns the nodes that have not acknowledged the change.
func DistributeUserChange(
	r *router.Router, change access.Change, deadline time.Time, conditions ...fencing.Condition,
) (_ access.Users, laggingIDs []keyspace.NodeID, _ error) {
	if change.IsDelete {
		// The operator's clock is the one that is likeliest to have dated the user's certificates.
		change.RevokedUntil = access.IssueTime(r.GetScheduler().Now().UnixNano())
	}
	state, err := fencing.CallSystemRange(r, control.ChangeUser, change, deadline, conditions...)
	if err != nil {
		return nil, nil, fmt.Errorf("change user %q: %w", change.Name, err)
	}
	return state.Users, DistributeState(r, state, deadline), nil
}
