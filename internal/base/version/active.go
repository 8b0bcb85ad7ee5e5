package version

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// ErrNotFinalized marks the refusal of something that the previous release could not read.
var ErrNotFinalized = errors.New("the upgrade is not finalized")

// RequireVersion returns an error that wraps ErrNotFinalized if activeVersion is below the requiredVersion of feature.
func RequireVersion(feature string, requiredVersion, activeVersion int) error {
	if activeVersion >= requiredVersion {
		return nil
	}
	return fmt.Errorf("%w: %s needs cluster version %d, and version %d is active; run `tierkv upgrade finalize`",
		ErrNotFinalized, feature, requiredVersion, activeVersion)
}

// Active is the cluster version whose formats one node writes. It starts at PreviousCluster and only rises. Nodes
// raise it at different times, so readers accept the formats of both versions, and apply never consults it (I18).
// It is thread-safe. A nil *Active is at Cluster.
type Active struct{ isRaised atomic.Bool }

// NewActive returns an Active at clusterVersion, or at PreviousCluster if that is higher.
func NewActive(clusterVersion int) *Active {
	active := new(Active)
	active.RaiseVersion(clusterVersion)
	return active
}

// GetVersion returns PreviousCluster or Cluster. It costs one atomic load.
func (a *Active) GetVersion() int {
	if a == nil || a.isRaised.Load() {
		return Cluster
	}
	return PreviousCluster
}

// RaiseVersion ignores a clusterVersion below the current one.
func (a *Active) RaiseVersion(clusterVersion int) {
	if clusterVersion >= Cluster {
		a.isRaised.Store(true)
	}
}

// Supports reports whether the formats that clusterVersion introduced may be written.
func (a *Active) Supports(clusterVersion int) bool { return a.GetVersion() >= clusterVersion }

// Require is RequireVersion at the active version.
func (a *Active) Require(feature string, clusterVersion int) error {
	return RequireVersion(feature, clusterVersion, a.GetVersion())
}

// CheckSender fails unless the sender, which supports the versions from sentVersion to newestVersion, supports the
// active version and one of this binary. newestVersion is zero from a release that supports only sentVersion.
func (a *Active) CheckSender(sender string, sentVersion, newestVersion int) error {
	supported := max(sentVersion, newestVersion)
	if err := CheckCluster(sender, max(sentVersion, min(supported, Cluster))); err != nil {
		return err
	}
	if active := a.GetVersion(); supported < active {
		return fmt.Errorf("%s supports only cluster version %d, and the cluster is finalized at version %d; use release %s",
			sender, supported, active, Release)
	}
	return nil
}
