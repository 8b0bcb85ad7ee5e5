package server

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/server/audit"
	"github.com/curlew-grid/tierkv/internal/server/auth"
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

func TestEarlyRangeDeletionIsAuditedWithItsOutcome(t *testing.T) {
	caller := auth.NewAuthenticator(restartedUsers{time.Now().Add(100 * time.Millisecond)}, time.Minute).NewCaller(nil).WithToken("token")
	var output strings.Builder
	ctx := audit.NewContext(auth.NewContext(t.Context(), caller), slog.New(slog.NewTextHandler(&output, nil)))
	_, err := auditCall(ctx, &tierkvv1.DeleteRangeRequest{Prefix: []byte("m/")}, nil, func(context.Context, any) (any, error) {
		return struct{}{}, nil
	})
	if status.Code(err) != codes.PermissionDenied || !strings.Contains(output.String(), "user=alice allowed=false") {
		t.Errorf("the error is %v and the record %q, expected a denial of alice in both", err, &output)
	}
}
