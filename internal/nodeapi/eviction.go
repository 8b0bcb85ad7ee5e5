package nodeapi

import (
	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/rangestate"
)

// Eviction is a replica's plan to drop hot tables. Afterwards it cannot rebuild the cold tables whose OldestGeneration
// is above PreviousGeneration and at most Generation.
type Eviction struct {
	State                          *rangestate.State
	PreviousGeneration, Generation keyspace.Generation
}

// EvictionGuard reports, for each eviction, whether it must wait. It may block for about a second.
type EvictionGuard func(evictions []Eviction) (isHeld []bool)
