package nodeapi

import (
	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// FeedView is one range's part of a consumer's poll. The caller sets RangeID and Positions.
type FeedView struct {
	RangeID   keyspace.RangeID
	Positions feedmeta.Positions
	// IsAtLastChange is set if the range has no change after Positions.
	IsAtLastChange bool
	// View has no State if IsAtLastChange is set, or if the node does not lead the range. Otherwise the caller releases it.
	View View
}
