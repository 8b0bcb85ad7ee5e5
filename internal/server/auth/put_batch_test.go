package auth_test

import (
	"maps"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/auth/authtest"
)

// prefixUsers limits the user to the keys that start with "a".
type prefixUsers struct{ authtest.Users }

func (u *prefixUsers) GetUsers() (access.Users, system.Version) {
	users, version := u.Users.GetUsers()
	for i := range users {
		users[i].Grants[0].Prefix = "a"
	}
	return users, version
}

func TestEachPutOfABatchIsAuthorized(t *testing.T) {
	var users prefixUsers
	var next waitingHandler
	handler := auth.NewAuthenticator(&users, 0).NewCaller(nil).WithToken("token").NewHandler(&next)
	if kv.AcceptsPutBatches(handler) {
		t.Error("the handler accepts batches, although the next one does not")
	}
	results := kvtest.PutRecorder{}
	batch := results.NewBatch("b1", "a1", "b2", "a2")
	handler.Submit([]*kv.Call{&batch.Call})
	if expected := (kvtest.PutRecorder{0: kv.StatusDenied, 2: kv.StatusDenied}); !maps.Equal(results, expected) {
		t.Errorf("the results are %v, expected %v", results, expected)
	}
	if len(next.calls) != 1 || len(batch.Puts) != 2 || batch.Puts[0].Tag != 1 || batch.Puts[1].Tag != 3 || batch.Call.Authorization == nil {
		t.Errorf("%d calls passed with puts %v and authorization %v, expected one with the puts 1 and 3", len(next.calls), batch.Puts, batch.Call.Authorization)
	}
	users.DeleteUser()
	if handler.Submit([]*kv.Call{&batch.Call}); len(next.calls) != 1 || results[1] != kv.StatusUnauthenticated || results[3] != kv.StatusUnauthenticated {
		t.Errorf("the results of a deleted user are %v, expected rejections", results)
	}
}
