package server

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/curlew-grid/tierkv/internal/access"
	"github.com/curlew-grid/tierkv/internal/auth"
	"github.com/curlew-grid/tierkv/internal/system"
)

// restartedUsers has stored users, which it confirms at confirmationTime.
type restartedUsers struct{ confirmationTime time.Time }

func (restartedUsers) GetUsers() (access.Users, system.Version) {
	return access.Users{{Name: "alice", Tokens: []access.TokenHash{access.HashToken("token")}}}, 1
}

func (u restartedUsers) GetSystemStateAge() (time.Duration, bool) {
	return 0, time.Now().After(u.confirmationTime)
}

func TestCallWaitsForFirstConfirmationOfUsers(t *testing.T) {
	source := restartedUsers{time.Now().Add(100 * time.Millisecond)}
	caller := auth.NewAuthenticator(source, time.Minute).NewCaller(nil).WithToken("token")
	_, err := authorizeCall(auth.NewContext(t.Context(), caller), &grpc_health_v1.HealthCheckRequest{}, nil, func(context.Context, any) (any, error) {
		if time.Now().Before(source.confirmationTime) {
			t.Error("the call ran before the confirmation")
		}
		return struct{}{}, nil
	})
	if err != nil {
		t.Errorf("the error is %v, expected none", err)
	}
}
