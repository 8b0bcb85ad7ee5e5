package server

import (
	"strings"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// noEffectDetail tells a node's refusal from an error with the same code that a gRPC library or a proxy produced,
// possibly after the write was applied.
var noEffectDetail = &errdetails.ErrorInfo{Domain: "tierkv", Reason: "NO_EFFECT"}

// markNoEffect adds noEffectDetail to an error of this package, unless it reports an unknown outcome or a missing key.
// It also shortens the message.
func markNoEffect(err error) error {
	err = shortenError(err)
	if code := status.Code(err); code == codes.OK || code == codes.Unknown || code == codes.NotFound {
		return err
	}
	marked, detailErr := status.Convert(err).WithDetails(noEffectDetail)
	if detailErr != nil {
		return err
	}
	return marked.Err()
}

// maxMessageSize keeps a status below the 8 KiB of headers that gRPC libraries accept, although it is escaped, and
// repeated in its details. A client resets the stream for a longer one, and so cannot tell the outcome.
const maxMessageSize = 1024

// shortenMessage keeps the end, which usually has the cause.
func shortenMessage(message string) string {
	if len(message) > maxMessageSize {
		message = message[:maxMessageSize/2] + " ... " + message[len(message)-maxMessageSize/2:]
	}
	return strings.ToValidUTF8(message, "?")
}

func shortenError(err error) error {
	if err == nil || len(err.Error()) <= maxMessageSize {
		return err
	}
	shortened := status.Convert(err).Proto()
	shortened.Message = shortenMessage(shortened.GetMessage())
	return status.ErrorProto(shortened)
}
