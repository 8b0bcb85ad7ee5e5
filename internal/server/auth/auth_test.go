package auth

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

type agedUsers struct {
	age     time.Duration
	isKnown bool
}

func (agedUsers) GetUsers() (access.Users, system.Version) {
	return access.Users{{Name: "alice", Tokens: []access.TokenHash{access.HashToken("token")}}}, 1
}

func (u agedUsers) GetSystemStateAge() (time.Duration, bool) { return u.age, u.isKnown }

func TestStaleUsersAreRefusedExceptRoot(t *testing.T) {
	for _, test := range []struct {
		source   agedUsers
		maxAge   time.Duration
		expected kv.Status
	}{
		{agedUsers{time.Minute, true}, time.Minute, kv.StatusOK},
		{agedUsers{time.Minute + 1, true}, time.Minute, kv.StatusRetry},
		{agedUsers{}, time.Minute, kv.StatusRetry},
		{agedUsers{}, 0, kv.StatusOK},
	} {
		authenticator := NewAuthenticator(test.source, test.maxAge)
		root := &Caller{authenticator: authenticator, userName: access.RootUser}
		for _, caller := range []*Caller{{authenticator: authenticator, userName: "alice"}, root.WithToken("token")} {
			if _, err := caller.Authenticate(); kv.GetStatus(err) != test.expected {
				t.Errorf("%+v gave %v", test, err)
			}
		}
		if _, err := root.Authenticate(); err != nil {
			t.Errorf("%+v gave root %v", test, err)
		}
	}
}

func TestUnknownCallerIsRetryableOnCutOffNode(t *testing.T) {
	for source, expected := range map[agedUsers]kv.Status{
		{time.Second, true}: kv.StatusUnauthenticated, {10 * time.Second, true}: kv.StatusRetry, {}: kv.StatusRetry,
	} {
		for _, maxAge := range []time.Duration{0, time.Minute} {
			authenticator := NewAuthenticator(source, maxAge)
			for _, caller := range []*Caller{{authenticator: authenticator, userName: "bob"}, authenticator.NewCaller(nil).WithToken("new")} {
				if _, err := caller.Authenticate(); kv.GetStatus(err) != expected {
					t.Errorf("%+v with maxAge %s gave %v, expected status %v", source, maxAge, err, expected)
				}
			}
		}
	}
}

func TestEmptyTokenDoesNotFallBackToTheCertificate(t *testing.T) {
	root := &Caller{authenticator: NewAuthenticator(agedUsers{isKnown: true}, time.Minute), userName: access.RootUser}
	for header, expected := range map[string]kv.Status{
		"": kv.StatusOK, "Bearer": kv.StatusUnauthenticated, "Bearer ": kv.StatusUnauthenticated, "Basic ": kv.StatusUnauthenticated, ",": kv.StatusUnauthenticated,
	} {
		if _, err := root.WithAuthorizationHeader(header).Authenticate(); kv.GetStatus(err) != expected {
			t.Errorf("header %q gave %v, expected status %q", header, err, expected)
		}
	}
}
