package main

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/node"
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
	authenticator        *auth.Authenticator
	hasBucketCheckPassed *atomic.Bool
}

// checkProcess fails while the node refuses users, or a late answer of its bucket may still stop it.
func (n servedNode) checkProcess() error {
	if !n.hasBucketCheckPassed.Load() {
		return errors.New("the bucket check of the node's start has not passed")
	}
	if n.authenticator != nil && !n.authenticator.HasCurrentUsers() {
		return errors.New("the node's list of users is not current")
	}
	return nil
}

// CheckServing includes checkProcess.
func (n servedNode) CheckServing() error { return cmp.Or(n.Node.CheckServing(), n.checkProcess()) }

// CheckReady includes checkProcess.
func (n servedNode) CheckReady() error { return cmp.Or(n.Node.CheckReady(), n.checkProcess()) }

// IsReady answers gRPC health checks. Clients route by them, so they must not fail on all nodes at once.
func (n servedNode) IsReady() bool { return n.CheckServing() == nil }
