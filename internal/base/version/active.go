package version

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// ErrNotFinalized marks the refusal of something that the previous release could not read.
var ErrNotFinalized = errors.New("the upgrade is not finalized")

// CheckFinalized returns an error that wraps ErrNotFinalized unless activeVersion is Cluster. feature names what needs it.
func CheckFinalized(feature string, activeVersion int) error {
	if activeVersion >= Cluster {
		return nil
	}
	return fmt.Errorf("%w: %s needs cluster version %d, and version %d is active; run `tierkv upgrade finalize`",
		ErrNotFinalized, feature, Cluster, activeVersion)
}

// Active is the cluster version whose formats one node writes. It starts at PreviousCluster and only rises. Nodes
// raise it at different times, so readers accept the formats of both versions, and apply never consults it (I18).
// It is thread-safe. A nil *Active is at Cluster.
type Active struct{ isFinalized atomic.Bool }

// NewActive returns an Active at clusterVersion.
func NewActive(clusterVersion int) *Active {
	active := new(Active)
	active.RaiseVersion(clusterVersion)
	return active
}

// IsFinalized reports whether the formats of Cluster may be written. It costs one atomic load.
func (a *Active) IsFinalized() bool { return a == nil || a.isFinalized.Load() }

// GetVersion returns PreviousCluster or Cluster.
func (a *Active) GetVersion() int {
	if a.IsFinalized() {
		return Cluster
	}
	return PreviousCluster
}

// RaiseVersion ignores a clusterVersion below the current one.
func (a *Active) RaiseVersion(clusterVersion int) {
	if clusterVersion >= Cluster {
		a.isFinalized.Store(true)
	}
}

// CheckFinalized is the function CheckFinalized at the active version.
func (a *Active) CheckFinalized(feature string) error { return CheckFinalized(feature, a.GetVersion()) }

// CheckSender fails unless this binary supports sentVersion, and the sender's supports the active version.
// newestVersion is the sender's Cluster, or zero for release 0.3, which supports only sentVersion.
func (a *Active) CheckSender(sender string, sentVersion, newestVersion int) error {
	if err := CheckCluster(sender, sentVersion); err != nil {
		return err
	}
	if supported, active := max(sentVersion, newestVersion), a.GetVersion(); supported < active {
		return fmt.Errorf("%s supports only cluster version %d, and the cluster is finalized at version %d; use release %s",
			sender, supported, active, Release)
	}
	return nil
}
