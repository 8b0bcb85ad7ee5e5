package nodetest

import (
	"maps"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

const (
	writeConcurrency = 256
	// maxPointReadCount bounds the gets with which RequireContents adds to its scan.
	maxPointReadCount = 200
)

// PutKeys writes distinct keys in parallel, each with the value that getValue returns.
func (c *Cluster) PutKeys(keys []string, getValue func(key string) string) {
	c.t.Helper()
	c.RequireNoError(sched.RunParallel(c, len(keys), writeConcurrency, func(index int) error {
		key, value := keys[index], getValue(keys[index])
		c.expected[key] = value
		response := c.Router.Execute(kv.Request{Kind: kv.KindPut, Key: []byte(key), Value: []byte(value)}, c.GetDeadline())
		return response.GetError()
	}))
}

// PutValue writes one value under each of the keys.
func (c *Cluster) PutValue(value string, keys ...string) {
	c.t.Helper()
	c.PutKeys(keys, func(string) string { return value })
}

// DeleteKeys deletes keys in parallel.
func (c *Cluster) DeleteKeys(keys ...string) {
	c.t.Helper()
	c.deletedKeys = append(c.deletedKeys, keys...)
	c.RequireNoError(sched.RunParallel(c, len(keys), writeConcurrency, func(index int) error {
		delete(c.expected, keys[index])
		response := c.Router.Execute(kv.Request{Kind: kv.KindDelete, Key: []byte(keys[index])}, c.GetDeadline())
		return response.GetError()
	}))
}

// GetKey returns the response to a get.
func (c *Cluster) GetKey(key string) kv.Response {
	return c.Router.Execute(kv.Request{Kind: kv.KindGet, Key: []byte(key)}, c.GetDeadline())
}

// RequireContents checks, with a full scan and some gets, that the cluster holds exactly what was written.
func (c *Cluster) RequireContents() {
	c.t.Helper()
	keys, index := slices.Sorted(maps.Keys(c.expected)), 0
	execute := func(request kv.Request) kv.Response { return c.Router.Execute(request, c.GetDeadline()) }
	for entry, err := range router.Scan(router.ScanOptions{Span: keyspace.UserSpan}, execute) {
		c.RequireNoError(err)
		if index == len(keys) || string(entry.Key) != keys[index] || string(entry.Value) != c.expected[keys[index]] {
			c.t.Fatalf("scan entry %d is %q=%q; the next expected keys are %q", index, entry.Key, entry.Value, keys[index:min(index+3, len(keys))])
		}
		index++
	}
	if index != len(keys) {
		c.t.Fatalf("the scan ended before key %q", keys[index])
	}
	keys = append(keys, c.deletedKeys...)
	for i := 0; i < len(keys); i += 1 + len(keys)/maxPointReadCount {
		value, isPresent := c.expected[keys[i]]
		if response := c.GetKey(keys[i]); isPresent && response.Status != kv.StatusOK || !isPresent && response.Status != kv.StatusNotFound || string(response.Value) != value {
			c.t.Fatalf("get %q gave status %q and value %q, expected value %q (present: %t)", keys[i], response.Status, response.Value, value, isPresent)
		}
	}
}

// SplitAt adds boundaries.
func (c *Cluster) SplitAt(keys ...keyspace.Key) {
	c.t.Helper()
	c.RequireNoError(admin.SplitKeys(c.Router, keys, c.GetDeadline()))
}

// MergeAt removes boundaries, in order.
func (c *Cluster) MergeAt(keys ...keyspace.Key) {
	c.t.Helper()
	for _, key := range keys {
		c.RequireNoError(admin.MergeAt(c.Router, key, c.GetDeadline()))
	}
}

// SetSetting changes a cluster setting.
func (c *Cluster) SetSetting(name, value string) {
	c.t.Helper()
	c.RequireNoError(admin.SetSetting(c.Router, name, value, c.GetDeadline()))
}

// TierAll uploads all data and keeps the hot copies.
func (c *Cluster) TierAll() {
	c.t.Helper()
	_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, false, c.GetDeadline())
	c.RequireNoError(err)
}

// EvictAll uploads all data and drops the hot copies.
func (c *Cluster) EvictAll() {
	c.t.Helper()
	_, err := tiering.TierSpan(c.Router, keyspace.UserSpan, true, c.GetDeadline())
	c.RequireNoError(err)
}

// CompactSpan rewrites the cold data of the ranges that overlap span.
func (c *Cluster) CompactSpan(span keyspace.Span) {
	c.t.Helper()
	_, err := tiering.CompactSpan(c.Router, span, c.GetDeadline())
	c.RequireNoError(err)
}

// CollectGarbage runs a collection without a grace period.
func (c *Cluster) CollectGarbage() gc.Report {
	c.t.Helper()
	report, err := gc.RunCollection(c.Router, 0, c.GetDeadline())
	c.RequireNoError(err)
	return report
}

// ListRanges returns the user ranges in key order.
func (c *Cluster) ListRanges() []admin.RangeInfo {
	c.t.Helper()
	ranges, err := admin.ListRanges(c.Router, c.GetDeadline())
	c.RequireNoError(err)
	return ranges
}

// GetStatus surveys the nodes.
func (c *Cluster) GetStatus() *admin.Status {
	c.t.Helper()
	status, err := admin.GetStatus(c.Router, c.GetDeadline())
	c.RequireNoError(err)
	return status
}

// GetManifest returns the manifests of all user ranges, merged into one.
func (c *Cluster) GetManifest() (merged manifest.Manifest) {
	c.t.Helper()
	byStart := map[keyspace.Key]manifest.Manifest{}
	c.RequireNoError(gc.VisitManifests(c.Router, c.GetDeadline(), func(m gc.RangeManifest) { byStart[m.Span.Start] = m.Manifest }))
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		merged = manifest.Merge(merged, byStart[start])
	}
	return merged
}

// FindProblems runs verify.
func (c *Cluster) FindProblems() []verify.Problem {
	c.t.Helper()
	report, err := verify.CheckSpan(c.Router, keyspace.UserSpan, c.GetDeadline())
	c.RequireNoError(err)
	return report.Problems
}

// RequireIntact checks that verify passes and that the contents are right.
func (c *Cluster) RequireIntact() {
	c.t.Helper()
	if problems := c.FindProblems(); len(problems) > 0 {
		c.t.Fatalf("verify found %v", problems)
	}
	c.RequireContents()
}

// DeleteRange erases a span.
func (c *Cluster) DeleteRange(span keyspace.Span) {
	c.t.Helper()
	for _, key := range slices.Sorted(maps.Keys(c.expected)) {
		if span.ContainsKey(keyspace.Key(key)) {
			delete(c.expected, key)
			c.deletedKeys = append(c.deletedKeys, key)
		}
	}
	c.RequireNoError(c.Router.DeleteRange(span, func(request kv.Request) kv.Response { return c.Router.Execute(request, c.GetDeadline()) }))
}
