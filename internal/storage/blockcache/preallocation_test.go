package blockcache

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

func TestFullSegmentsKeepNoPreallocation(t *testing.T) {
	runSimulated(t, 1, func(process *sched.Process, disk *vfs.Memory) {
		cache := openCache(t, disk, process)
		for index := range 200 {
			cache.Put(getTestKey(index), getTestValue(index))
		}
		files := disk.ListFiles()
		if len(files) < 10 {
			t.Fatalf("the cache has %d segments, expected at least 10", len(files))
		}
		for _, file := range files[:len(files)-1] {
			if file.SpeculativeBytes > 0 {
				t.Errorf("%s has %d bytes beyond its end", file.Name, file.SpeculativeBytes)
			}
		}
	})
}
