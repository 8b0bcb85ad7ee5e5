package main

import (
	"io"
	"os"
	"strings"
	"testing"
)

func TestBackupRejectsBadLocations(t *testing.T) {
	for _, name := range []string{"TIERKV_S3_ACCESS_KEY", "TIERKV_S3_SECRET_KEY", "TIERKV_S3_DEFAULT_CREDENTIALS"} {
		t.Setenv(name, "")
	}
	for argument, expected := range map[string]string{
		"--to=":                                  "expected s3://BUCKET/PREFIX",
		"--to=/backups":                          "expected s3://BUCKET/PREFIX",
		"--to=file://relative/path":              "absolute path",
		"--to=file:///backups#1":                 "%23",
		"--to=s3://key:secret@bucket":            "takes no credentials",
		"--to=s3:///prefix":                      "bucket name is empty",
		"--to=s3://bucket/prefix":                "needs both an access key and a secret key",
		"--to=file://" + t.TempDir() + "/absent": "no such file or directory",
		"--to=file://" + os.DevNull:              "is not a directory",
		"--concurrency=0":                        "--concurrency is 0",
	} {
		var errorOutput strings.Builder
		exitCode := runCommandLine(t.Context(), []string{"backup", "verify", argument}, nil, io.Discard, &errorOutput)
		if exitCode != exitUsage || !strings.Contains(errorOutput.String(), expected) {
			t.Errorf("%s gave exit code %d and %q, expected %d and %q", argument, exitCode, errorOutput.String(), exitUsage, expected)
		}
	}
}
