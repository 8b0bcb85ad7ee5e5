package prefetch

import (
	"fmt"
	"unsafe"
)

// Interval is consecutive fields of a struct.
type Interval struct {
	first, last unsafe.Pointer
	lastSize    uintptr
}

// NewInterval returns the fields from *first up to and including *last.
func NewInterval[First, Last any](first *First, last *Last) Interval {
	return Interval{unsafe.Pointer(first), unsafe.Pointer(last), unsafe.Sizeof(*last)}
}

// LoadInterval loads the fields of interval.
func LoadInterval(interval Interval) {
	loadBytes(interval.first, uintptr(interval.last)+interval.lastSize-uintptr(interval.first))
}

// LineSet has a bit for each of the first 64 cache lines of a struct.
type LineSet uint64

// NewLineSet returns the lines of *pointer that hold the intervals. It is exact for all values with the alignment of that one.
func NewLineSet[T any](pointer *T, intervals []Interval) (lines LineSet) {
	base := uintptr(unsafe.Pointer(pointer)) / cacheLineSize
	for _, interval := range intervals {
		firstLine, lastLine := uintptr(interval.first)/cacheLineSize-base, (uintptr(interval.last)+interval.lastSize-1)/cacheLineSize-base
		if firstLine > lastLine || lastLine >= 64 {
			panic(fmt.Sprintf("lines %d to %d are not an interval below 64", firstLine, lastLine))
		}
		lines |= 2<<lastLine - 1<<firstLine
	}
	return lines
}

// LoadLines loads a nonempty set of the lines of *pointer.
func LoadLines[T any](pointer *T, lines LineSet) { loadLines(unsafe.Pointer(pointer), lines) }
