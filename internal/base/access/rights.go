package access

import (
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// methodScope says who may call a method.
type methodScope uint8

const (
	scopeNodes        methodScope = iota
	scopeClusterAdmin             // RightAdmin on all keys
	scopeKeyAdmin                 // RightAdmin on the routing key of a range method
	scopeSpanAdmin                // RightAdmin on the span of a spanRequest
	scopeSpanRead                 // RightRead on the span of a spanRequest
	scopeUsers                    // any authenticated user
)

// spanRequest is the part of a request that scopeSpanAdmin needs.
type spanRequest struct {
	Span keyspace.Span `cbor:"1,keyasint"`
}

// methodScopes lists the methods that users may call. Any other method, such as a join, a snapshot or a merge step, is for nodes only.
var methodScopes = map[string]methodScope{
	kv.GetRoutes.Name:            scopeUsers,
	"key_group.get_rules":        scopeUsers,
	"key_group.get_leader_rules": scopeUsers,

	"snapshot.get":             scopeUsers,
	"snapshot.list_partitions": scopeSpanRead,
	kv.ReadSnapshotMethodName:  scopeSpanRead,

	"import.begin_range":    scopeSpanAdmin,
	"import.change_record":  scopeSpanAdmin,
	"import.describe_range": scopeSpanAdmin,
	"import.end_range":      scopeSpanAdmin,
	"import.list_records":   scopeSpanAdmin,
	"import.load_rows":      scopeSpanAdmin,
	"import.upload_range":   scopeSpanAdmin,
	"feed.get":              scopeUsers,
	"feed.locate_snapshot":  scopeSpanRead,
	"feed.read_node":        scopeSpanRead,
	"feed.read_range":       scopeSpanRead,
	"feed.report_lag":       scopeSpanRead,

	"node.evict_span":       scopeSpanAdmin,
	"range.describe":        scopeKeyAdmin,
	"range.explain_key":     scopeKeyAdmin,
	"range.split":           scopeKeyAdmin,
	"tiering.tier_range":    scopeKeyAdmin,
	"tiering.compact_range": scopeKeyAdmin,
	"zone.describe_range":   scopeSpanAdmin,
	"zone.set_leader_zone":  scopeSpanAdmin,

	"backup.check_version":         scopeClusterAdmin,
	"backup.copy_with_kms_key":     scopeClusterAdmin,
	"backup.copy_object":           scopeClusterAdmin,
	"backup.fence_range":           scopeClusterAdmin,
	"backup.list_objects":          scopeClusterAdmin,
	"backup.load_manifest":         scopeClusterAdmin,
	"backup.measure_range":         scopeClusterAdmin,
	"backup.read_object":           scopeClusterAdmin,
	"backup.write_object":          scopeClusterAdmin,
	"control.allocate_range_ids":   scopeClusterAdmin,
	"control.change_user":          scopeClusterAdmin,
	"control.describe_node":        scopeClusterAdmin,
	"control.describe_placement":   scopeClusterAdmin,
	"control.get_system_state":     scopeClusterAdmin,
	"control.hold_ranges":          scopeClusterAdmin,
	"control.pause_balancing":      scopeClusterAdmin,
	"control.plan_stripes":         scopeClusterAdmin,
	"control.set_node_state":       scopeClusterAdmin,
	"control.set_restore":          scopeClusterAdmin,
	"control.set_settings":         scopeClusterAdmin,
	"control.wait_system_version":  scopeClusterAdmin,
	"feed.create":                  scopeClusterAdmin,
	"feed.delete":                  scopeClusterAdmin,
	"feed.list":                    scopeClusterAdmin,
	"fencing.cancel_attempts":      scopeClusterAdmin,
	"fencing.get_sequence":         scopeClusterAdmin,
	"gc.get_manifest":              scopeClusterAdmin,
	"gc.run_collection":            scopeClusterAdmin,
	"gc.run_full_collection":       scopeClusterAdmin,
	"gc.store_point":               scopeClusterAdmin,
	"gc.unpin_objects":             scopeClusterAdmin,
	"key_group.change_rules":       scopeClusterAdmin,
	"key_group.check_range":        scopeClusterAdmin,
	"node.confirm_disk":            scopeClusterAdmin,
	"node.get_status":              scopeClusterAdmin,
	"node.initialize":              scopeClusterAdmin,
	"ownership.accept_bucket":      scopeClusterAdmin,
	"ownership.get_endpoint":       scopeClusterAdmin,
	"ownership.get_status":         scopeClusterAdmin,
	"range.change_replicas":        scopeClusterAdmin,
	"range.fence":                  scopeClusterAdmin,
	"range.merge":                  scopeClusterAdmin,
	"range.transfer_leadership":    scopeClusterAdmin,
	"retention.change_rules":       scopeClusterAdmin,
	"retention.get_rules":          scopeClusterAdmin,
	"retention.preview_range":      scopeClusterAdmin,
	"recovery.apply_fence":         scopeClusterAdmin,
	"recovery.check_entry":         scopeClusterAdmin,
	"recovery.check_last_copies":   scopeClusterAdmin,
	"recovery.check_no_adoption":   scopeClusterAdmin,
	"recovery.check_owner_record":  scopeClusterAdmin,
	"recovery.check_owner_stopped": scopeClusterAdmin,
	"recovery.check_source":        scopeClusterAdmin,
	"recovery.commit_command":      scopeClusterAdmin,
	"recovery.create_range":        scopeClusterAdmin,
	"recovery.create_system_range": scopeClusterAdmin,
	"recovery.fence_source":        scopeClusterAdmin,
	"recovery.check_objects":       scopeClusterAdmin,
	"recovery.inspect_piece":       scopeClusterAdmin,
	"recovery.list_points":         scopeClusterAdmin,
	"recovery.list_replicas":       scopeClusterAdmin,
	"recovery.load_entry":          scopeClusterAdmin,
	"recovery.read_state_record":   scopeClusterAdmin,
	"recovery.store_state":         scopeClusterAdmin,
	"recovery.read_summary":        scopeClusterAdmin,
	"recovery.store_fence":         scopeClusterAdmin,
	"snapshot.check_range":         scopeClusterAdmin,
	"snapshot.create":              scopeClusterAdmin,
	"snapshot.delete":              scopeClusterAdmin,
	"snapshot.get_last_epoch":      scopeClusterAdmin,
	"snapshot.read_range":          scopeClusterAdmin,
	"snapshot.list":                scopeClusterAdmin,
	"tiering.export_range":         scopeClusterAdmin,
	"upgrade.commit_version":       scopeClusterAdmin,
	"upgrade.get_versions":         scopeClusterAdmin,
	"upgrade.mark_directory":       scopeClusterAdmin,
	"verify.check_logs":            scopeClusterAdmin,
	"verify.check_range":           scopeClusterAdmin,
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
	switch scope := methodScopes[request.Method]; {
	case scope == scopeNodes:
		return kv.NewError(kv.StatusDenied, "only nodes may call method %q", request.Method)
	case scope == scopeUsers:
		return nil
	case scope == scopeKeyAdmin && request.Kind == kv.KindRangeMethod:
		return p.authorizeKey(p.administered, RightAdmin, request.Key)
	case scope == scopeSpanAdmin || scope == scopeSpanRead:
		var arguments spanRequest
		if codec.Unmarshal(request.Value, &arguments) != nil {
			return p.AuthorizeClusterAdmin()
		}
		bounds := &kv.Request{Key: []byte(arguments.Span.Start), End: []byte(arguments.Span.End)}
		if scope == scopeSpanRead {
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
