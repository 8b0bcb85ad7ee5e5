// Package version identifies a build, and numbers the formats that it reads and writes. docs/formats.md says when a number must change.
package version

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// Release is the number of this release.
const Release = "0.6"

// The cluster versions of releases 0.5 and 0.6. A gate names the version that introduced its format, and never
// Cluster, so that the next release's upgrade leaves it open.
const (
	Cluster5 = 5
	Cluster6 = 6
)

// The version of each format.
const (
	// Client covers client frames and the methods that they carry, between nodes too.
	Client = 1
	// Cluster covers log entries, replicated state and the rules that apply the one to the other.
	Cluster = Cluster6
	// PreviousCluster is that of the previous release, whose formats a cluster writes until its upgrade is finalized.
	PreviousCluster = 5
	// Peer covers peer frames with their Raft messages.
	Peer = 2
	// Witness covers the saved boot history and the witness objects.
	Witness = 1
	// DataDirectory covers the contents of checkpoint and WAL records. A directory is marked with a cluster version
	// before it holds any format of that version, so that an older release refuses it at start.
	DataDirectory = Cluster
	// Log covers the files of the WAL and of the checkpoint store.
	Log             = 1
	Checkpoint      = 1
	Deduplication   = 1
	Table           = 4
	Cache           = 1
	Backup          = Cluster
	Overflow        = 1
	Owner           = 1
	RecoveryPoint   = 2
	ObjectDirectory = 2
)

// Format is the version of one stored or wire format.
type Format struct {
	Name    string `cbor:"1,keyasint"`
	Version int    `cbor:"2,keyasint"`
}

// Build describes a binary.
type Build struct {
	// Release is a number such as 0.4. Earlier releases send their module version.
	Release string `cbor:"1,keyasint"`
	// Commit is empty unless the binary was built in a checkout.
	Commit    string   `cbor:"2,keyasint"`
	GoVersion string   `cbor:"3,keyasint"`
	Formats   []Format `cbor:"4,keyasint"`
}

// GetBuild describes the running binary.
func GetBuild() Build {
	build := Build{Release: Release, GoVersion: runtime.Version(), Formats: []Format{
		{"client", Client}, {"cluster", Cluster}, {"peer", Peer}, {"witness", Witness},
		{"data_directory", DataDirectory}, {"log", Log},
		{"checkpoint", Checkpoint}, {"deduplication", Deduplication}, {"table", Table}, {"cache", Cache}, {"backup", Backup}, {"overflow", Overflow},
		{"owner", Owner}, {"recovery_point", RecoveryPoint},
	}}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	return build
}

// UnsupportedError reports data that another release wrote. Unlike codec.ErrCorrupt, it is no reason to discard or replace the data.
type UnsupportedError struct {
	// Subject names the data, as in "the client frame".
	Subject          string
	Found, Supported int
}

func (e *UnsupportedError) Error() string {
	return fmt.Sprintf("%s has format version %d, and this release supports only version %d", e.Subject, e.Found, e.Supported)
}

// CheckFormat returns an *UnsupportedError unless found is supported.
func CheckFormat(subject string, found, supported int) error {
	if found != supported {
		return &UnsupportedError{Subject: subject, Found: found, Supported: supported}
	}
	return nil
}

// CheckCluster returns an *UnsupportedError unless found is PreviousCluster or Cluster. Zero stands for version 1, which sent no number.
func CheckCluster(owner string, found int) error {
	if found == PreviousCluster || found == Cluster {
		return nil
	}
	return CheckFormat("the cluster protocol of "+owner, max(found, 1), Cluster)
}
