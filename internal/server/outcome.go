package server

import (
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// noEffectDetail tells a node's refusal from an error with the same code that a gRPC library or a proxy produced,
// possibly after the write was applied.
var noEffectDetail = &errdetails.ErrorInfo{Domain: "tierkv", Reason: "NO_EFFECT"}

// markNoEffect adds noEffectDetail to an error of this package, unless it reports an unknown outcome or a missing key.
func markNoEffect(err error) error {
	if code := status.Code(err); code == codes.OK || code == codes.Unknown || code == codes.NotFound {
		return err
	}
	marked, detailErr := status.Convert(err).WithDetails(noEffectDetail)
	if detailErr != nil {
		return err
	}
	return marked.Err()
}
