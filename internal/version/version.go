// Package version identifies a build, and numbers the formats that it reads and writes. docs/formats.md says when a number must change.
package version

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// The version of each format.
const (
	// Client covers client frames and the methods that they carry, between nodes too.
	Client = 1
	// Cluster covers log entries, replicated state and the rules that apply the one to the other.
	// Nodes that differ in it exchange no Raft messages, since their replicas would diverge.
	Cluster = 3
	// Peer covers peer frames with their Raft messages.
	Peer = 2
	// Witness covers the saved boot history and the witness objects.
	Witness = 1
	// DataDirectory covers the contents of checkpoint and WAL records. It also changes with Cluster and with every
	// other format of a data directory except the cache, so that an older release refuses the directory at start.
	DataDirectory = 3
	// Log covers the files of the WAL and of the checkpoint store.
	Log           = 1
	Checkpoint    = 1
	Deduplication = 1
	Table         = 2
	Cache         = 1
	Backup        = 3
	Overflow      = 1
	Owner         = 1
	RecoveryPoint = 1
)

// Format is the version of one stored or wire format.
type Format struct {
	Name    string `cbor:"1,keyasint"`
	Version int    `cbor:"2,keyasint"`
}

// Build describes a binary.
type Build struct {
	// Release is the module version: a tag, a pseudo-version that ends in the commit, or "(devel)".
	Release string `cbor:"1,keyasint"`
	// Commit is empty unless the binary was built in a checkout.
	Commit    string   `cbor:"2,keyasint"`
	GoVersion string   `cbor:"3,keyasint"`
	Formats   []Format `cbor:"4,keyasint"`
}

// GetBuild describes the running binary.
func GetBuild() Build {
	build := Build{Release: "(devel)", GoVersion: runtime.Version(), Formats: []Format{
		{"client", Client}, {"cluster", Cluster}, {"peer", Peer}, {"witness", Witness},
		{"data_directory", DataDirectory}, {"log", Log},
		{"checkpoint", Checkpoint}, {"deduplication", Deduplication}, {"table", Table}, {"cache", Cache}, {"backup", Backup}, {"overflow", Overflow},
		{"owner", Owner}, {"recovery_point", RecoveryPoint},
	}}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		build.Release = cmp.Or(info.Main.Version, build.Release)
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

// CheckCluster returns an *UnsupportedError unless found is Cluster. Zero stands for version 1, which sent no number.
func CheckCluster(owner string, found int) error {
	if found == Cluster {
		return nil
	}
	return CheckFormat("the cluster protocol of "+owner, max(found, 1), Cluster)
}
