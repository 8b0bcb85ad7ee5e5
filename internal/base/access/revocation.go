package access

import (
	"cmp"
	"fmt"
	"slices"
)

// maxRevocationCount bounds the deleted users that the system state remembers by name.
const maxRevocationCount = 1000

// IssueTime is when a certificate was created, in Unix nanoseconds.
type IssueTime int64

// Revocation invalidates the certificates of a deleted user, also for a later user of the same name.
type Revocation struct {
	// Name is empty in the entry that stands for all that were dropped, which applies to every new user.
	Name         string    `cbor:"1,keyasint,omitempty"`
	RevokedUntil IssueTime `cbor:"2,keyasint"`
}

// Revocations is an immutable list that is sorted by RevokedUntil.
type Revocations []Revocation

// ApplyChange returns the list after a change, and the change to apply to the Users.
func (r Revocations) ApplyChange(change Change) (Revocations, *Change) {
	for _, revocation := range r {
		if revocation.Name == change.Name || revocation.Name == "" {
			change.RevokedUntil = max(change.RevokedUntil, revocation.RevokedUntil)
		}
	}
	if !change.IsDelete || change.RevokedUntil == 0 {
		return r, &change
	}
	next := slices.DeleteFunc(slices.Clone(r), func(revocation Revocation) bool { return revocation.Name == change.Name })
	next = append(next, Revocation{Name: change.Name, RevokedUntil: change.RevokedUntil})
	slices.SortStableFunc(next, func(x, y Revocation) int { return cmp.Compare(x.RevokedUntil, y.RevokedUntil) })
	if len(next) > maxRevocationCount {
		next = next[1:]
		next[0].Name = ""
	}
	return next, &change
}

// AdoptRevocations adds the revocations of another cluster to own, and applies them to the users of those names.
func AdoptRevocations(own Revocations, users Users, adopted Revocations) (Revocations, Users, error) {
	if len(adopted) > maxRevocationCount {
		return nil, nil, fmt.Errorf("there are %d revocations, expected at most %d", len(adopted), maxRevocationCount)
	}
	users = slices.Clone(users)
	for _, revocation := range adopted {
		if err := ValidateUserName(revocation.Name); err != nil && revocation.Name != "" {
			return nil, nil, fmt.Errorf("revoked user %w", err)
		}
		own, _ = own.ApplyChange(Change{Name: revocation.Name, IsDelete: true, RevokedUntil: revocation.RevokedUntil})
		if index, isFound := users.findIndex(revocation.Name); isFound {
			users[index].RevokedUntil = max(users[index].RevokedUntil, revocation.RevokedUntil)
		}
	}
	return own, users, nil
}
