package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/smithy-go"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// misconfigurationHints maps S3 error codes to the setting that the operator should check.
var misconfigurationHints = map[string]string{
	"NoSuchBucket":                 "the bucket does not exist",
	"InvalidBucketName":            "the bucket name is invalid",
	"InvalidAccessKeyId":           "the access key is unknown",
	"SignatureDoesNotMatch":        "the secret key is wrong",
	"AccessDenied":                 "the credentials are wrong or lack a permission",
	"PermanentRedirect":            "the bucket is in another region",
	"AuthorizationHeaderMalformed": "the region is wrong",
	"InvalidObjectState":           "the object is in an archive tier; restore it, and remove the lifecycle rule",
	"ExpiredToken":                 "the session token has expired",
	"TokenRefreshRequired":         "the session token has expired",
	"InvalidToken":                 "the session token is invalid",
	"KMS.AccessDeniedException":    "the credentials may not use the KMS key",
	"KMS.DisabledException":        "the KMS key is disabled",
	"KMS.InvalidKeyUsageException": "the KMS key is not a symmetric encryption key",
	"KMS.KMSInvalidStateException": "the KMS key is unavailable or awaits deletion",
	"KMS.NotFoundException":        "the KMS key does not exist",
	"InvalidStorageClass":          "the storage class is not supported",
}

// classifyError wraps an SDK error with this package's sentinel for it. A 403 never becomes ErrNotFound,
// although S3 answers it for a missing object when the caller may not list the bucket.
func (s *S3) classifyError(err error) error {
	if err == nil {
		return nil
	}
	code, status := "", 0
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		code = apiError.ErrorCode()
	}
	if responseError, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		status = responseError.HTTPStatusCode()
	}
	var class error
	switch hint := misconfigurationHints[code]; {
	case s.config.UseDefaultCredentials && isTokenCode(code):
		// The credential chain renews its token, so a retry can succeed.
		return err
	case hint != "":
		class = fmt.Errorf("%w: bucket %q at %s: %s", ErrMisconfigured, s.config.Bucket, cmp.Or(s.config.Endpoint, "Amazon S3"), hint)
	case code == "NoSuchKey" || code == "NotFound" && isHeadError(err):
		return ErrNotFound
	case status == http.StatusRequestedRangeNotSatisfiable:
		class = ErrTruncated
	case status == http.StatusPreconditionFailed:
		// The 409 of a put that met a concurrent request says nothing about the object, so it is retried like a 500.
		class = ErrConflict
	case isThrottlingStatus(status) || code == "SlowDown" || strings.HasSuffix(code, "ThrottlingException"):
		class = ErrThrottled
	case errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded):
		class = sched.ErrTimeout
	default:
		return err
	}
	return fmt.Errorf("%w (%w)", class, err)
}

// IsRejection reports whether the store has refused a request for its credentials or other settings.
func IsRejection(err error) bool { return errors.Is(err, ErrMisconfigured) || IsDenial(err) }

// IsDenial reports whether the store has refused a request for its credentials. It answers a bad session token with
// a 400, which for a HEAD has no error code.
func IsDenial(err error) bool {
	responseError, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	if !hasResponse {
		return false
	}
	apiError, hasCode := errors.AsType[smithy.APIError](err)
	status := responseError.HTTPStatusCode()
	return status == http.StatusForbidden || hasCode && isTokenCode(apiError.ErrorCode()) || status == http.StatusBadRequest && isHeadError(err)
}

func isTokenCode(code string) bool {
	return code == "ExpiredToken" || code == "TokenRefreshRequired" || code == "InvalidToken"
}

// isHeadError tells the bodiless 404 of a HEAD from the 404 of a proxy or of a server that is not S3.
func isHeadError(err error) bool {
	operationError, ok := errors.AsType[*smithy.OperationError](err)
	return ok && operationError.OperationName == "HeadObject"
}

func isThrottlingStatus(status int) bool {
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}
