package main

import (
	"cmp"
	"errors"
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

func (n servedNode) checkUsers() error {
	if n.authenticator != nil && !n.authenticator.HasCurrentUsers() {
		return errors.New("the node's list of users is not current")
	}
	return nil
}

// CheckServing also fails while the node refuses users.
func (n servedNode) CheckServing() error { return cmp.Or(n.Node.CheckServing(), n.checkUsers()) }

// CheckReady also fails while the node refuses users.
func (n servedNode) CheckReady() error { return cmp.Or(n.Node.CheckReady(), n.checkUsers()) }

// IsReady answers gRPC health checks. Clients route by them, so they must not fail on all nodes at once.
func (n servedNode) IsReady() bool { return n.CheckServing() == nil }
