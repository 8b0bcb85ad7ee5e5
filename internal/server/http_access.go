package server

import (
	"net/http"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

// RestrictHTTP makes a result of NewHTTPHandler, on a TLS listener, check its callers. The probes are open, because orchestrators send them
// without credentials. The metrics are for any user. Every other path is for cluster administrators.
func RestrictHTTP(next http.Handler, authenticator *auth.Authenticator) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch err := authorizeHTTP(authenticator, request); kv.GetStatus(err) {
		case kv.StatusOK:
			next.ServeHTTP(w, request)
		case kv.StatusUnauthenticated:
			w.Header().Add("WWW-Authenticate", "Bearer")
			w.Header().Add("WWW-Authenticate", `Basic realm="tierkv: the password is a token"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
		case kv.StatusDenied:
			http.Error(w, err.Error(), http.StatusForbidden)
		default:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func authorizeHTTP(authenticator *auth.Authenticator, request *http.Request) error {
	if isProbe(request) {
		return nil
	}
	caller := authenticator.NewCaller(request.TLS).WithAuthorizationHeader(request.Header.Get("Authorization"))
	// A browser can send a token only as a password. The token identifies the user, so the name is ignored.
	if _, token, isBasic := request.BasicAuth(); isBasic {
		caller = caller.WithToken(token)
	}
	principal, err := caller.Authenticate()
	if err != nil || request.URL.Path == "/metrics" {
		return err
	}
	return principal.AuthorizeClusterAdmin()
}
