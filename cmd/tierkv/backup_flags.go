package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/backup"
	"github.com/curlew-grid/tierkv/internal/objstore"
	"github.com/curlew-grid/tierkv/internal/sched"
)

const (
	backupProgressInterval = 2 * time.Second
	maxBackupConcurrency   = 256
)

// locationFlags name a backup location and say how to reach it.
type locationFlags struct {
	flagName, url      string
	concurrency        int
	s3                 objstore.S3Config
	s3Flags            *pflag.FlagSet
	canCreateDirectory bool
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
	return backup.Options{Location: location, Concurrency: f.concurrency}, nil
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
		if _, err := os.Stat(parsed.Path); err != nil && !f.canCreateDirectory {
			return nil, err
		}
		return backup.DirectoryLocation(parsed.Path), nil
	case parsed.Scheme != "s3":
		return nil, fmt.Errorf("the URL is %q, expected s3://BUCKET/PREFIX or file:///DIRECTORY with an absolute path", f.url)
	}
	if err := applyEnvironment(f.s3Flags); err != nil {
		return nil, err
	}
	f.s3.Bucket = parsed.Host
	bucket, err := objstore.OpenBucket(scheduler, f.s3)
	if err != nil {
		return nil, err
	}
	return backup.NewBucketLocation(scheduler, bucket, parsed.Path), nil
}

// runWithProgress prints each new phase of a job, and its state every backupProgressInterval. A signal or the deadline abandons the job, which is safe at any point.
func runWithProgress(command *cobra.Command, options backup.Options, run func(backup.Options) error) error {
	ctx := command.Context()
	if !options.Deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, options.Deadline)
		defer cancel()
	}
	updates, result := make(chan backup.Progress), make(chan error, 1)
	options.OnProgress = func(progress backup.Progress) {
		select {
		case updates <- progress:
		case <-ctx.Done():
		}
	}
	go func() { result <- run(options) }()
	ticker := time.NewTicker(backupProgressInterval)
	defer ticker.Stop()
	var latest backup.Progress
	for startTime := time.Now(); ; {
		select {
		case latest = <-updates:
			if latest.DoneCount == 0 || latest.DoneCount == latest.TotalCount {
				printProgress(command.ErrOrStderr(), latest, time.Since(startTime))
			}
		case <-ticker.C:
			printProgress(command.ErrOrStderr(), latest, time.Since(startTime))
		case err := <-result:
			return classifyBackupError(err)
		case <-ctx.Done():
			return fmt.Errorf("stopped while %s: %w; run the command again", cmp.Or(latest.Phase, "starting"), context.Cause(ctx))
		}
	}
}

func printProgress(output io.Writer, progress backup.Progress, elapsed time.Duration) {
	line := fmt.Sprintf("%6.1fs  %s", elapsed.Seconds(), cmp.Or(progress.Phase, "starting"))
	if progress.TotalCount > 0 {
		line += fmt.Sprintf(": %d of %d", progress.DoneCount, progress.TotalCount)
	} else if progress.DoneCount > 0 {
		line += fmt.Sprintf(": %d", progress.DoneCount)
	}
	if progress.TotalBytes > 0 {
		line += fmt.Sprintf(" (%s of %s)", formatSize(progress.DoneBytes), formatSize(progress.TotalBytes))
	}
	fmt.Fprintln(output, line)
}

// classifyBackupError chooses the exit code.
func classifyBackupError(err error) error {
	switch {
	case errors.Is(err, backup.ErrDamaged) || errors.Is(err, backup.ErrNoBackup) || objstore.IsDamage(err):
		return &exitError{err, exitCheckFailed}
	case errors.Is(err, objstore.ErrMisconfigured):
		return &exitError{err, exitUsage}
	}
	return err
}
