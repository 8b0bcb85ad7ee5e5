package s3sim

import (
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	encryptionHeader = "X-Amz-Server-Side-Encryption"
	kmsKeyHeader     = encryptionHeader + "-Aws-Kms-Key-Id"
	expirationHeader = "X-Amz-Expiration"
	// maxRequestSkew is Amazon S3's limit.
	maxRequestSkew = 15 * time.Minute
)

// protocolInjector applies objstore.ProtocolFaults. The zero value is ready and thread-safe.
type protocolInjector struct {
	mutex  sync.Mutex
	faults objstore.ProtocolFaults
	// oldConnections holds the client addresses that were seen without FailsOpenConnections.
	oldConnections sync.Map
}

func (p *protocolInjector) setFaults(faults objstore.ProtocolFaults) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faults = faults
}

func (p *protocolInjector) getFaults() objstore.ProtocolFaults {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.faults
}

// checkRequest returns the injected error of a request, if any.
func (p *protocolInjector) checkRequest(request *http.Request, operation objstore.Operation, name string) error {
	faults := p.getFaults()
	if _, isOld := p.oldConnections.Load(request.RemoteAddr); isOld && faults.FailsOpenConnections {
		return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "injected fault of this connection")
	} else if !isOld && !faults.FailsOpenConnections {
		p.oldConnections.Store(request.RemoteAddr, true)
	}
	switch isPut := operation == objstore.OperationPut; {
	case containsPart(name, faults.ThrottledNamePart):
		return errSlowDown
	case faults.ClockSkew != 0 && isSkewed(request, time.Now().Add(faults.ClockSkew)):
		return newError(http.StatusForbidden, "RequestTimeTooSkewed", "the request's time is too far from the server's")
	case isPut && isConditional(request) && rand.Float64() < faults.ConflictRate:
		return errConflict
	case faults.IsTokenExpired && request.Header.Get("X-Amz-Security-Token") != "":
		return newError(http.StatusBadRequest, "ExpiredToken", "the session token has expired")
	case faults.RequiredKMSKey != "" && isPut && request.Header.Get(kmsKeyHeader) != faults.RequiredKMSKey:
		return newError(http.StatusForbidden, "AccessDenied", "the bucket policy requires KMS key %q", faults.RequiredKMSKey)
	case faults.IsKMSKeyDisabled && (isPut || operation == objstore.OperationGet):
		return newError(http.StatusBadRequest, "KMS.DisabledException", "the KMS key is disabled")
	case faults.IsDirectoryBucket && operation == objstore.OperationList:
		if prefix := request.URL.Query().Get("prefix"); prefix != "" && !strings.HasSuffix(prefix, "/") {
			return newError(http.StatusBadRequest, "InvalidRequest", "prefix %q does not end in a slash", prefix)
		}
	}
	return nil
}

func containsPart(name, part string) bool { return part != "" && strings.Contains(name, part) }

func isConditional(request *http.Request) bool {
	return request.Header.Get("If-Match") != "" || request.Header.Get("If-None-Match") != ""
}

// isSkewed accepts a request without a signature's time.
func isSkewed(request *http.Request, serverTime time.Time) bool {
	signingTime, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
	return err == nil && serverTime.Sub(signingTime).Abs() > maxRequestSkew
}

// setDate replaces the header that net/http would add, if the clock is skewed.
func (p *protocolInjector) setDate(header http.Header) {
	if skew := p.getFaults().ClockSkew; skew != 0 {
		header.Set("Date", time.Now().Add(skew).UTC().Format(http.TimeFormat))
	}
}

// getPutCondition returns those conditions of a put that the server enforces.
func (p *protocolInjector) getPutCondition(request *http.Request) (condition putCondition) {
	faults := p.getFaults()
	if !faults.IgnoresIfMatch {
		condition.expectedETag = request.Header.Get("If-Match")
	}
	if !faults.IgnoresIfNoneMatch {
		condition.mustBeAbsent = request.Header.Get("If-None-Match") == "*"
	}
	return condition
}

// announceExpiration belongs to the successful responses about an object.
func (e exchange) announceExpiration() {
	if e.decision.Expiration != "" {
		e.writer.Header().Set(expirationHeader, e.decision.Expiration)
	}
}
