package nodeapi

import "github.com/curlew-grid/tierkv/internal/base/kv"

// ConfirmDisk is a node method by which an operator states that the node's disk was not rolled back (I13).
// It needs no quorum.
var ConfirmDisk = kv.NewCommand[ConfirmDiskRequest, kv.Empty](
	"node.confirm_disk", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("ProcessID"), kv.MetadataMemory)

// ConfirmDiskRequest is the request of ConfirmDisk.
type ConfirmDiskRequest struct {
	// AcceptsDataLoss also confirms a disk that its machine knows to be rolled back.
	AcceptsDataLoss bool `cbor:"1,keyasint"`
	// ProcessID, unless zero, is from NodeStatus. Any other process refuses the request, since it may have another disk.
	ProcessID uint64 `cbor:"2,keyasint,omitempty"`
}
