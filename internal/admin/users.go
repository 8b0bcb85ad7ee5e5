package admin

import (
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/access"
	"github.com/curlew-grid/tierkv/internal/control"
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/router"
)

// ChangeUser edits a user, and returns all users once every node that is up has them.
func ChangeUser(r *router.Router, change access.Change, deadline time.Time) (access.Users, error) {
	if change.IsDelete {
		// The operator's clock is the one that is likeliest to have dated the user's certificates.
		change.RevokedUntil = access.IssueTime(r.GetScheduler().Now().UnixNano())
	}
	state, err := router.CallRange(r, control.ChangeUser, keyspace.SystemKey, change, deadline)
	if err != nil {
		return nil, fmt.Errorf("change user %q: %w", change.Name, err)
	}
	distributeState(r, state, deadline)
	return state.Users, nil
}
