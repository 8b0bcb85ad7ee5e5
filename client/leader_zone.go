package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/zoneplan"
)

const (
	zoneCallConcurrency = 128
	// zoneCallTimeout outlasts an election.
	zoneCallTimeout = 30 * time.Second
)

// ClearLeaderZones lets any zone lead the ranges that hold keys with prefix again. It needs the admin right on prefix.
func (c *Client) ClearLeaderZones(ctx context.Context, prefix []byte) error {
	span, err := router.NewScanSpan(prefix, nil, nil)
	if err != nil {
		return convertError(ctx, err)
	}
	ranges, err := c.describeZones(ctx, span)
	if err == nil {
		err = c.setLeaderZones(ctx, span, ranges, func(int) string { return "" })
	}
	return convertError(ctx, err)
}

func (c *Client) planZonePartitions(ctx context.Context, span keyspace.Span, partitionCount int, zones []string) (PartitionMap, error) {
	ranges, err := c.describeZones(ctx, span)
	if err != nil {
		return nil, convertError(ctx, err)
	}
	for _, zone := range zones {
		if zone == "" || !slices.ContainsFunc(ranges, func(r zoneplan.Range) bool { return r.FindVoter(zone) != 0 }) {
			return nil, newInvalidArgumentError(fmt.Errorf("no range of %s has a voter in a zone named %q", span, zone))
		}
	}
	partitionZones := make([]string, partitionCount)
	for partition := range partitionZones {
		partitionZones[partition] = zones[partition%len(zones)]
	}
	partitions := zoneplan.AssignPartitions(ranges, partitionZones)
	if err := c.setLeaderZones(ctx, span, ranges, func(index int) string { return partitionZones[partitions[index]] }); err != nil {
		return nil, convertError(ctx, err)
	}
	spans := make(PartitionMap, len(ranges))
	for index := range ranges {
		spans[index] = PartitionSpan{Start: []byte(ranges[index].Span.Start), Partition: partitions[index]}
	}
	return slices.CompactFunc(spans, func(a, b PartitionSpan) bool { return a.Partition == b.Partition }), nil
}

// describeZones returns the ranges that overlap span, in key order.
func (c *Client) describeZones(ctx context.Context, span keyspace.Span) ([]zoneplan.Range, error) {
	var ranges []zoneplan.Range
	options := rangewalk.Options{Span: span, Concurrency: zoneCallConcurrency, CallTimeout: zoneCallTimeout}
	options.Deadline, _ = ctx.Deadline()
	// The walk changes nothing, so it may outlast ctx.
	finished := make(chan error, 1)
	go func() {
		finished <- rangewalk.CallAll(c.router, zoneplan.DescribeMethod, zoneplan.Request{Span: span}, options, func(r zoneplan.Range) { ranges = append(ranges, r) })
	}()
	select {
	case <-ctx.Done():
		return nil, kv.NewError(kv.StatusRetry, "not all ranges of %s have answered", span)
	case err := <-finished:
		// A range that merged during the walk answers more than once.
		slices.SortFunc(ranges, func(a, b zoneplan.Range) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
		return slices.CompactFunc(ranges, func(a, b zoneplan.Range) bool { return a.Span.Start == b.Span.Start }), err
	}
}

func (c *Client) setLeaderZones(ctx context.Context, span keyspace.Span, ranges []zoneplan.Range, getZone func(index int) string) error {
	return sched.RunParallel(c.router.GetScheduler(), len(ranges), zoneCallConcurrency, func(index int) error {
		request := zoneplan.Request{Span: span, Zone: getZone(index), NextVersion: ranges[index].NextVersion}
		for rest := ranges[index].Span.Intersect(span); ; {
			response := c.executeRequest(ctx, kv.Request{
				Kind: kv.KindRangeMethod, Key: []byte(rest.Start), Method: zoneplan.SetMethod.Name, Value: codec.Marshal(request),
			})
			var changed zoneplan.Range
			if err := cmp.Or(response.GetError(), codec.Unmarshal(response.Value, &changed)); err != nil {
				return err
			}
			switch {
			case changed.LeaderZone != request.Zone:
				// Another call, or a merge, has come first.
				request.NextVersion = changed.NextVersion
			case changed.Span.ContainsSpan(rest):
				return nil
			case changed.Span.ContainsKey(rest.Start):
				rest.Start = changed.Span.End
			}
		}
	})
}
