package checkpoint

import (
	"reflect"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestErasedSegmentIsDroppedOnlyAfterAllValuesAreStoredAgain(t *testing.T) {
	requireNoError(t, sched.NewSimulation(1).Run(func(p *sched.Process) {
		disk, process := vfs.NewMemory(p), p.GetSimulation().NewProcess("store")
		store, _, err := Open(Options{
			FS: disk, Directory: "checkpoint", Scheduler: process, SegmentSize: testSegmentSize,
			ShouldRetain: func(key string) bool { return key != "other" },
		})
		requireNoError(t, err)
		other, buffer := Change{Key: "other", Value: []byte("1")}, []byte("2")
		requireNoError(t, store.Commit([]Change{other, {Key: "retained", Value: buffer}, {Key: "deleted", Value: buffer}}))
		clear(buffer)
		requireNoError(t, store.Commit([]Change{{Key: "deleted"}}))
		for _, status := range disk.ListFiles() {
			if strings.HasPrefix(status.Name, "checkpoint/") && strings.HasSuffix(status.Name, ".log") {
				file, err := disk.Create(status.Name)
				requireNoError(t, err)
				requireNoError(t, file.Close())
			}
		}
		_, err = store.VerifyFiles()
		requireNoError(t, err)
		if err := store.ReplaceErasedSegments(func() error { return nil }); err == nil || !store.IsErased() {
			t.Fatalf("with an omitted key, the error is %v and IsErased is %t, expected an error and true", err, store.IsErased())
		}
		requireNoError(t, store.ReplaceErasedSegments(func() error { return store.Commit([]Change{other}) }))
		process.Kill()
		disk.Crash()
		_, values, err := openStore(disk, p)
		requireNoError(t, err)
		if expected := map[string][]byte{"other": []byte("1"), "retained": []byte("2")}; !reflect.DeepEqual(values, expected) {
			t.Errorf("the values are %q, expected %q", values, expected)
		}
	}))
}
