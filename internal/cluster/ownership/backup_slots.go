package ownership

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// Each stored record is repeated in one of two slots. No put replaces the newest intact one, so no number of truncated
// puts erases the evidence against old copies of all disks (I13).
var backupSuffixes = [...]string{"-backup", "-backup-2"}

func getBackupName(clusterID keyspace.ClusterID, slotIndex int) string {
	return GetObjectName(clusterID) + backupSuffixes[slotIndex]
}

// readBackups returns the zero record for a slot that is absent, damaged or unread.
func readBackups(source recordSource, clusterID keyspace.ClusterID) (backups [len(backupSuffixes)]ownerRecord, _ error) {
	for index := range backups {
		if backup, err := source.readObject(getBackupName(clusterID, index)); err == nil {
			backups[index] = backup
		} else if !objstore.IsDamage(err) {
			return backups, err
		}
	}
	return backups, nil
}

// runBackups has its own task, so that a slow bucket does not prolong a renewal. The next renewal repeats a failed step.
func (r *renewer) runBackups() {
	var slotIndex int
	// nextSequence is that of the record for which slotIndex holds. After a gap, another leader may have used the slots.
	var nextSequence system.OwnerSequence
	for {
		r.backupSignal.Wait(time.Time{})
		record := r.lastStored.Load()
		if record == nil {
			continue
		}
		if record.Token.Sequence != nextSequence {
			index, err := r.selectBackupSlot(record)
			if err != nil {
				continue
			}
			slotIndex = index
		}
		nextSequence = record.Token.Sequence + 1
		if r.storeBackup(record, slotIndex) {
			slotIndex = 1 - slotIndex
		}
	}
}

// selectBackupSlot returns the slot that does not hold the newest predecessor of record.
func (r *renewer) selectBackupSlot(record *ownerRecord) (slotIndex int, _ error) {
	backups, err := readBackups(directSource{&r.guard.options, recordTimeout, retryTimeout}, r.ClusterID)
	first, second := backups[0].Token.Sequence, backups[1].Token.Sequence
	// A later token than that of record belongs to an abandoned history.
	if first < record.Token.Sequence && (second < first || second >= record.Token.Sequence) {
		slotIndex = 1
	}
	return slotIndex, err
}

// storeBackup reports whether the slot is known to hold record.
func (r *renewer) storeBackup(record *ownerRecord, slotIndex int) bool {
	store, name, data := r.guard.options.ObjectStore, getBackupName(r.ClusterID, slotIndex), encodeRecord(*record)
	if store.Put(name, data, r.Scheduler.Now().Add(retryTimeout)) != nil {
		return false
	}
	attributes, err := store.GetAttributes(name, r.Scheduler.Now().Add(retryTimeout))
	return err == nil && !attributes.ContradictsBody(data)
}
