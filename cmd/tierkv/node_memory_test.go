package main

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestMemoryLimitFollowsCgroup(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		sizes, limits := []int64{8e9, 2e9, 2e9, 1, 9e9}, []int64(nil)
		getMemorySize := func() int64 {
			size := sizes[0]
			if sizes = sizes[1:]; len(sizes) == 0 {
				cancel()
			}
			return size
		}
		watchMemorySize(ctx, 4e9, getMemorySize, func(limit int64) { limits = append(limits, limit) }, slog.New(slog.DiscardHandler))
		if expected := []int64{18e8, minMemoryLimit, 4e9}; !slices.Equal(limits, expected) {
			t.Errorf("the limits are %v, expected %v", limits, expected)
		}
	})
}
