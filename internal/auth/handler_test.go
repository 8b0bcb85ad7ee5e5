package auth_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/auth/authtest"
	"github.com/curlew-grid/tierkv/internal/kv"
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
