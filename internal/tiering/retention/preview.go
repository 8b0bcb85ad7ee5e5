package retention

import (
	"cmp"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

const previewConcurrency = 64

var previewMethod = kv.NewQuery[previewRequest, previewResponse](
	"retention.preview_range", kv.ForClusterAdmin, kv.MetadataMemory)

// Preview estimates, from the manifests, what rules would remove now.
type Preview struct {
	// ColdBytes includes ExpiredBytes.
	ColdBytes    int64 `cbor:"1,keyasint" json:"cold_bytes"`
	ExpiredBytes int64 `cbor:"2,keyasint" json:"expired_bytes"`
	// ExpiredWrites includes overwritten values and deletes.
	ExpiredWrites int64 `cbor:"3,keyasint" json:"expired_writes"`
}

type previewRequest struct {
	Rules expiry.Rules  `cbor:"1,keyasint"`
	Span  keyspace.Span `cbor:"2,keyasint"`
}

type previewResponse struct {
	Span    keyspace.Span `cbor:"1,keyasint"`
	Preview Preview       `cbor:"2,keyasint"`
}

func (r previewResponse) GetSpan() keyspace.Span { return r.Span }

// PreviewRules returns the effect of rules on the keys under prefix.
func PreviewRules(r *router.Router, rules expiry.Rules, prefix keyspace.Key, deadline time.Time) (Preview, error) {
	var total Preview
	request := previewRequest{Rules: rules, Span: keyspace.NewPrefixSpan(prefix)}
	options := rangewalk.Options{Span: request.Span, Concurrency: previewConcurrency, Deadline: deadline}
	err := rangewalk.CallAll(r, previewMethod, request, options, func(response previewResponse) {
		total.ColdBytes += response.Preview.ColdBytes
		total.ExpiredBytes += response.Preview.ExpiredBytes
		total.ExpiredWrites += response.Preview.ExpiredWrites
	})
	return total, err
}

func previewRange(target nodeapi.RangeTarget, request previewRequest, now time.Time) previewResponse {
	span := target.State.Descriptor.Span
	m := target.State.Manifest.Clip(request.Span)
	preview := Preview{ColdBytes: m.GetBytes()}
	for _, cutoff := range request.Rules.ListSegments().ListCutoffs(span, now) {
		_, removed := m.ExpireReferences(cutoff)
		preview.ExpiredBytes += manifest.Run(removed).GetBytes()
		for _, reference := range removed {
			info := reference.Table.Info
			preview.ExpiredWrites += max(1, info.EntryCount*reference.Bytes/cmp.Or(info.Size, 1))
		}
	}
	return previewResponse{Span: span, Preview: preview}
}
