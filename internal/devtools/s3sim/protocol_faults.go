package s3sim

import (
	"net/http"
	"strings"
	"sync"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	encryptionHeader = "X-Amz-Server-Side-Encryption"
	kmsKeyHeader     = encryptionHeader + "-Aws-Kms-Key-Id"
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
