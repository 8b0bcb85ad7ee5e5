package rpc

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
)

// AuthorizationHeader carries a token, as "Bearer TOKEN".
const AuthorizationHeader = "authorization"

// NodeHeader marks the streams of nodes. It counts only without TLS, where no certificate tells them from clients.
const NodeHeader = "tierkv-node"

// Credentials are what a client presents and trusts. The zero value uses no TLS.
type Credentials struct {
	Files certificate.Files
	Token string
}

// NewDialer returns the Dialer of a client.
func NewDialer(c Credentials) (Dialer, error) {
	// A token that was read from a file ends in a newline.
	if token := strings.TrimRight(c.Token, "\r\n"); token != "" {
		c.Token = token
	}
	switch {
	case c == Credentials{}:
		return Dialer{sockets: new(transport.Dialer)}, nil
	case c.Token != "" && c.Files.CA == "":
		return Dialer{}, errors.New("a token needs a CA file, because it is only sent over TLS")
	case strings.ContainsFunc(c.Token, func(r rune) bool { return r <= ' ' || r > '~' }):
		return Dialer{}, errors.New("the token contains white space or a character that is not printable ASCII")
	}
	certificates, err := certificate.OpenClient(c.Files)
	return Dialer{certificates: certificates, token: c.Token, sockets: new(transport.Dialer)}, err
}

// NewNodeDialer returns the Dialer of a node. It uses no TLS if certificates is nil.
func NewNodeDialer(certificates *certificate.Source) Dialer {
	return Dialer{certificates: certificates, isNode: true, sockets: new(transport.Dialer)}
}

func (d Dialer) newTransportCredentials() credentials.TransportCredentials {
	if d.certificates == nil {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(d.certificates.NewClientConfig())
}

func (d Dialer) attachIdentity(ctx context.Context) context.Context {
	if d.isNode {
		return metadata.AppendToOutgoingContext(ctx, NodeHeader, "true")
	}
	if d.token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, AuthorizationHeader, "Bearer "+d.token)
}

// describeOpenError tells a failed TLS handshake from a network failure. gRPC passes on only the text of the cause.
func (d Dialer) describeOpenError(err error) error {
	message := status.Convert(err).Message()
	if _, cause, isFound := strings.Cut(message, "tls: "); isFound {
		cause = strings.ReplaceAll(strings.TrimSuffix(cause, `"`), `\"`, `"`)
		if strings.Contains(message, "remote error: ") {
			return kv.NewError(kv.StatusUnauthenticated, "the node rejected the client certificate: %s", cause)
		}
		return kv.NewError(kv.StatusUnauthenticated, "TLS handshake: %s", cause)
	}
	if d.certificates == nil && strings.Contains(message, "server preface") {
		return fmt.Errorf("%s (if the node uses TLS, set the CA file)", message)
	}
	return describeError(err)
}
