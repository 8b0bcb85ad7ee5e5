//go:build mount

package wal

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// The volume is a sparse file on a tmpfs whose size can be lowered. The scripts provision the file system's journal,
// since its failure would end the mount, and with it the page cache.
var formatScripts = map[string]string{
	"ext4": `mkfs.ext4 -q pool/image
		debugfs -R 'stat <8>' pool/image | grep -oE ':[0-9]+-[0-9]+' | tr :- '  ' | while read first last; do
			fallocate -o $((first * 4096)) -l $(((last - first + 1) * 4096)) pool/image
		done`,
	"xfs": "mkfs.xfs -q pool/image; fallocate -o 2g -l 80m pool/image",
}

func TestSyncedRecordsSurviveFullThinVolume(t *testing.T) {
	for fileSystem, formatScript := range formatScripts {
		t.Run(fileSystem, func(t *testing.T) {
			directory := t.TempDir()
			runScript := func(script string) {
				command := exec.Command("sh", "-ec", script)
				command.Dir = directory
				if output, err := command.CombinedOutput(); err != nil {
					t.Fatalf("%s: %v: %s", script, err, output)
				}
			}
			runScript("mkdir pool volume; mount -t tmpfs -o size=1g tmpfs pool")
			defer runScript("umount -l pool")
			runScript("truncate -s 4g pool/image; " + formatScript + "; mount -o loop pool/image volume")
			defer runScript("umount -l volume")
			volume := filepath.Join(directory, "volume")

			log, scheduler, closeLog := openOnRealDisk(t, volume, defaultSegmentSize, ignoreRecord)
			requireNoError(t, log.WaitSynced(log.Append([]byte("before"))))
			runScript("mount -o remount,size=$(($(df -k --output=used pool | tail -1)))k pool")
			var record []byte
			for len(record) < 20*vfs.BlockSize {
				record = append(record, newRecord(scheduler.Random())...)
			}
			err := log.WaitSynced(log.Append(record))
			if closeLog(); err == nil {
				t.Fatal("the sync succeeded on a full volume")
			}

			runScript("mount -o remount,size=1g pool")
			log, _, closeLog = openOnRealDisk(t, volume, defaultSegmentSize, ignoreRecord)
			expected := log.Append([]byte("after"))
			requireNoError(t, log.WaitSynced(expected))
			closeLog()

			runScript("umount volume; mount -o loop pool/image volume")
			log, _, closeLog = openOnRealDisk(t, volume, defaultSegmentSize, ignoreRecord)
			defer closeLog()
			if actual := log.GetLastSequence(); actual != expected {
				t.Errorf("recovered %d records, expected %d", actual, expected)
			}
		})
	}
}
