// Package access defines users, their rights by key prefix, and the right that each request needs. It does no I/O.
package access

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// RootUser is built in and has every right, so its certificate works before a cluster is initialized. It has no tokens.
const RootUser = "root"

// These limits keep the system state small, since every node stores it and receives it whole.
const (
	MaxUserCount  = 1000
	MaxGrantCount = 64 // per user
	MaxTokenCount = 16 // per user
	MaxPrefixSize = 256
)

var userNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._@-]{0,63}$`)

// ValidateUserName returns an error unless name is safe in a certificate, a file name and a log line.
func ValidateUserName(name string) error {
	if !userNamePattern.MatchString(name) {
		return fmt.Errorf("name is %.80q, expected 1 to 64 letters, digits and ._@- that start with a letter or digit", name)
	}
	return nil
}

// Right is a set of rights.
type Right uint8

// RightAdmin includes all others. RightWrite is RightWriteKeys with range deletions, and neither includes RightRead.
const (
	RightRead Right = 1 << iota
	RightWrite
	RightAdmin
	RightWriteKeys
	allRights = 1<<iota - 1
)

var rightNames = []string{"read", "write", "admin", "write-keys"}

// ParseRights parses a comma-separated list of rights.
func ParseRights(text string) (rights Right, _ error) {
	for name := range strings.SplitSeq(text, ",") {
		index := slices.Index(rightNames, name)
		if index < 0 {
			return 0, fmt.Errorf("right is %q, expected read, write, write-keys or admin", name)
		}
		rights |= 1 << index
	}
	return rights, nil
}

// ListNames returns the name of each right in the set.
func (r Right) ListNames() (names []string) {
	for index, name := range rightNames {
		if r&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// String returns the form that ParseRights reads.
func (r Right) String() string { return strings.Join(r.ListNames(), ",") }

// Grant gives rights to the keys that start with Prefix. RightAdmin on the empty prefix administers the cluster.
type Grant struct {
	Prefix keyspace.Key `cbor:"1,keyasint,omitempty"`
	Rights Right        `cbor:"2,keyasint"`
}

// TokenHash is what the cluster stores of a token. Tokens are long and random, so the hash needs no salt or stretching.
type TokenHash [sha256.Size]byte

// HashToken returns the hash of a token.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// GetID returns the short name by which an operator lists and revokes the token.
func (h TokenHash) GetID() string { return hex.EncodeToString(h[:6]) }

// User is immutable.
type User struct {
	Name   string      `cbor:"1,keyasint"`
	Grants []Grant     `cbor:"2,keyasint,omitempty"` // sorted by prefix
	Tokens []TokenHash `cbor:"3,keyasint,omitempty"`
	// RevokedUntil excludes the certificates of earlier users of this name.
	RevokedUntil IssueTime `cbor:"4,keyasint,omitempty"`
}

// DistributionTimeout is how long a committed change of the users waits for each node.
const DistributionTimeout = 2 * time.Second

// Users is an immutable list that is sorted by name.
type Users []User

// Find returns the user with the given name.
func (u Users) Find(name string) (User, bool) {
	if index, isFound := u.findIndex(name); isFound {
		return u[index], true
	}
	return User{}, false
}

func (u Users) findIndex(name string) (int, bool) {
	return slices.BinarySearchFunc(u, name, func(user User, name string) int { return cmp.Compare(user.Name, name) })
}

// Intersect returns the users, rights, tokens and certificates that both lists accept.
func (u Users) Intersect(other Users) (common Users) {
	for _, user := range u {
		otherUser, isFound := other.Find(user.Name)
		if !isFound {
			continue
		}
		kept := User{Name: user.Name, RevokedUntil: max(user.RevokedUntil, otherUser.RevokedUntil)}
		for _, grant := range user.Grants {
			if grant.Rights &= otherUser.GetGrantedRights(grant.Prefix); grant.Rights != 0 {
				kept.Grants = append(kept.Grants, grant)
			}
		}
		for _, token := range user.Tokens {
			if slices.Contains(otherUser.Tokens, token) {
				kept.Tokens = append(kept.Tokens, token)
			}
		}
		common = append(common, kept)
	}
	return common
}

// Change is one idempotent edit of the user Name. Exactly one of the fields from IsCreate to RemoveToken is set.
type Change struct {
	Name        string     `cbor:"1,keyasint"`
	IsCreate    bool       `cbor:"2,keyasint,omitempty"`
	IsDelete    bool       `cbor:"3,keyasint,omitempty"`
	Grant       *Grant     `cbor:"4,keyasint,omitempty"`
	Revoke      *Grant     `cbor:"5,keyasint,omitempty"`
	AddToken    *TokenHash `cbor:"6,keyasint,omitempty"`
	RemoveToken *TokenHash `cbor:"7,keyasint,omitempty"`
	// RevokedUntil, with IsCreate or IsDelete, invalidates the name's certificates that were issued up to that time.
	RevokedUntil IssueTime `cbor:"8,keyasint,omitempty"`
	// AdoptedRevocations, if set, replaces all other fields: see AdoptRevocations.
	AdoptedRevocations Revocations `cbor:"9,keyasint,omitempty"`
}

// ApplyChange returns a copy of the list with the change.
func (u Users) ApplyChange(change *Change) (Users, error) {
	if err := ValidateUserName(change.Name); err != nil {
		return nil, fmt.Errorf("user %w", err)
	}
	index, isFound := u.findIndex(change.Name)
	users := slices.Clone(u)
	switch {
	case change.Name == RootUser:
		return nil, fmt.Errorf("user %q is built in and cannot be changed", RootUser)
	case change.IsCreate && isFound, change.IsDelete && !isFound:
		return users, nil
	case change.IsCreate && len(users) >= MaxUserCount:
		return nil, fmt.Errorf("the cluster already has the maximum of %d users", MaxUserCount)
	case change.IsCreate:
		return slices.Insert(users, index, User{Name: change.Name, RevokedUntil: change.RevokedUntil}), nil
	case change.IsDelete:
		return slices.Delete(users, index, index+1), nil
	case !isFound:
		return nil, fmt.Errorf("user %q does not exist", change.Name)
	}
	if err := users[index].applyChange(change); err != nil {
		return nil, fmt.Errorf("user %q: %w", change.Name, err)
	}
	return users, nil
}

func (u *User) applyChange(change *Change) error {
	u.Grants, u.Tokens = slices.Clone(u.Grants), slices.Clone(u.Tokens)
	switch {
	case change.Grant != nil:
		return u.addGrant(*change.Grant)
	case change.Revoke != nil:
		if index, isFound := u.findGrantIndex(change.Revoke.Prefix); isFound {
			u.Grants[index].Rights &^= change.Revoke.Rights
		}
		u.Grants = slices.DeleteFunc(u.Grants, func(grant Grant) bool { return grant.Rights == 0 })
	case change.AddToken != nil && slices.Contains(u.Tokens, *change.AddToken):
	case change.AddToken != nil && len(u.Tokens) >= MaxTokenCount:
		return fmt.Errorf("already has the maximum of %d tokens", MaxTokenCount)
	case change.AddToken != nil:
		u.Tokens = append(u.Tokens, *change.AddToken)
	case change.RemoveToken != nil:
		u.Tokens = slices.DeleteFunc(u.Tokens, func(hash TokenHash) bool { return hash == *change.RemoveToken })
	default:
		return errors.New("the change has no known variant")
	}
	return nil
}

func (u *User) addGrant(grant Grant) error {
	switch index, isFound := u.findGrantIndex(grant.Prefix); {
	case grant.Rights == 0 || grant.Rights&^allRights != 0:
		return fmt.Errorf("rights %#x are not a set of read, write, write-keys and admin", uint8(grant.Rights))
	case len(grant.Prefix) > MaxPrefixSize:
		return fmt.Errorf("prefix has %d bytes, expected at most %d", len(grant.Prefix), MaxPrefixSize)
	case isFound:
		u.Grants[index].Rights |= grant.Rights
	case len(u.Grants) >= MaxGrantCount:
		return fmt.Errorf("already has rights on the maximum of %d prefixes", MaxGrantCount)
	default:
		u.Grants = slices.Insert(u.Grants, index, grant)
	}
	return nil
}

// GetGrantedRights returns the rights that were granted on exactly this prefix.
func (u *User) GetGrantedRights(prefix keyspace.Key) Right {
	if index, isFound := u.findGrantIndex(prefix); isFound {
		return u.Grants[index].Rights
	}
	return 0
}

func (u *User) findGrantIndex(prefix keyspace.Key) (int, bool) {
	return slices.BinarySearchFunc(u.Grants, prefix, func(grant Grant, prefix keyspace.Key) int { return cmp.Compare(grant.Prefix, prefix) })
}

// Describe is for the audit log. It tests the variants in the order of Users.ApplyChange.
func (c Change) Describe() string {
	switch {
	case len(c.AdoptedRevocations) > 0:
		return fmt.Sprintf("adopt the revocations of %d deleted users", len(c.AdoptedRevocations))
	case c.IsCreate:
		return "create " + c.Name
	case c.IsDelete:
		return "delete " + c.Name
	case c.Grant != nil:
		return fmt.Sprintf("grant %s on %q to %s", c.Grant.Rights, c.Grant.Prefix, c.Name)
	case c.Revoke != nil:
		return fmt.Sprintf("revoke %s on %q from %s", c.Revoke.Rights, c.Revoke.Prefix, c.Name)
	case c.AddToken != nil:
		return fmt.Sprintf("add token %s to %s", c.AddToken.GetID(), c.Name)
	case c.RemoveToken != nil:
		return fmt.Sprintf("revoke token %s of %s", c.RemoveToken.GetID(), c.Name)
	}
	return "invalid"
}
