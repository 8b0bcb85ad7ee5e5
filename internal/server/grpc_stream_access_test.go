package server

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/curlew-grid/tierkv/internal/auth"
	"github.com/curlew-grid/tierkv/internal/auth/authtest"
)

// callerStream discards its messages.
type callerStream struct {
	grpc.ServerStream
	caller *auth.Caller
}

func (s callerStream) Context() context.Context {
	return auth.NewContext(context.Background(), s.caller)
}
func (callerStream) SendMsg(any) error { return nil }

func TestStreamAnswersOnlyConfirmedUser(t *testing.T) {
	sendMessage := func(caller *auth.Caller) error {
		info := &grpc.StreamServerInfo{FullMethod: grpc_health_v1.Health_Watch_FullMethodName}
		return authenticateStream(nil, callerStream{caller: caller}, info, func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(nil) })
	}
	source := restartedUsers{time.Now().Add(100 * time.Millisecond)}
	requireCode(t, sendMessage(auth.NewAuthenticator(source, time.Minute).NewCaller(nil).WithToken("token")), codes.OK)
	if time.Now().Before(source.confirmationTime) {
		t.Error("the message was sent before the confirmation")
	}
	var users authtest.Users
	users.DeleteUser()
	requireCode(t, sendMessage(users.NewCaller()), codes.Unauthenticated)
}
