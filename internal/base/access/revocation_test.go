package access

import (
	"fmt"
	"testing"
)

func TestRevocationsAreBoundedAndForgetNoDeletion(t *testing.T) {
	var revocations Revocations
	const deletionCount = maxRevocationCount + 10
	for index := range IssueTime(deletionCount) {
		revocations, _ = revocations.ApplyChange(Change{Name: fmt.Sprint(index), IsDelete: true, RevokedUntil: index + 1})
	}
	if len(revocations) != maxRevocationCount {
		t.Errorf("there are %d revocations, expected %d", len(revocations), maxRevocationCount)
	}
	for index := range IssueTime(deletionCount) {
		_, change := revocations.ApplyChange(Change{Name: fmt.Sprint(index), IsCreate: true})
		users, err := Users{}.ApplyChange(change)
		if err != nil {
			t.Fatal(err)
		}
		principal := NewPrincipal(users[0])
		if !principal.IsCertificateRevoked(index+1) || principal.IsCertificateRevoked(deletionCount+1) {
			t.Errorf("the user deleted at %d has RevokedUntil %d", index+1, users[0].RevokedUntil)
		}
	}
}
