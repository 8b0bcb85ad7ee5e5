//go:build !linux

package s3sim

// directoryWatcher is never created without inotify, so each listing reads the whole directory.
type directoryWatcher struct{}

func newDirectoryWatcher(string) *directoryWatcher { return nil }

func (*directoryWatcher) visitChanges(func(fileName string, isPresent bool)) (isComplete bool) {
	return false
}

func (*directoryWatcher) close() {}
