package s3sim

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestDeletedObjectIsTruncatedOnlyWithoutReaderOrLink(t *testing.T) {
	const objectSize = 2*truncationStepBytes + 1
	for user, expectedSize := range map[string]int{"none": truncationStepBytes, "reader": objectSize, "link": objectSize} {
		directory, content := t.TempDir(), bytes.Repeat([]byte{'x'}, objectSize)
		b, err := openBucket(directory, DefaultBucket)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, os.WriteFile(b.getPath("object"), content, 0o600))
		reader, err := os.Open(b.getPath("object"))
		switch user {
		case "reader":
			testcheck.RequireNoError(t, reader.Close())
			reader, err = b.openObject("object")
		case "link":
			err = os.Link(b.getPath("object"), filepath.Join(directory, "link"))
		}
		testcheck.RequireNoError(t, err)
		largeFile, err := b.unlinkObject("object")
		testcheck.RequireNoError(t, err)
		truncateInSteps(largeFile)
		actual, err := io.ReadAll(reader)
		if err != nil || !bytes.Equal(actual, content[:expectedSize]) {
			t.Errorf("with user %q, the deleted file has %d bytes and error %v, expected %d bytes", user, len(actual), err, expectedSize)
		}
		testcheck.RequireNoError(t, reader.Close())
	}
}
