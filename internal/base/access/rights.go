package access

import (
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// spanRequest is the part of a request that kv.ForSpanAdmin and kv.ForSpanReader need.
type spanRequest struct {
	Span keyspace.Span `cbor:"1,keyasint"`
}

// keySet is the union of some sorted prefixes, none of which starts with another.
type keySet []keyspace.Key

func newKeySet(grants []Grant, rights Right) (set keySet) {
	for _, grant := range grants {
		if grant.Rights&rights != 0 && !set.containsKey([]byte(grant.Prefix)) {
			set = append(set, grant.Prefix)
		}
	}
	return set
}

// findPrefix returns the prefix that key starts with.
func (s keySet) findPrefix(key []byte) (prefix keyspace.Key, isFound bool) {
	for len(s) > 1 {
		if middle := len(s) / 2; string(key) < string(s[middle]) {
			s = s[:middle]
		} else {
			s = s[middle:]
		}
	}
	if len(s) == 0 || len(key) < len(s[0]) {
		return "", false
	}
	return s[0], s[0] == "" || string(key[:len(s[0])]) == string(s[0])
}

func (s keySet) containsKey(key []byte) bool {
	_, isFound := s.findPrefix(key)
	return isFound
}

// containsSpan reports whether one prefix covers every key from start to end. An empty end means no upper bound.
func (s keySet) containsSpan(start, end []byte) bool {
	prefix, isFound := s.findPrefix(start)
	limit := keyspace.NewPrefixSpan(prefix).End
	return isFound && (limit == "" || len(end) > 0 && string(end) <= string(limit))
}

// Principal is a user or a node, with its rights in the form that is fastest to check. It is immutable.
type Principal struct {
	name                                       string
	isNode                                     bool
	revokedUntil                               IssueTime
	readable, writable, erasable, administered keySet
}

var (
	rootPrincipal = NewPrincipal(User{Name: RootUser, Grants: []Grant{{Rights: RightAdmin}}})
	// NodePrincipal may send any request.
	NodePrincipal = &Principal{isNode: true, administered: keySet{""}}
)

// NewPrincipal compiles a user's grants.
func NewPrincipal(user User) *Principal {
	return &Principal{
		name: user.Name, revokedUntil: user.RevokedUntil,
		readable: newKeySet(user.Grants, RightRead|RightAdmin),
		writable: newKeySet(user.Grants, RightWriteKeys|RightWrite|RightAdmin),
		erasable: newKeySet(user.Grants, RightWrite|RightAdmin), administered: newKeySet(user.Grants, RightAdmin),
	}
}

// GetName returns the user's name, or "" for a node.
func (p *Principal) GetName() string { return p.name }

// IsCertificateRevoked reports whether a certificate with the user's name belongs to a deleted user of that name.
func (p *Principal) IsCertificateRevoked(issueTime IssueTime) bool {
	return p.revokedUntil != 0 && issueTime <= p.revokedUntil
}

// Authorize returns a kv.StatusDenied error unless the principal may send request. A kind or method without a rule is denied to all users.
func (p *Principal) Authorize(request *kv.Request) error {
	// The plain put is the hot path.
	if p.isNode || request.Kind == kv.KindPut && request.Condition == kv.ConditionNone && p.writable.containsKey(request.Key) {
		return nil
	}
	return p.authorizeByKind(request)
}

func (p *Principal) authorizeByKind(request *kv.Request) error {
	switch request.Kind {
	case kv.KindPut, kv.KindDelete, kv.KindAtomic:
		return p.authorizeMutations(request)
	case kv.KindGet:
		return p.authorizeKey(p.readable, RightRead, request.Key)
	case kv.KindScan:
		return p.authorizeSpan(p.readable, RightRead, request)
	case kv.KindDeleteRange:
		return p.authorizeSpan(p.erasable, RightWrite, request)
	case kv.KindRangeMethod, kv.KindNodeMethod:
		return p.authorizeMethod(request)
	default:
		return kv.NewError(kv.StatusDenied, "only nodes may send requests of kind %d", request.Kind)
	}
}

func (p *Principal) authorizeMutations(request *kv.Request) (err error) {
	cursor := request.OpenMutations()
	for err == nil && cursor.Next() {
		if err = p.authorizeKey(p.writable, RightWrite, cursor.Key); err == nil && cursor.Condition.ComparesValue() {
			// The outcome of a comparison would confirm a guess of the value.
			err = p.authorizeKey(p.readable, RightRead, cursor.Key)
		}
	}
	return err
}

// AuthorizeClusterAdmin returns a kv.StatusDenied error unless the principal has RightAdmin on all keys.
func (p *Principal) AuthorizeClusterAdmin() error {
	if !p.administered.containsSpan(nil, nil) {
		return kv.NewError(kv.StatusDenied, "user %q lacks the admin right on all keys", p.name)
	}
	return nil
}

func (p *Principal) authorizeKey(set keySet, right Right, key []byte) error {
	if !set.containsKey(key) {
		return kv.NewError(kv.StatusDenied, "user %q lacks the %s right on key %.80q", p.name, right, key)
	}
	return nil
}

func (p *Principal) authorizeSpan(set keySet, right Right, request *kv.Request) error {
	if !set.containsSpan(request.Key, request.End) {
		span := keyspace.Span{Start: keyspace.Key(request.Key), End: keyspace.Key(request.End)}
		return kv.NewError(kv.StatusDenied, "user %q lacks the %s right on a prefix that covers span %.200s", p.name, right, span)
	}
	return nil
}

func (p *Principal) authorizeMethod(request *kv.Request) error {
	scope := kv.ForNodes
	if declared := request.FindDeclaration(); declared != nil {
		scope = declared.Rights
	}
	switch {
	case scope == kv.ForNodes:
		return kv.NewError(kv.StatusDenied, "only nodes may call method %q", request.Method)
	case scope == kv.ForUsers:
		return nil
	case scope == kv.ForKeyAdmin && request.Kind == kv.KindRangeMethod:
		return p.authorizeKey(p.administered, RightAdmin, request.Key)
	case scope == kv.ForSpanAdmin || scope == kv.ForSpanReader:
		var arguments spanRequest
		if codec.Unmarshal(request.Value, &arguments) != nil {
			return p.AuthorizeClusterAdmin()
		}
		bounds := &kv.Request{Key: []byte(arguments.Span.Start), End: []byte(arguments.Span.End)}
		if scope == kv.ForSpanReader {
			return p.authorizeSpan(p.readable, RightRead, bounds)
		}
		return p.authorizeSpan(p.administered, RightAdmin, bounds)
	default:
		return p.AuthorizeClusterAdmin()
	}
}

// Index finds the principal of a user name or a token. It is immutable.
type Index struct {
	byName  map[string]*Principal
	byToken map[TokenHash]*Principal
}

// NewIndex compiles users, and adds RootUser.
func NewIndex(users Users) *Index {
	index := &Index{byName: map[string]*Principal{RootUser: rootPrincipal}, byToken: map[TokenHash]*Principal{}}
	for _, user := range users {
		principal := NewPrincipal(user)
		index.byName[user.Name] = principal
		for _, hash := range user.Tokens {
			index.byToken[hash] = principal
		}
	}
	return index
}

// FindByName returns nil if the user does not exist.
func (i *Index) FindByName(name string) *Principal { return i.byName[name] }

// FindByToken returns nil if no user has the token. Its running time depends only on the hash, which reveals nothing of a token.
func (i *Index) FindByToken(hash TokenHash) *Principal { return i.byToken[hash] }
