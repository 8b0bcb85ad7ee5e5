package kv

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func newRouteList(count int) (routes RouteList) {
	getKey := func(index int) keyspace.Key { return keyspace.Key(fmt.Sprintf("m/%04d/%08d/", index/100, index)) }
	for index := range count {
		routes = append(routes, Route{Leader: 500, Term: 7, Descriptor: keyspace.Descriptor{
			ID: keyspace.RangeID(index + 2), Span: keyspace.Span{Start: getKey(index), End: getKey(index + 1)}, Epoch: 15, ConfigVersion: 16,
			Replicas: []keyspace.Replica{{ID: 10, NodeID: 499}, {ID: 11, NodeID: 500}, {ID: 12, NodeID: 501, Role: keyspace.RoleIncoming}}, NextReplicaID: 13, IsManualBoundary: true,
		}})
	}
	return routes
}

func TestRouteListRoundTrip(t *testing.T) {
	for _, count := range []int{0, 3} {
		var decoded GetRoutesResponse
		expected := GetRoutesResponse{Routes: newRouteList(count)}
		if err := codec.Unmarshal(codec.Marshal(expected), &decoded); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
	}
}

func FuzzRouteList(f *testing.F) {
	seed, _ := newRouteList(2).MarshalBinary()
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second RouteList
		if first.UnmarshalBinary(data) != nil {
			return
		}
		encoded, _ := first.MarshalBinary()
		if err := second.UnmarshalBinary(encoded); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v was decoded again as %+v with error %v", first, second, err)
		}
	})
}

// BenchmarkRouteTransfer encodes and decodes 12,000 routes.
func BenchmarkRouteTransfer(b *testing.B) {
	response := GetRoutesResponse{Routes: newRouteList(12_000)}
	for b.Loop() {
		encoded := codec.Marshal(response)
		if err := codec.Unmarshal(encoded, new(GetRoutesResponse)); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(encoded)), "encoded-bytes")
	}
}
