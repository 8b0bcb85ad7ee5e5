package devcluster

import (
	"errors"
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/settings"
)

// ErrInvalidOptions marks options that describe no usable cluster.
var ErrInvalidOptions = errors.New("invalid cluster options")

// Options configures a Cluster.
type Options struct {
	// Program is the path of the tierkv binary.
	Program string
	// ClusterVersion, unless zero, replaces version.Cluster as the active version of a new cluster.
	ClusterVersion int
	// DataDirectory holds one directory and one log for each process. An existing cluster in it is reopened.
	DataDirectory string
	// ObjectStoreDirectory, if set, holds the objects of s3sim instead of DataDirectory.
	ObjectStoreDirectory string
	// KeepsMachineRecords is for a DataDirectory that is not temporary. Without it, Close counts as a reboot of all machines.
	KeepsMachineRecords bool
	// NodeCount is the least number of nodes: a reopened cluster starts all that it has.
	NodeCount int
	// BasePort is the first of the cluster's 100 loopback ports. Zero picks a free block.
	BasePort int
	// Settings are applied on every start. A new cluster of fewer than three nodes defaults to one replica.
	Settings []settings.Assignment
	// NodeArguments are appended to each node's command.
	NodeArguments []string
	// HasTLS turns on TLS and authentication, with certificates in the data directory.
	HasTLS bool
	// NodeCPUs and ObjectStoreCPUs pin processes with taskset. NodeCPUs has one CPU list for each node, or none.
	NodeCPUs        []string
	ObjectStoreCPUs string
	// OnExit, if set, is told when a process ends other than through Stop or Kill, once Start has returned.
	OnExit func(error)
}

func (o *Options) validateRanges() error {
	if o.NodeCount < 1 || o.NodeCount > MaxNodeCount {
		return fmt.Errorf("%w: node count %d is not between 1 and %d", ErrInvalidOptions, o.NodeCount, MaxNodeCount)
	}
	if o.BasePort < 0 || o.BasePort > maxBasePort {
		return fmt.Errorf("%w: base port %d is not between 0 and %d", ErrInvalidOptions, o.BasePort, maxBasePort)
	}
	return nil
}

// getInitialSettings returns the settings with which a new cluster of NodeCount nodes starts.
func (o *Options) getInitialSettings() (settings.Settings, error) {
	values := settings.GetDefaults()
	if o.NodeCount < values.Replicas {
		values.Replicas = 1
	}
	values, err := values.ApplyAssignments(o.Settings)
	if err != nil {
		return values, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if values.Replicas > o.NodeCount {
		return values, fmt.Errorf("%w: replicas=%d needs more than %d nodes", ErrInvalidOptions, values.Replicas, o.NodeCount)
	}
	return values, nil
}
