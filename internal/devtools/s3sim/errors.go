package s3sim

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
)

// apiError is an S3 error response.
type apiError struct {
	XMLName xml.Name `xml:"Error"`
	status  int
	Code    string
	Message string
}

func (e *apiError) Error() string { return e.Code + ": " + e.Message }

func newError(status int, code, format string, arguments ...any) *apiError {
	return &apiError{status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

var (
	errPreconditionFailed = newError(http.StatusPreconditionFailed, "PreconditionFailed", "the object does not satisfy If-Match or If-None-Match")
	errConflict           = newError(http.StatusConflict, "ConditionalRequestConflict", "a concurrent request conflicts with this one")
	errInjected           = newError(http.StatusInternalServerError, "InternalError", "injected fault")
	errSlowDown           = newError(http.StatusServiceUnavailable, "SlowDown", "the request rate exceeds the throttle")
	errNoSuchKey          = newError(http.StatusNotFound, "NoSuchKey", "the object does not exist")
)

func writeError(writer http.ResponseWriter, err error) {
	response, isAPIError := errors.AsType[*apiError](err)
	if errors.Is(err, fs.ErrNotExist) {
		response = errNoSuchKey
	} else if !isAPIError {
		response = newError(http.StatusInternalServerError, "InternalError", "%v", err)
	}
	writeXML(writer, response.status, response)
}

func writeXML(writer http.ResponseWriter, status int, document any) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(status)
	// A write fails only when the client has disconnected.
	_, _ = fmt.Fprint(writer, xml.Header)
	_ = xml.NewEncoder(writer).Encode(document)
}
