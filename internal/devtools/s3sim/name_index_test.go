package s3sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

func TestListingFollowsExternalChangesWithoutRescans(t *testing.T) {
	server := startServer(t, t.TempDir())
	bucket := server.bucket
	requireNames := func(prefix, startAfter string, limit int, expected ...string) {
		t.Helper()
		objects, err := bucket.listObjects(prefix, startAfter, limit)
		requireNoError(t, err)
		var names []string
		for _, object := range objects {
			names = append(names, object.name)
		}
		if !slices.Equal(names, expected) {
			t.Fatalf("prefix %q after %q lists %q, expected %q", prefix, startAfter, names, expected)
		}
	}
	for _, name := range []string{"a/1", "a/2", "a/3", "b/1"} {
		server.putText(name, "content")
		requireNames(name, "", 10, name)
	}
	requireNames("a/", "a/1", 1, "a/2")
	requireNoError(t, os.Remove(bucket.getPath("a/1")))
	requireNoError(t, os.Rename(bucket.getPath("a/2"), bucket.getPath("a/4")))
	requireNoError(t, os.WriteFile(bucket.getPath("a/0"), nil, 0o600))
	requireNames("a/", "", 10, "a/0", "a/3", "a/4")
	if bucket.index.watcher != nil && bucket.index.scanCount != 1 {
		t.Errorf("the listings read the directory %d times, expected once", bucket.index.scanCount)
	}
	requireNoError(t, os.Rename(bucket.directory, bucket.directory+".old"))
	requireNoError(t, os.Mkdir(bucket.directory, 0o750))
	server.putText("c/1", "content")
	requireNames("", "", 10, "c/1")
}

func BenchmarkListPage(b *testing.B) {
	for _, objectCount := range []int{1000, 100000} {
		b.Run(fmt.Sprint(objectCount), func(b *testing.B) {
			bucket, err := openBucket(b.TempDir(), DefaultBucket)
			requireNoError(b, err)
			for index := range objectCount {
				requireNoError(b, os.WriteFile(bucket.getPath(fmt.Sprintf("data/%06d", index)), nil, 0o600))
			}
			_, err = bucket.listObjects("", "", 1)
			for b.Loop() {
				requireNoError(b, err)
				_, err = bucket.listObjects("data/00001", "", maxPageSize)
			}
		})
	}
}
