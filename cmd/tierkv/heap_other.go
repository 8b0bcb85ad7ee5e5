//go:build !linux

package main

type heapRegion struct{}

func requestHugePages(int64) heapRegion { return heapRegion{} }

func (heapRegion) adviseHugePages(bool) {}

func (heapRegion) populatePages(_, _ int64) {}
