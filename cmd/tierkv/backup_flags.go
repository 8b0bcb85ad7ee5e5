package main

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const maxBackupConcurrency = 256

// locationFlags name a backup location and say how to reach it.
type locationFlags struct {
	flagName, url      string
	concurrency        int
	s3                 objstore.S3Config
	s3Flags            *pflag.FlagSet
	canCreateDirectory bool
	// usesFirstEndpoint keeps the files on one server, for other programs, which cannot find them by name hash.
	usesFirstEndpoint bool
	// address is set by openLocation.
	address          backup.BucketAddress
	allowsNodeCopies bool
}

// addLocationFlags adds flagName, which takes the URL, and the flags of a bucket.
func addLocationFlags(command *cobra.Command, flagName string) *locationFlags {
	flags := &locationFlags{flagName: flagName, concurrency: backup.DefaultConcurrency, s3Flags: pflag.NewFlagSet("s3", pflag.ContinueOnError)}
	command.Flags().StringVar(&flags.url, flagName, "", "`URL` of the backups: s3://BUCKET/PREFIX or file:///DIRECTORY")
	addS3Flags(flags.s3Flags, &flags.s3)
	command.Flags().AddFlagSet(flags.s3Flags)
	return flags
}

func (f *locationFlags) addConcurrencyFlag(command *cobra.Command) {
	command.Flags().IntVar(&f.concurrency, "concurrency", f.concurrency, "`count` of objects in transfer, each of which takes about 64 MiB of memory")
}

func (f *locationFlags) addCopyFlags(command *cobra.Command) {
	f.addConcurrencyFlag(command)
	command.Flags().BoolVar(&f.allowsNodeCopies, "copy-on-nodes", true,
		"let the nodes copy objects if their own endpoint and credentials reach an s3:// location")
}

// getOptions opens the location. It sends no request.
func (f *locationFlags) getOptions(scheduler sched.Scheduler) (backup.Options, error) {
	if f.concurrency < 1 || f.concurrency > maxBackupConcurrency {
		return backup.Options{}, newUsageError("--concurrency is %d, expected 1 to %d", f.concurrency, maxBackupConcurrency)
	}
	if f.url == "" {
		return backup.Options{}, newUsageError("--%s is missing, expected s3://BUCKET/PREFIX or file:///DIRECTORY", f.flagName)
	}
	location, err := f.openLocation(scheduler)
	if err != nil {
		return backup.Options{}, newUsageError("--%s: %w", f.flagName, err)
	}
	return backup.Options{Location: location, Address: f.address, Concurrency: f.concurrency}, nil
}

func (f *locationFlags) openLocation(scheduler sched.Scheduler) (backup.Location, error) {
	parsed, err := url.Parse(f.url)
	switch {
	case err != nil:
		return nil, err
	case parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
		return nil, errors.New("the URL takes no credentials, query or fragment; use the --s3 flags, and write ? and # in a name as %3F and %23")
	case parsed.Scheme == "file" && parsed.Host == "" && filepath.IsAbs(parsed.Path):
		// A mistyped path or an unmounted disk must not look like a location without backups.
		if info, err := os.Stat(parsed.Path); err != nil && (!f.canCreateDirectory || !errors.Is(err, os.ErrNotExist)) {
			return nil, err
		} else if err == nil && !info.IsDir() {
			return nil, fmt.Errorf("%s is not a directory", parsed.Path)
		}
		return backup.DirectoryLocation(parsed.Path), nil
	case parsed.Scheme != "s3":
		return nil, fmt.Errorf("the URL is %q, expected s3://BUCKET/PREFIX or file:///DIRECTORY with an absolute path", f.url)
	}
	if err := applyEnvironment(f.s3Flags); err != nil {
		return nil, err
	}
	if f.s3.Bucket = parsed.Host; f.allowsNodeCopies {
		f.address = backup.BucketAddress{Bucket: parsed.Host, Directory: parsed.Path, StorageClass: f.s3.StorageClass, KMSKey: f.s3.KMSKey}
	}
	config := f.s3
	if f.usesFirstEndpoint {
		config.Endpoint, _, _ = strings.Cut(config.Endpoint, ",")
	}
	bucket, err := objstore.OpenBucket(scheduler, config)
	if err != nil {
		return nil, err
	}
	return backup.NewBucketLocation(scheduler, bucket, parsed.Path), nil
}
