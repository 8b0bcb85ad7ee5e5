// Package authtest provides a user that a test can delete.
package authtest

import (
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

const token = "token"

// Users is an auth.UserSource with one user, who may read and write every key.
type Users struct{ isDeleted atomic.Bool }

// NewCaller returns a caller with the user's token.
func (u *Users) NewCaller() *auth.Caller {
	return auth.NewAuthenticator(u, 0).NewCaller(nil).WithToken(token)
}

// DeleteUser revokes the token.
func (u *Users) DeleteUser() { u.isDeleted.Store(true) }

// GetUsers implements auth.UserSource.
func (u *Users) GetUsers() (access.Users, system.Version) {
	if u.isDeleted.Load() {
		return nil, 2
	}
	grants := []access.Grant{{Rights: access.RightRead | access.RightWrite}}
	return access.Users{{Name: "alice", Tokens: []access.TokenHash{access.HashToken(token)}, Grants: grants}}, 1
}

// GetSystemStateAge implements auth.UserSource.
func (*Users) GetSystemStateAge() (time.Duration, bool) { return 0, true }
