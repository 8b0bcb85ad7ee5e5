// Package rangefence commits a rangestate.Fence in the ranges of a span.
package rangefence

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const walkConcurrency = 256

var fenceRange = kv.NewCommand[kv.Empty, fenceResponse](
	"range.fence", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("it only refuses commands that were built before it"),
	kv.MetadataMemory)

type fenceResponse struct {
	Span keyspace.Span `cbor:"1,keyasint"`
}

func (r fenceResponse) GetSpan() keyspace.Span { return r.Span }

// RegisterMethod registers the range method that FenceSpan calls.
func RegisterMethod(services *nodeapi.Services) {
	nodeapi.RegisterRangeMethod(services.Methods, fenceRange, func(target nodeapi.RangeTarget, _ kv.Empty) (fenceResponse, error) {
		result, err := services.CommitCommand(target.State.Descriptor.ID, &rangestate.Command{Fence: &rangestate.Fence{}})
		if err != nil {
			return fenceResponse{}, err
		}
		return fenceResponse{Span: result.State.Descriptor.Span}, nil
	})
}

// FenceSpan returns once every range that overlaps span refuses the commands that name an Epoch and a RecoveryCount
// from before the call. A zero deadline never passes.
func FenceSpan(r *router.Router, span keyspace.Span, deadline time.Time) error {
	options := rangewalk.Options{Span: span, Concurrency: walkConcurrency, Deadline: deadline}
	return rangewalk.CallAll(r, fenceRange, kv.Empty{}, options, func(fenceResponse) {})
}
