package main

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
)

func newBackupExpireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "expire --to URL --keep COUNT",
		Short: "Delete old backups and the objects that only they need; needs no cluster",
		Long: `Delete the backups of one cluster that precede its newest COUNT complete ones, and their objects.
While a later backup is running or was interrupted, the objects stay until the next "backup expire".`,
		Example: "  tierkv backup expire --to s3://backups/tierkv --keep 2 --older-than 30d",
		Args:    cobra.NoArgs,
	}
	flags, location := addClientFlags(command, noTimeout), addLocationFlags(command, "to")
	var selection backup.ExpireOptions
	command.Flags().IntVar(&selection.KeptCount, "keep", 0, "`count` of complete backups that stay, at least 1")
	command.Flags().StringVar(&selection.ClusterID, "cluster", "", "`ID` of the cluster, if several share the location")
	command.Flags().BoolVar(&selection.ShouldCancelUnfinished, "cancel-unfinished", false,
		"also delete the objects of interrupted backups; one that is still running fails")
	command.Flags().BoolVar(&selection.IsDryRun, "dry-run", false, "only print what would be deleted")
	command.Flags().Func("older-than", "delete only backups of at least this `age`, such as 30d", func(text string) error {
		age, err := expiry.ParseDuration(text)
		selection.KeptSince = time.Now().Add(-time.Duration(age))
		return err
	})
	command.RunE = func(command *cobra.Command, _ []string) error {
		if selection.KeptCount < 1 {
			return newUsageError("--keep is %d, expected at least 1", selection.KeptCount)
		}
		var mayHaveEffect atomic.Bool
		selection.OnDeletion = func() { mayHaveEffect.Store(true) }
		err := runWithLocation(command, flags, location, func(scheduler sched.Scheduler, options backup.Options) error {
			report, err := backup.Expire(options.Location, selection, scheduler.Random().Uint64())
			if err != nil {
				return err
			}
			return printExpireReport(command.OutOrStdout(), flags.isJSON, selection.IsDryRun, report)
		})
		if getExitCode(err) == exitUnavailable && mayHaveEffect.Load() {
			return &exitError{fmt.Errorf("%w\nSome backups may have been deleted", err), exitOutcomeUnknown}
		}
		return err
	}
	return command
}

func printExpireReport(output io.Writer, isJSON, isDryRun bool, report backup.ExpireReport) error {
	if isJSON {
		return printJSON(output, report)
	}
	text := "deleted"
	if isDryRun {
		text = "would delete"
	}
	text += fmt.Sprintf(" %d backups %v and %d objects (%s); %d backups stay\n",
		len(report.ExpiredIDs), report.ExpiredIDs, report.ObjectCount, formatSize(report.ObjectBytes), len(report.KeptIDs))
	if report.UnfinishedID != "" {
		text += fmt.Sprintf("all objects stay, since backup %s is running or was interrupted; "+
			"repeat the command after the next backup, or with --cancel-unfinished\n", formatBytes(report.UnfinishedID))
	}
	_, err := fmt.Fprint(output, text)
	return err
}
