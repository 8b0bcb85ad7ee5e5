// Package upgrade finalizes a rolling upgrade. Every member first marks its data directory, which ends the return to
// the previous release, and the system range then raises the active cluster version. Both steps are idempotent.
package upgrade

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

var (
	getVersions = kv.NewQuery[kv.Empty, storedVersions](
		"upgrade.get_versions", kv.ForClusterAdmin, kv.MetadataMemory)
	markDirectory = kv.NewCommand[int, kv.Empty](
		"upgrade.mark_directory", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("the mark only rises"),
		kv.MetadataMemory)
	commitVersion = kv.NewCommand[system.FinalizeVersion, *system.State](
		"upgrade.commit_version", kv.ForClusterAdmin, kv.AuditName, kv.NoFence("the cluster version only rises"),
		kv.MetadataMemory)
)

// storedVersions are the cluster versions in one node's data directory.
type storedVersions struct {
	Directory int `cbor:"1,keyasint"`
	Active    int `cbor:"2,keyasint"`
}

// DataDirectory is the version mark of a node's data directory. A release that lacks that version refuses to start on it.
type DataDirectory interface {
	GetDirectoryVersion() int
	// MarkDirectory returns once the mark is durable. It never lowers it.
	MarkDirectory(clusterVersion int) error
}

type service struct {
	*nodeapi.Services
	dataDirectory DataDirectory
}

// Start registers the package's methods and its metric.
func Start(services *nodeapi.Services, dataDirectory DataDirectory) {
	s := service{services, dataDirectory}
	nodeapi.RegisterNodeMethod(s.Methods, getVersions, func(kv.Empty) (storedVersions, error) {
		return storedVersions{Directory: dataDirectory.GetDirectoryVersion(), Active: s.ActiveVersion.GetVersion()}, nil
	})
	nodeapi.RegisterNodeMethod(s.Methods, markDirectory, s.serveMarkDirectory)
	nodeapi.RegisterRangeMethod(s.Methods, commitVersion, s.serveCommitVersion)
	promauto.With(s.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tierkv_cluster_version", Help: "Cluster version whose formats this node writes.",
	}, func() float64 { return float64(s.ActiveVersion.GetVersion()) })
	if s.needsMigration() {
		s.Scheduler.Go(s.migrateOldCluster)
	}
}

func checkRequestedVersion(clusterVersion int) error {
	if clusterVersion != version.Cluster {
		return kv.NewError(kv.StatusInvalid, "this node can finalize only cluster version %d, not %d", version.Cluster, clusterVersion)
	}
	return nil
}

func (s service) serveMarkDirectory(clusterVersion int) (kv.Empty, error) {
	if err := checkRequestedVersion(clusterVersion); err != nil {
		return kv.Empty{}, err
	}
	return kv.Empty{}, s.dataDirectory.MarkDirectory(clusterVersion)
}

func (s service) serveCommitVersion(target nodeapi.RangeTarget, request system.FinalizeVersion) (*system.State, error) {
	if err := checkRequestedVersion(request.ClusterVersion); err != nil {
		return nil, err
	}
	if target.State.System == nil {
		return nil, kv.NewError(kv.StatusInvalid, "key %q is not in the system range", target.Key)
	}
	return s.commitClusterVersion(target.State.System, request)
}

func (s service) commitClusterVersion(state *system.State, request system.FinalizeVersion) (*system.State, error) {
	command := &system.Command{FinalizeVersion: &request}
	// Even an entry that is refused at apply would stop a replica of the previous release that has just joined.
	if _, _, err := system.Apply(state, command); err != nil || state.GetClusterVersion() >= request.ClusterVersion {
		return state, err
	}
	result, err := s.CommitCommand(keyspace.SystemRangeID, &rangestate.Command{System: command})
	if err != nil {
		return nil, err
	}
	s.Logger.Info("upgrade finalized", "cluster_version", request.ClusterVersion)
	s.Host.SetSystemState(result.State.System)
	return result.State.System, nil
}
