package system

import (
	"slices"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestSharedObjectChangesStateTwice(t *testing.T) {
	var state State
	first, second := manifest.Table{Offset: 10}, manifest.Table{Offset: 20}
	state.changeBucketDamage(&ChangeBucketDamage{AddedTable: &first})
	earlier := state.BucketDamage
	for offset := range int64(1000) {
		state.changeBucketDamage(&ChangeBucketDamage{AddedTable: &manifest.Table{Offset: offset}})
	}
	if state.Version != 2 || !state.BucketDamage.IncludesTable(&second) || earlier.IncludesTable(&second) {
		t.Fatalf("the damage went from %+v to %+v at version %d, expected one table, then all, at version 2",
			earlier, state.BucketDamage, state.Version)
	}
	state.changeBucketDamage(&ChangeBucketDamage{RemovedObjects: earlier.Objects})
	if !state.HasDamagedObjects() {
		t.Fatal("the check of one table has removed the entry of several")
	}
	state.changeBucketDamage(&ChangeBucketDamage{RemovedObjects: slices.Clone(state.BucketDamage.Objects)})
	if state.HasDamagedObjects() {
		t.Errorf("the damage is %+v, expected none", state.BucketDamage)
	}
}

func TestDamagedObjectsAreBounded(t *testing.T) {
	var state State
	for epoch := range keyspace.GCEpoch(2 * MaxListedObjectCount) {
		state.changeBucketDamage(&ChangeBucketDamage{AddedTable: &manifest.Table{Object: manifest.ObjectID{GCEpoch: epoch}}})
	}
	if count := len(state.BucketDamage.Objects); count != MaxListedObjectCount {
		t.Errorf("the state lists %d objects, expected %d", count, MaxListedObjectCount)
	}
}
