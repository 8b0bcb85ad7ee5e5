package settings

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/version"
)

func TestDefaultsNeedNoFinalization(t *testing.T) {
	defaults := GetDefaults()
	err := errors.Join(
		version.CheckFields(defaults, version.PreviousCluster), CheckClusterVersion(defaults.ListAssignments(), version.PreviousCluster))
	if err != nil {
		t.Error(err)
	}
}

func TestNewSettingNeedsFinalization(t *testing.T) {
	assignments := []Assignment{{Name: "replicas"}, {Name: "new_setting"}}
	if err := CheckClusterVersion(assignments, version.PreviousCluster); !errors.Is(err, version.ErrNotFinalized) {
		t.Errorf("error = %v, expected ErrNotFinalized", err)
	}
	if err := CheckClusterVersion(assignments, version.Cluster); err != nil {
		t.Errorf("error = %v after finalization", err)
	}
}
