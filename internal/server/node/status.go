package node

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// registerMethods adds the methods that a node serves with or without an identity.
func (n *Node) registerMethods(methods *nodeapi.Registry) {
	nodeapi.RegisterNodeMethod(methods, nodeapi.Initialize, n.initializeCluster)
	nodeapi.RegisterNodeMethod(methods, nodeapi.IdentifyProcess, n.bootstrap.IdentifyProcess)
	nodeapi.RegisterNodeMethod(methods, nodeapi.GetNodeStatus, n.getStatus)
}

func (m *member) getRoutes(request kv.GetRoutesRequest) (kv.GetRoutesResponse, error) {
	addresses := m.GetSystemState().GetAddresses()
	// A replaced node that has returned is in no list, and a recovery must reach it.
	addresses[m.identity.NodeID] = ""
	var digest uint64
	for nodeID := range addresses {
		// A node's heartbeats give its new address before the system range records it. A former address is empty.
		addresses[nodeID] = m.GetPeers().GetAddress(nodeID)
		digest += xxh3.HashStringSeed(addresses[nodeID], uint64(nodeID))
	}
	state, recoveries := m.GetSystemState(), m.getRecoveries()
	digest += uint64(len(state.Recovery.LostNodes)) + uint64(state.CountRebuilds())
	if digest == request.KnownAddresses {
		addresses, recoveries = nil, nil
	}
	routes, nextKey := m.Directory.SelectRoutes(request)
	return kv.GetRoutesResponse{
		ClusterID: m.identity.ClusterID, Routes: routes, NextKey: nextKey, Recoveries: recoveries, RebuildCount: state.CountRebuilds(),
		Addresses: addresses, AddressDigest: digest, Capabilities: kv.AllCapabilities, NodeID: m.identity.NodeID,
	}, nil
}

func (n *Node) getProcessID() uint64 { return binary.LittleEndian.Uint64(n.token[:]) }

func (n *Node) getStatus(kv.Empty) (nodeapi.NodeStatus, error) {
	status := nodeapi.NodeStatus{Address: n.config.Address, Zone: n.config.Zone, Build: version.GetBuild(), Metrics: map[string]float64{}}
	status.ProcessID = n.getProcessID()
	if m := n.member.Load(); m != nil {
		status.ClusterID, status.NodeID, status.Load = m.identity.ClusterID, m.identity.NodeID, m.GetNodeLoad()
	}
	families, err := n.metrics.Gather()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			name := family.GetName()
			var labels []string
			for _, label := range metric.GetLabel() {
				labels = append(labels, fmt.Sprintf("%s=%q", label.GetName(), label.GetValue()))
			}
			if labels != nil {
				name += "{" + strings.Join(labels, ",") + "}"
			}
			if metric.GetCounter() != nil || metric.GetGauge() != nil {
				status.Metrics[name] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return status, err
}
