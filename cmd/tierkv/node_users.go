package main

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/auth"
	"github.com/curlew-grid/tierkv/internal/node"
)

const (
	firstConfirmationTimeout = time.Second
	confirmationPollInterval = 5 * time.Millisecond
)

// startAuthenticator briefly waits for the confirmation of a restarted node's users, so that the clients that have
// already connected are not refused.
func startAuthenticator(running *node.Node, userCacheTimeout time.Duration) *auth.Authenticator {
	authenticator, deadline := auth.NewAuthenticator(running, userCacheTimeout), time.Now().Add(firstConfirmationTimeout)
	users, _ := running.GetUsers()
	for !authenticator.HasCurrentUsers() && len(users) > 0 && time.Now().Before(deadline) {
		time.Sleep(confirmationPollInterval)
	}
	return authenticator
}

// servedNode is a node as its listeners present it. authenticator is nil without TLS.
type servedNode struct {
	*node.Node
	authenticator *auth.Authenticator
}

// IsReady is also false while the node refuses users.
func (n servedNode) IsReady() bool {
	return n.Node.IsReady() && (n.authenticator == nil || n.authenticator.HasCurrentUsers())
}
