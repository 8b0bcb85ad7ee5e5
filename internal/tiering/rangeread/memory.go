package rangeread

import (
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// readMemory reserves for the blocks that hold a large value, and for long pages. nodeapi.MaxActiveReadCount bounds the rest.
// Without a reservation it admits everything.
type readMemory struct{ reservation kv.ResponseMemory }

func (m readMemory) reserveSize(size int, isCold bool) bool {
	return m.reservation == nil || m.reservation.Reserve(size, isCold)
}

func (m readMemory) admitHotBlock(size int) bool {
	return size <= 4*table.HotOptions.BlockSize || m.reserveSize(size, false)
}

func (m readMemory) admitColdBlock(size int) bool {
	return !m.isAbandoned() && (size <= responsebudget.MaxSmallSize || m.reserveSize(size, true))
}

func (m readMemory) isAbandoned() bool { return m.reservation != nil && m.reservation.IsAbandoned() }

// admitPage reserves in steps, so that most entries do not touch the budget.
func (m readMemory) admitPage(size int, isCold bool) bool {
	const stepSize = responsebudget.MaxSmallSize
	return size <= stepSize || m.reserveSize((size+stepSize-1)/stepSize*stepSize, isCold)
}
