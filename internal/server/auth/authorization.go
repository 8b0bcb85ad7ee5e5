package auth

import (
	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// GetAuthorization returns the kv.Request.Authorization of the caller's writes, or nil for a node.
// A check of each write's rights must follow it, since a leader trusts that check up to the result's SystemVersion.
func (c *Caller) GetAuthorization() *kv.Authorization {
	if c.isNode {
		return nil
	}
	_, version := c.authenticator.source.GetUsers()
	authorization := c.authorization.Load()
	if authorization == nil || authorization.SystemVersion != uint64(version) {
		authorization = &kv.Authorization{SystemVersion: uint64(version), UserName: c.userName, IssueTime: int64(c.issueTime)}
		if c.tokenHash != nil {
			authorization.TokenHash = *c.tokenHash
		}
		c.authorization.Store(authorization)
	}
	return authorization
}

// NewWriteAuthorizer returns ReauthorizeWrite for the users of source, at any age.
func NewWriteAuthorizer[Source UserSource](source Source) func(*kv.Request) error {
	return NewAuthenticator(source, 0).ReauthorizeWrite
}

// ReauthorizeWrite returns an error if the credentials of request.Authorization, which must be set, have lost the right to request.
// Only a newer system state can refuse: an older one may lack a new token or grant.
func (a *Authenticator) ReauthorizeWrite(request *kv.Request) error {
	authorization := request.Authorization
	if _, version := a.source.GetUsers(); uint64(version) <= authorization.SystemVersion {
		return nil
	}
	caller := Caller{authenticator: a, userName: authorization.UserName, issueTime: access.IssueTime(authorization.IssueTime)}
	if caller.userName == "" {
		caller.tokenHash = (*access.TokenHash)(&authorization.TokenHash)
	}
	return caller.Authorize(request)
}
