package kafkaclient

import (
	"crypto/tls"
	"errors"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
)

var (
	// ErrInvalidInput marks a failure that the configuration, a topic or a record causes, and that a restart would repeat.
	ErrInvalidInput = errors.New("invalid input")
	// ErrGap marks the loss of records or changes that had not been read.
	ErrGap = errors.New("gap")
)

// fatalErrors persist until an operator changes credentials, rights or settings.
var fatalErrors = []error{
	ErrInvalidInput, ErrGap,
	kerr.SaslAuthenticationFailed, kerr.UnsupportedSaslMechanism, kerr.IllegalSaslState,
	kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.ClusterAuthorizationFailed,
	kerr.TransactionalIDAuthorizationFailed,
	kerr.InvalidTopicException, kerr.InvalidGroupID, kerr.InvalidSessionTimeout, kerr.InconsistentGroupProtocol,
	kerr.InvalidTransactionTimeout, kerr.UnsupportedVersion, kerr.PolicyViolation,
	kerr.MessageTooLarge, kerr.RecordListTooLarge, kerr.InvalidRecord,
}

// IsFatal reports whether repeating a failed request to Kafka is useless. An unknown error is not fatal.
func IsFatal(err error) bool {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return true
	}
	if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
		return true
	}
	return slices.ContainsFunc(fatalErrors, func(fatal error) bool { return errors.Is(err, fatal) })
}
