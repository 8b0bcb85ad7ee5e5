package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const backupProgressInterval = 2 * time.Second

// runWithProgress prints each new phase of a job, and its state every backupProgressInterval. A signal or the deadline abandons the job, which is safe at any point.
func runWithProgress(command *cobra.Command, options backup.Options, run func(backup.Options) error) error {
	ctx, cancel := newDeadlineContext(command, options.Deadline)
	defer cancel()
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
	errorOutput := &interruptibleWriter{ctx: ctx, writer: command.ErrOrStderr()}
	var latest backup.Progress
	for startTime := time.Now(); ; {
		select {
		case latest = <-updates:
			if latest.DoneCount == 0 || latest.DoneCount == latest.TotalCount {
				printProgress(errorOutput, latest, time.Since(startTime))
			}
		case <-ticker.C:
			printProgress(errorOutput, latest, time.Since(startTime))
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
	case errors.Is(err, backup.ErrDamaged) || errors.Is(err, backup.ErrNoBackup) || objstore.IsDamage(err),
		errors.Is(err, backup.ErrIncomplete) || errors.Is(err, backup.ErrExpiring):
		return &exitError{err, exitCheckFailed}
	case errors.Is(err, objstore.ErrMisconfigured) || errors.Is(err, backup.ErrAmbiguous):
		return &exitError{err, exitUsage}
	}
	return err
}
