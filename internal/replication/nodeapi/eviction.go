package nodeapi

import (
	"errors"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/deletion"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// EvictionCause says why tables are evicted.
type EvictionCause uint8

// The values of EvictionCause.
const (
	EvictionByAge EvictionCause = iota
	// EvictionByRequest also covers corrupt tables.
	EvictionByRequest
	EvictionByDiskPressure
	// EvictionUrgent is disk pressure that would delay other work if it lasted.
	EvictionUrgent
)

// Eviction is a replica's plan to drop hot tables.
type Eviction struct {
	State *rangestate.State
	// Leader is zero if the replica knows none.
	Leader keyspace.NodeID
	// Before and After are the replica's evicted generations.
	Before, After deletion.Map
	// References are the hot tables to drop.
	References []engine.Reference
	// AwaitsComparison is set if the tables are from release 0.4, so that only an operator can have an object rebuilt from them.
	AwaitsComparison bool
	// OnDamage, if set, receives each reference that the guard finds missing or corrupt, before the guard returns.
	OnDamage func(*manifest.Reference)
}

// DropsCopies reports whether the hot tables may hold some writes of a cold reference.
func (e *Eviction) DropsCopies(cold *manifest.Reference) bool {
	return e.PreventsRebuild(cold) || slices.ContainsFunc(e.References, func(hot engine.Reference) bool {
		return cold.Table.OldestGeneration <= hot.Generation && hot.Generation <= cold.NewestGeneration && hot.Span.Overlaps(cold.Span)
	})
}

// PreventsRebuild reports whether the replica has the hot copies of a cold reference before the eviction, but not after it.
func (e *Eviction) PreventsRebuild(reference *manifest.Reference) bool {
	return reference.HasHotCopies(e.Before, deletion.Map{}) && !reference.HasHotCopies(e.After, deletion.Map{})
}

// EvictionVerdict says whether an eviction must wait.
type EvictionVerdict uint8

// The values of EvictionVerdict, in order of severity.
const (
	EvictionAllowed EvictionVerdict = iota
	// EvictionDelayed waits for a check or a repair.
	EvictionDelayed
	// EvictionBlocked waits for the end of an outage, or for an operator.
	EvictionBlocked
)

// EvictionGuard returns the verdict on each eviction.
// It is thread-safe. It awaits the bucket for EvictionByAge, and otherwise for a second or two unless the bucket is failing.
type EvictionGuard func(cause EvictionCause, evictions []Eviction) []EvictionVerdict

// ErrHotCopiesDiffer is wrapped by the result of a comparison of a replica's uploaded hot tables with the bucket.
var ErrHotCopiesDiffer = errors.New("the hot copies differ from the bucket")

// ErrCannotCompare is wrapped by that result if it needs a damaged table that the replica's copies cannot rebuild.
var ErrCannotCompare = errors.New("the comparison needs a table that cannot be rebuilt")
