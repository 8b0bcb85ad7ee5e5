package resp

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/tidwall/redcon"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

const (
	// A connection is closed unless it authenticates within loginTimeout and maxLoginSize bytes.
	loginTimeout = 30 * time.Second
	maxLoginSize = 64 << 10
)

var errLoginSize = errors.New("too many bytes before authentication")

// login is the authentication state of a session. It is also the session's reader, which it limits until the first success.
type login struct {
	source io.Reader
	caller *auth.Caller
	// principal is refreshed before each command, and is nil if the caller's credentials are not valid.
	principal *access.Principal
	// timer closes the connection. It is nil after the first success.
	timer     *time.Timer
	readBytes int
}

func (l *login) Read(buffer []byte) (int, error) {
	if l.timer != nil && l.readBytes >= maxLoginSize {
		return 0, errLoginSize
	}
	count, err := l.source.Read(buffer)
	l.readBytes += count
	return count, err
}

func (l *login) refreshPrincipal() (err error) {
	if l.principal, err = l.caller.Authenticate(); err == nil && l.timer != nil {
		l.timer.Stop()
		l.timer = nil
	}
	return err
}

func (s *session) serveWithAuthentication(connection net.Conn, authenticator *auth.Authenticator) {
	timer := time.AfterFunc(loginTimeout, func() { _ = connection.Close() })
	defer timer.Stop()
	secured, isTLS := connection.(*tls.Conn)
	if !isTLS || secured.Handshake() != nil {
		return
	}
	s.login = &login{source: s.reader.source, caller: authenticator.NewCaller(new(secured.ConnectionState())), timer: timer}
	s.reader.source = s.login
	s.setCaller(s.login.caller)
	// A valid certificate lifts the limits at once. Otherwise the first command reports the error.
	_ = s.login.refreshPrincipal()
	s.serveCommands()
}

// admitCommand adds an error reply and returns false if the command needs a user and the session has none.
func (s *session) admitCommand(name []byte) bool {
	switch string(name) {
	case "AUTH", "HELLO", "QUIT":
		return true
	default:
		return s.authenticateSession()
	}
}

// authenticateSession adds an error reply and returns false unless the session's credentials are valid now.
func (s *session) authenticateSession() bool {
	return s.login == nil || s.checkAccess("NOAUTH", s.login.refreshPrincipal())
}

// authorizeRequest adds an error reply and returns false unless the user of an admitted command may send request.
func (s *session) authorizeRequest(request *kv.Request) bool {
	var userName string
	var denial error
	if s.login != nil {
		userName, denial = s.login.principal.GetName(), s.login.principal.Authorize(request)
	}
	s.recorder.RecordRequest(request, userName, denial)
	return s.checkAccess("NOPERM", denial)
}

// attachAuthorization must precede the check of request by batch.Authorize.
func (s *session) attachAuthorization(request *kv.Request) {
	if s.login != nil && request.Kind.IsWrite() {
		request.Authorization = s.login.caller.GetAuthorization()
	}
}

// authenticateToken switches the session to a token's user. On a failure, it adds an error reply, keeps the previous user and returns false.
func (s *session) authenticateToken(userName, token []byte) bool {
	if s.login == nil {
		if string(userName) != defaultUser {
			s.addError("user %s does not exist", quoteArgument(userName))
		}
		return string(userName) == defaultUser
	}
	caller := s.login.caller.WithToken(string(token))
	principal, err := caller.Authenticate()
	if err == nil && string(userName) != defaultUser && string(userName) != principal.GetName() {
		err = kv.NewError(kv.StatusUnauthenticated, "the token belongs to another user")
	}
	if !s.checkAccess("WRONGPASS", err) {
		return false
	}
	// The commands of a batch have one caller.
	if s.writeReplies() != nil || s.isClosing {
		s.isClosing = true
		return false
	}
	s.setCaller(caller)
	return s.authenticateSession()
}

func (s *session) setCaller(caller *auth.Caller) {
	s.login.caller = caller
	s.batch.setCaller(caller)
}

func (s *session) checkAccess(code string, err error) bool {
	if err == nil {
		return true
	}
	if kv.GetStatus(err) == kv.StatusRetry {
		code = "UNAVAILABLE"
	}
	s.addLiteral(redcon.AppendError(nil, code+" "+kv.NewErrorResponse(err).Message))
	return false
}
