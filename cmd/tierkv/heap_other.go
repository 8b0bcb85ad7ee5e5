//go:build !linux

package main

import "math"

type heapRegion struct{}

func requestHugePages(int64) heapRegion { return heapRegion{} }

func (heapRegion) adviseHugePages(bool) {}

func (heapRegion) populatePages(_, _ int64) {}

func (heapRegion) getOffset([]byte) int64 { return math.MaxInt64 }

func discardPages([]byte) {}

func measureResidentSize() int64 { return 0 }
