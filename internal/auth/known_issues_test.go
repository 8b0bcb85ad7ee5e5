package auth

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/testcheck"
)

func TestKnownIssueCutOffNodeRejectsNewToken(t *testing.T) {
	authenticator := NewAuthenticator(agedUsers{age: 10 * time.Second, isKnown: true}, time.Minute)
	_, err := authenticator.NewCaller(nil).WithToken("created 5 s ago").Authenticate()
	testcheck.ExpectFailure(t, kv.GetStatus(err) == kv.StatusUnauthenticated, "a node that is cut off rejects a new token as unknown")
}
