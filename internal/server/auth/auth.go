// Package auth authenticates the callers of a node's listeners by certificate or token, and applies their rights to requests.
package auth

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

// tokenPrefix makes a leaked token recognizable to secret scanners.
const tokenPrefix = "tkv_"

// NewToken returns a token with 130 random bits.
func NewToken() string { return tokenPrefix + rand.Text() }

// UserSource is a node's copy of the users. Its methods must not block.
type UserSource interface {
	// GetUsers returns the users and their version, which is zero until the node is in a cluster.
	GetUsers() (users access.Users, version system.Version)
	// GetSystemStateAge returns how old a change can be that a later GetUsers lacks.
	GetSystemStateAge() (age time.Duration, isKnown bool)
}

// Authenticator finds callers among the users that a node has cached. It is thread-safe.
type Authenticator struct {
	source UserSource
	maxAge time.Duration
	cache  atomic.Pointer[versionedIndex]
}

type versionedIndex struct {
	*access.Index
	version system.Version
}

// NewAuthenticator returns an Authenticator that follows every change of source, and accepts only nodes and root
// while source is older than maxAge. A maxAge of zero accepts any age.
func NewAuthenticator(source UserSource, maxAge time.Duration) *Authenticator {
	return &Authenticator{source: source, maxAge: maxAge}
}

// HasCurrentUsers reports whether the node has every change of the users that is older than maxAge.
func (a *Authenticator) HasCurrentUsers() bool { return a.isAgeAllowed(a.source.GetSystemStateAge()) }

func (a *Authenticator) isAgeAllowed(age time.Duration, isKnown bool) bool {
	return a.maxAge == 0 || isKnown && age <= a.maxAge
}

func (a *Authenticator) getIndex() *versionedIndex {
	users, version := a.source.GetUsers()
	index := a.cache.Load()
	if index == nil || index.version != version {
		index = &versionedIndex{access.NewIndex(users), version}
		a.cache.Store(index)
	}
	return index
}

// Caller holds the credentials of a connection or call. It stores no rights, so a revocation applies to open connections.
type Caller struct {
	authenticator *Authenticator
	isNode        bool
	userName      string
	issueTime     access.IssueTime // of the certificate
	tokenHash     *access.TokenHash
	authorization atomic.Pointer[kv.Authorization] // the last result of GetAuthorization
}

// NewCaller returns the caller that a connection's certificate names, if it has one. state may be nil.
func (a *Authenticator) NewCaller(state *tls.ConnectionState) *Caller {
	caller := &Caller{authenticator: a, isNode: certificate.HasNodeCertificate(state)}
	if leaf := certificate.GetVerifiedLeaf(state); leaf != nil {
		caller.userName = leaf.Subject.CommonName
		caller.issueTime = access.IssueTime(certificate.GetIssueTime(leaf).UnixNano())
	}
	return caller
}

// IsNode reports whether the caller has a node's certificate.
func (c *Caller) IsNode() bool { return c.isNode }

// WithToken returns a caller that has only token: the connection's certificate no longer counts.
func (c *Caller) WithToken(token string) *Caller {
	return &Caller{authenticator: c.authenticator, tokenHash: new(access.HashToken(token))}
}

