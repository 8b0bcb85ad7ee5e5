package table

// compareWindows sets bit i of its result if a[i] equals b[i].
//
//go:noescape
func compareWindows(a, b *[windowSize]byte) uint64
