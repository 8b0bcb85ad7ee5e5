package sim

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/verify"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

// loseObject deletes or corrupts a referenced object, and starts a command that rebuilds it. Other faults may take its
// hot copies, so an operator then restores it. The check of hot lists shows whether a replacement has changed any key.
func (c *cluster) loseObject() {
	var references []*manifest.Reference
	for _, status := range c.drawMachine().listReplicas() {
		references = slices.AppendSeq(references, status.State.Manifest.ListReferences())
	}
	if len(references) == 0 {
		return
	}
	stored := drawItem(c.random, references...).Table
	name, store := stored.Object.GetName(c.clusterID), c.bucket.Memory
	data := c.bucket.dataObjects[path.Base(name)]
	if c.damagedObjects[name] || len(store.ListObjects(name)) == 0 {
		return
	}
	var damaged []byte
	if drawBool(c.random) {
		damaged = bytes.Clone(data)
		damaged[stored.Offset+c.random.Int64N(stored.Info.Size)] ^= 1
	}
	c.damagedObjects[name] = true
	store.SetObject(name, damaged)
	c.logger.Info("fault: lost object", "name", name, "is_corrupt", damaged != nil)
	call := c.newAdminCall()
	drawItem(c.random,
		func() { _, _ = gc.RunCollection(call.router, 0, call.deadline) },
		func() { _, _ = verify.CheckSpan(call.router, keyspace.UserSpan, call.deadline) },
		func() { _, _ = tiering.TierSpan(call.router, keyspace.UserSpan, true, call.deadline) },
		func() { _, _ = tiering.CompactSpan(call.router, keyspace.UserSpan, call.deadline) },
	)()
	c.process.Sleep(drawDuration(c.random, 100*time.Millisecond, 5*time.Second))
	if c.bucket.deletionNumbers[name] == 0 {
		store.SetObject(name, data)
	}
}

// namesDamagedObject reports whether loseObject explains an error.
func (c *cluster) namesDamagedObject(message string) bool {
	for name := range c.damagedObjects {
		if strings.Contains(message, name) {
			return true
		}
	}
	return false
}
