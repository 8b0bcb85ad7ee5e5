package certificate

import (
	"bytes"
	"os"
	"testing"
	"time"
)

func readFiles(t *testing.T, files Files) contents {
	data, err := files.readContents()
	requireNoError(t, err)
	return data
}

func TestClientWaitsForRenewalInProgress(t *testing.T) {
	directory := createDirectory(t)
	requireNoError(t, directory.CreateUser("next", validTime))
	files, next := directory.GetUserFiles("u"), directory.GetUserFiles("next")
	requireNoError(t, os.Rename(next.Key, files.Key))
	renameErrs := make(chan error, 1)
	time.AfterFunc(20*time.Millisecond, func() { renameErrs <- os.Rename(next.Certificate, files.Certificate) })
	_, err := OpenClient(files)
	requireNoError(t, err, <-renameErrs)
}

func TestNodeTrustsNewAuthorityWhileItsPairIsReplaced(t *testing.T) {
	previous, next := createDirectory(t), createDirectory(t)
	files, userFiles := previous.GetNodeFiles("n"), next.GetUserFiles("u")
	config := openNode(t, files, &bytes.Buffer{}).NewServerConfig()
	authorities := readFiles(t, files).ca + readFiles(t, userFiles).ca
	requireNoError(t, os.WriteFile(files.CA, []byte(authorities), 0o600), os.Rename(next.GetNodeFiles("n").Certificate, files.Certificate))
	userFiles.CA = files.CA
	_, err := runHandshake(t, config, userFiles)
	requireNoError(t, err)
}

func TestClientWaitsWhileAuthorityFileIsOverwritten(t *testing.T) {
	files := createDirectory(t).GetUserFiles("u")
	authority := readFiles(t, files).ca
	requireNoError(t, os.Truncate(files.CA, 0))
	writeErrs := make(chan error, 1)
	time.AfterFunc(20*time.Millisecond, func() { writeErrs <- os.WriteFile(files.CA, []byte(authority), 0o600) })
	_, err := OpenClient(files)
	requireNoError(t, err, <-writeErrs)
}