// WithAuthorizationHeader is WithToken for the value of an HTTP or gRPC header. An empty value changes nothing.
func (c *Caller) WithAuthorizationHeader(value string) *Caller {
	if value == "" {
		return c
	}
	scheme, token, _ := strings.Cut(value, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	return c.WithToken(token)
}

// Authenticate returns the caller's current rights. Its errors have kv.StatusUnauthenticated,
// or kv.StatusRetry while the node has no current users or may lack the caller.
func (c *Caller) Authenticate() (*access.Principal, error) {
	if c.isNode {
		return access.NodePrincipal, nil
	}
	if c.tokenHash == nil && c.userName == "" {
		return nil, kv.NewError(kv.StatusUnauthenticated, "a client certificate or a token is required")
	}
	age, isAgeKnown := c.authenticator.source.GetSystemStateAge()
	isCurrent := c.authenticator.isAgeAllowed(age, isAgeKnown) || c.userName == access.RootUser
	index := c.authenticator.getIndex()
	principal := c.findPrincipal(index)
	switch {
	case !isCurrent && index.version != 0:
		return nil, kv.NewError(kv.StatusRetry,
			"the system range has not confirmed this node's users since its start or within --user-cache-timeout (%s)",
			c.authenticator.maxAge)
	case principal != nil && c.tokenHash == nil && principal.IsCertificateRevoked(c.issueTime):
		return nil, kv.NewError(kv.StatusUnauthenticated,
			"the client certificate was issued before user %q was deleted; create a new one", c.userName)
	case principal != nil:
		return principal, nil
	case index.version == 0:
		return nil, kv.NewError(kv.StatusRetry, "the node is not in a cluster yet, so it knows no user but %s", access.RootUser)
	case !isAgeKnown || age >= access.DistributionTimeout:
		// The command that created it can have returned without reaching this node.
		return nil, kv.NewError(kv.StatusRetry,
			"the token or user is unknown to this node, whose users the system range has not confirmed within %s", access.DistributionTimeout)
	case c.tokenHash != nil:
		return nil, kv.NewError(kv.StatusUnauthenticated, "the token is unknown or revoked")
	default:
		return nil, kv.NewError(kv.StatusUnauthenticated, "user %q of the client certificate does not exist", c.userName)
	}
}

// IsAwaitingConfirmation reports whether the caller is among the stored users of a node that has just started, and has
// not confirmed them yet.
func (c *Caller) IsAwaitingConfirmation() bool {
	if _, isKnown := c.authenticator.source.GetSystemStateAge(); isKnown {
		return false
	}
	_, err := c.Authenticate()
	return kv.GetStatus(err) == kv.StatusRetry && c.findPrincipal(c.authenticator.getIndex()) != nil
}

func (c *Caller) findPrincipal(index *versionedIndex) *access.Principal {
	if c.tokenHash != nil {
		return index.FindByToken(*c.tokenHash)
	}
	return index.FindByName(c.userName)
}

// NewHandler returns a handler that passes to next only the calls that the caller may make.
func (c *Caller) NewHandler(next kv.Handler) kv.Handler {
	if c.isNode {
		return next
	}
	return &callerHandler{caller: c, next: next}
}

type callerHandler struct {
	caller *Caller
	next   kv.Handler
}

// GetResponseBudget implements responsebudget.Provider.
func (h *callerHandler) GetResponseBudget() *responsebudget.Budget {
	return responsebudget.FindBudget(h.next)
}

// AcceptsPutBatches implements kv.PutBatchHandler.
func (h *callerHandler) AcceptsPutBatches() bool { return kv.AcceptsPutBatches(h.next) }

// Submit authenticates once per batch, and passes each run of authorized calls on without copying it.
func (h *callerHandler) Submit(calls []*kv.Call) {
	authorization := h.caller.GetAuthorization()
	principal, authenticationErr := h.caller.Authenticate()
	runStart := 0
	for index, call := range calls {
		err := authenticationErr
		if err == nil && call.Batch != nil {
			call.Batch.FilterPuts(principal.Authorize)
		} else if err == nil {
			err = principal.Authorize(&call.Request)
		}
		if err != nil {
			h.submitRun(calls[runStart:index])
			runStart = index + 1
			call.Complete(kv.NewErrorResponse(err))
		} else if call.Kind == kv.KindGet || call.Kind == kv.KindScan || call.IsValueMethod() {
			call.Completer, call.Authorization = &readCompleter{caller: h.caller, next: call.Completer}, nil
		} else {
			// This also replaces any that the client has sent.
			call.Authorization = authorization
		}
	}
	h.submitRun(calls[runStart:])
}

// readCompleter checks the rights again, since a read that waited may have seen a value written after a revocation.
type readCompleter struct {
	caller *Caller
	next   kv.Completer
}

func (r *readCompleter) CompleteCall(call *kv.Call) {
	if err := r.caller.Authorize(&call.Request); err != nil {
		call.Response = kv.NewErrorResponse(err)
	}
	call.Completer = r.next
	r.next.CompleteCall(call)
}

func (h *callerHandler) submitRun(calls []*kv.Call) {
	if len(calls) > 0 {
		h.next.Submit(calls)
	}
}

type callerKey struct{}

// NewContext returns a context that carries caller.
func NewContext(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// FindCaller returns the caller of NewContext. There is none on a listener without TLS.
func FindCaller(ctx context.Context) (*Caller, bool) {
	caller, isFound := ctx.Value(callerKey{}).(*Caller)
	return caller, isFound
}
