package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestExpiryThatFailsAfterADeletionHasUnknownOutcome(t *testing.T) {
	directory := t.TempDir()
	writeBackup := func() error {
		return backup.WriteGeneratedCatalog(backup.DirectoryLocation(directory), manifest.Manifest{})
	}
	// The directory keeps the expiry from deleting the parts, after it has deleted the summary.
	err := errors.Join(writeBackup(), writeBackup(), os.MkdirAll(filepath.Join(directory, "ranges/00000001-00000000/a/b"), 0o700))
	if err != nil {
		t.Fatal(err)
	}
	var errorOutput strings.Builder
	arguments := []string{"backup", "expire", "--keep=1", "--to=file://" + directory}
	if exitCode := runCommandLine(t.Context(), arguments, nil, io.Discard, &errorOutput); exitCode != exitOutcomeUnknown {
		t.Errorf("the exit code is %d with %q, expected %d", exitCode, errorOutput.String(), exitOutcomeUnknown)
	}
}
