package bytepool

import (
	"runtime"
	"testing"
	"time"
	"weak"
)

func TestLargeSliceIsReusedByAnotherGoroutineUntilItIsUnused(t *testing.T) {
	var pool Sized[byte]
	taken := make(chan []byte)
	original := pool.Take(minSharedBytes)[:1]
	pointer := weak.Make(&original[0])
	pool.Recycle(original)
	go func() { taken <- pool.Take(minSharedBytes)[:1] }()
	reused := <-taken
	if &reused[0] != pointer.Value() {
		t.Fatal("Take allocated although a slice was recycled")
	}
	pool.Recycle(reused)
	for deadline := time.Now().Add(time.Minute); pointer.Value() != nil; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("garbage collections did not free an unused slice")
		}
	}
	runtime.KeepAlive(&pool)
}
