package auth_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/auth/authtest"
)

type waitingHandler struct{ calls []*kv.Call }

func (h *waitingHandler) Submit(calls []*kv.Call) { h.calls = append(h.calls, calls...) }

func TestReadOfStreamEndsWithItsUsersRights(t *testing.T) {
	var users authtest.Users
	var next waitingHandler
	var responses []kv.Response
	completer := kv.CompleterFunc(func(call *kv.Call) { responses = append(responses, call.Response) })
	get := kv.Request{Kind: kv.KindGet, Key: []byte("key")}
	users.NewCaller().NewHandler(&next).Submit([]*kv.Call{{Request: get, Completer: completer}, {Request: get, Completer: completer}})
	next.calls[0].Complete(kv.Response{Value: []byte("before")})
	users.DeleteUser()
	next.calls[1].Complete(kv.Response{Value: []byte("after")})
	if string(responses[0].Value) != "before" || responses[1].Status != kv.StatusUnauthenticated || responses[1].Value != nil {
		t.Errorf("the responses are %+v, expected a value and a rejection", responses)
	}
}

func TestWriteOfStreamIsReauthorizedOnlyByNewerUsers(t *testing.T) {
	var users authtest.Users
	var next waitingHandler
	forged := kv.Request{Kind: kv.KindPut, Key: []byte("key"), Authorization: &kv.Authorization{UserName: "root"}}
	users.NewCaller().NewHandler(&next).Submit([]*kv.Call{{Request: forged}})
	users.DeleteUser()
	leader, put := auth.NewAuthenticator(&users, 0), next.calls[0].Request
	if err := leader.ReauthorizeWrite(&put); kv.GetStatus(err) != kv.StatusUnauthenticated {
		t.Errorf("the write of a deleted user has error %v, expected a rejection", err)
	}
	put.Authorization = &kv.Authorization{SystemVersion: 3, UserName: "new"}
	if err := leader.ReauthorizeWrite(&put); err != nil {
		t.Errorf("a leader with an older system state refuses a new user: %v", err)
	}
}

func TestRangeMethodCarriesItsUsersAuthorization(t *testing.T) {
	var users authtest.Users
	var next waitingHandler
	forged := kv.Request{Kind: kv.KindRangeMethod, Method: "feed.get", Authorization: &kv.Authorization{UserName: "root"}}
	users.NewCaller().NewHandler(&next).Submit([]*kv.Call{{Request: forged}})
	users.DeleteUser()
	if err := auth.NewAuthenticator(&users, 0).ReauthorizeWrite(&next.calls[0].Request); kv.GetStatus(err) != kv.StatusUnauthenticated {
		t.Errorf("the method of a deleted user has error %v, expected a rejection", err)
	}
}

func TestValueMethodEndsWithItsUsersRights(t *testing.T) {
	for method, kind := range map[string]kv.Kind{
		feedapi.ReadRangeMethod.Name: kv.KindRangeMethod, feedapi.ReadNodeMethod.Name: kv.KindNodeMethod,
		snapshotapi.ReadMethod.Name: kv.KindNodeMethod,
	} {
		var users authtest.Users
		var next waitingHandler
		call := &kv.Call{Request: kv.Request{Kind: kind, Method: method, Value: codec.Marshal(kv.Empty{})}, Completer: kv.CompleterFunc(func(*kv.Call) {})}
		users.NewCaller().NewHandler(&next).Submit([]*kv.Call{call})
		users.DeleteUser()
		if next.calls[0].Complete(kv.Response{Value: []byte("after")}); call.Response.Status != kv.StatusUnauthenticated || call.Response.Value != nil {
			t.Errorf("the response of %s is %+v, expected a rejection", method, call.Response)
		}
	}
}
