package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/tiering/gc"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --from URL",
		Short: "Load a backup into an empty cluster",
		Long: `Copy a backup's objects into the bucket of an initialized, empty cluster, and load its manifests.
The cluster refuses reads and writes until the restore is complete. If the command is interrupted, run it again to continue.

The exit code is 1 if the backup is missing, incomplete or damaged, and 3 if the cluster is not empty.`,
		Args: cobra.NoArgs,
	}
	flags, location := addClientFlags(command, noTimeout), addLocationFlags(command, "from")
	location.addCopyFlags(command)
	var options backup.RestoreOptions
	command.Flags().StringVar(&options.BackupID, "backup", "", "`ID` of the backup, or of a cluster for its newest (default: the one whose restore was interrupted, or the newest)")
	command.Flags().BoolVar(&options.ShouldRestoreSettings, "with-settings", false, "replace the cluster's settings by the backup's")
	command.Flags().BoolVar(&options.ShouldRestoreUsers, "with-users", false, "add the backup's users, rights and tokens, even those that were revoked later")
	command.Flags().BoolVar(&options.AllowsIncomplete, "allow-incomplete", false, "accept a backup that lacks some ranges")
	shouldAbort := command.Flags().Bool("abort", false, "end an interrupted restore and return the cluster to service")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *shouldAbort {
			return flags.runWithRouter(command, abortRestore)
		}
		return runCopyJob(command, flags, location, "restored", func(current invocation, shared backup.Options) (backup.Report, error) {
			options.Options = shared
			report, err := backup.Restore(current.router, options)
			if err == nil {
				storeRestoredPoint(current)
			}
			return report, err
		})
	}
	return command
}

// storeRestoredPoint replaces the newest point, which is of the empty cluster but looks current. A failure is no error,
// since the restore is complete and cannot be repeated.
func storeRestoredPoint(current invocation) {
	deadline := rangewalk.LimitDeadline(current.deadline, time.Now().Add(time.Minute))
	if err := gc.StorePoint(current.router, deadline); err != nil {
		_, _ = fmt.Fprintf(current.errorOutput, "warning: no recovery point may have the restored keys, so run `tierkv gc run`: %v\n", err)
	}
}

func abortRestore(current invocation) error {
	aborted, err := backup.AbortRestore(current.router, current.deadline)
	switch {
	case err != nil:
	case current.isJSON:
		err = printJSON(current.output, map[string]any{"aborted": aborted.IsActive(), "partly_loaded": aborted.IsLoading})
	case aborted.IsLoading:
		_, err = fmt.Fprintf(current.output, "aborted the restore of backup %s; the cluster may hold a part of its keys\n", formatBytes(aborted.BackupID))
	case aborted.IsActive():
		_, err = fmt.Fprintf(current.output, "aborted the restore of backup %s; no key was loaded\n", formatBytes(aborted.BackupID))
	default:
		_, err = fmt.Fprintln(current.output, "no restore is in progress")
	}
	return err
}
