// Package zoneplan gives each range a leader zone, so that the processes that write it need no link between zones.
// The zone is part of the range's replicated state. Splits pass it on, and placement returns the leadership to it.
package zoneplan

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Range methods. Both return the range of the routing key.
var (
	DescribeMethod = kv.NewQuery[Request, Range]("zone.describe_range", kv.ForSpanAdmin, kv.MetadataMemory)
	SetMethod      = kv.NewCommand[Request, Range](
		"zone.set_leader_zone", kv.ForSpanAdmin, kv.AuditName, kv.FenceByField("NextVersion"), kv.MetadataMemory)
)

// Request names the keys for which the caller needs the admin right. They must include the routing key.
type Request struct {
	Span keyspace.Span `cbor:"1,keyasint"`
	// Zone is the argument of SetMethod. An empty one removes the leader zone.
	Zone string `cbor:"2,keyasint,omitempty"`
	// NextVersion is that of the Range that the caller has read. Unless it is zero or current, SetMethod changes nothing.
	NextVersion uint64 `cbor:"3,keyasint,omitempty"`
}

// Range is what a plan needs to know of a range.
type Range struct {
	Span       keyspace.Span   `cbor:"1,keyasint"`
	LeaderZone string          `cbor:"2,keyasint,omitempty"`
	Leader     keyspace.NodeID `cbor:"3,keyasint"`
	Voters     []Voter         `cbor:"4,keyasint"`
	// NextVersion rises with each SetMethod.
	NextVersion uint64 `cbor:"5,keyasint,omitempty"`
}

// Voter is a member that may lead.
type Voter struct {
	NodeID keyspace.NodeID `cbor:"1,keyasint"`
	Zone   string          `cbor:"2,keyasint,omitempty"`
}

// GetSpan implements rangewalk.Response.
func (r Range) GetSpan() keyspace.Span { return r.Span }

// FindVoter returns the node that would lead the range in zone, or zero if it has no voter there.
func (r *Range) FindVoter(zone string) (nodeID keyspace.NodeID) {
	for _, voter := range r.Voters {
		if voter.Zone == zone && (nodeID == 0 || voter.NodeID == r.Leader) {
			nodeID = voter.NodeID
		}
	}
	return nodeID
}

// AssignPartitions returns the partition of each range, in equal numbers. Partition i runs in partitionZones[i].
// A range stays in its leader zone or else in that of its leader, as far as the numbers allow. Within a zone, the
// ranges of one node stay together.
func AssignPartitions(ranges []Range, partitionZones []string) (partitions []int) {
	type zone struct {
		name                     string
		partitions, rangeIndexes []int
		quota                    int
	}
	var zones []*zone
	for partition, name := range partitionZones {
		index := slices.IndexFunc(zones, func(z *zone) bool { return z.name == name })
		if index < 0 {
			index, zones = len(zones), append(zones, &zone{name: name})
		}
		zones[index].partitions = append(zones[index].partitions, partition)
		zones[index].quota += len(ranges)*(partition+1)/len(partitionZones) - len(ranges)*partition/len(partitionZones)
	}
	isAssigned := make([]bool, len(ranges))
	for _, isSuitable := range []func(r *Range, name string) bool{
		func(r *Range, name string) bool { return r.LeaderZone == name && r.FindVoter(name) != 0 },
		func(r *Range, name string) bool { return r.FindVoter(name) == r.Leader },
		func(r *Range, name string) bool { return r.FindVoter(name) != 0 },
		func(*Range, string) bool { return true },
	} {
		for index := range ranges {
			var best *zone
			for _, z := range zones {
				// The zone with the most room comes first, so that no zone gets all the first keys.
				room := z.quota - len(z.rangeIndexes)
				if !isAssigned[index] && room > 0 && isSuitable(&ranges[index], z.name) && (best == nil || room > best.quota-len(best.rangeIndexes)) {
					best = z
				}
			}
			if best != nil {
				isAssigned[index], best.rangeIndexes = true, append(best.rangeIndexes, index)
			}
		}
	}
	partitions = make([]int, len(ranges))
	for _, z := range zones {
		slices.SortFunc(z.rangeIndexes, func(a, b int) int {
			return cmp.Or(cmp.Compare(ranges[a].FindVoter(z.name), ranges[b].FindVoter(z.name)), cmp.Compare(a, b))
		})
		for rank, index := range z.rangeIndexes {
			partitions[index] = z.partitions[rank*len(z.partitions)/len(z.rangeIndexes)]
		}
	}
	return partitions
}
