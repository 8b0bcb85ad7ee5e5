package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Create, list, check and expire backups",
		newBackupCreateCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupExpireCommand())
}

type backupJSON struct {
	ID           string     `json:"id"`
	ClusterID    string     `json:"cluster_id"`
	StartedAt    time.Time  `json:"started_at"`
	FinishedAt   time.Time  `json:"finished_at"`
	RangeCount   int        `json:"ranges"`
	ObjectCount  int        `json:"objects"`
	ObjectBytes  int64      `json:"bytes"`
	IsComplete   bool       `json:"complete"`
	IsInstant    bool       `json:"instant"`
	MissingSpans []spanJSON `json:"missing_spans,omitempty"`
}

func newBackupJSON(s *backup.Summary) backupJSON {
	var missing []spanJSON
	for _, span := range s.MissingSpans {
		missing = append(missing, newSpanJSON(span))
	}
	return backupJSON{
		s.ID, s.ClusterID.String(), s.StartedAt, s.FinishedAt, s.RangeCount, s.ObjectCount, s.ObjectBytes,
		s.CheckComplete() == nil, !s.SnapshotTime.IsZero(), missing,
	}
}

func describeBackup(s *backup.Summary) string {
	noun := "backup"
	if s.CheckComplete() != nil {
		noun = "incomplete backup"
	}
	return fmt.Sprintf("%s %s of %s (%d ranges, %d objects, %s)",
		noun, s.ID, s.StartedAt.Format(time.RFC3339), s.RangeCount, s.ObjectCount, formatSize(s.ObjectBytes))
}

// printBackupReport prints the result of a backup or restore. verb is in the past tense.
func printBackupReport(current invocation, verb string, report backup.Report) error {
	if current.isJSON {
		return printJSON(current.output, struct {
			backupJSON
			CopiedCount     int    `json:"copied_objects"`
			CopiedBytes     int64  `json:"copied_bytes"`
			DirectCount     int    `json:"copied_on_nodes"`
			RetentionNotice string `json:"retention_notice,omitempty"`
			InstantNotice   string `json:"instant_notice,omitempty"`
			SnapshotNotice  string `json:"snapshot_notice,omitempty"`
		}{
			newBackupJSON(report.Summary), report.CopiedCount, report.CopiedBytes, report.DirectCount, report.RetentionNotice, report.InstantNotice,
			report.SnapshotNotice,
		})
	}
	_, err := fmt.Fprintf(current.output, "%s %s; copied %d objects (%s), %d of them on the nodes\n",
		verb, describeBackup(report.Summary), report.CopiedCount, formatSize(report.CopiedBytes), report.DirectCount)
	if notice := strings.TrimSpace(cmp.Or(report.RetentionNotice, report.InstantNotice) + "\n" + report.SnapshotNotice); err == nil && notice != "" {
		_, err = fmt.Fprintln(current.output, notice)
	}
	return err
}

// runCopyJob runs a backup or restore between a cluster and a location, and prints its result.
func runCopyJob(command *cobra.Command, flags *clientFlags, location *locationFlags, verb string, run func(invocation, backup.Options) (backup.Report, error)) error {
	options, err := location.getOptions(sched.NewReal())
	if err != nil {
		return err
	}
	return flags.runWithRouter(command, func(current invocation) error {
		var report backup.Report
		options.Deadline = current.deadline
		err := runWithProgress(command, options, func(options backup.Options) (err error) {
			report, err = run(current, options)
			return err
		})
		isFinished := errors.Is(err, backup.ErrIncomplete) || errors.Is(err, backup.ErrExpiring)
		if err != nil && (!isFinished || report.Summary == nil) {
			return err
		}
		return errors.Join(err, printBackupReport(current, verb, report))
	})
}

func newBackupCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create --to URL",
		Short: "Back up the cluster",
		Long: `Take a temporary snapshot, then copy its manifests and the objects of which the location has no intact copy.
The backup includes every write that was acknowledged before the command began. It is one instant across keys,
unless the command says why the cluster took no snapshot.

Ranges without a quorum are left out; the backup is then incomplete, and the exit code is 1.
If the command is interrupted, run it again: it keeps the objects that it has copied.`,
		Args: cobra.NoArgs,
	}
	flags, location := addClientFlags(command, noTimeout), addLocationFlags(command, "to")
	location.addCopyFlags(command)
	location.canCreateDirectory = true
	shouldTrust := command.Flags().Bool("trust-stored-objects", false,
		"reuse the objects of earlier backups without reading them, even if they are damaged")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runCopyJob(command, flags, location, "created", func(current invocation, options backup.Options) (backup.Report, error) {
			options.ShouldTrustStoredObjects = *shouldTrust
			report, err := backup.Create(current.router, options)
			// An unanswered upload leaves no doubt about the outcome: there is no new backup.
			if kv.GetStatus(err) == kv.StatusUnknown {
				err = &exitError{err, exitUnavailable}
			}
			return report, err
		})
	}
	return command
}

// runWithLocation runs a job that needs no cluster. Of flags it uses only the timeout.
func runWithLocation(command *cobra.Command, flags *clientFlags, location *locationFlags, run func(sched.Scheduler, backup.Options) error) error {
	scheduler := sched.NewReal()
	options, err := location.getOptions(scheduler)
	if err != nil {
		return err
	}
	if flags.timeout != noTimeout {
		options.Deadline = time.Now().Add(flags.timeout)
	}
	return runWithProgress(command, options, func(options backup.Options) error { return run(scheduler, options) })
}

func newBackupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --to URL", Short: "List the finished backups, oldest first; needs no cluster", Args: cobra.NoArgs}
	flags, location := addClientFlags(command, noTimeout), addLocationFlags(command, "to")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithLocation(command, flags, location, func(_ sched.Scheduler, options backup.Options) error {
			summaries, err := backup.List(options.Location)
			if err != nil && len(summaries) == 0 {
				return err
			}
			return errors.Join(err, printBackups(command.OutOrStdout(), flags.isJSON, summaries))
		})
	}
	return command
}

func printBackups(output io.Writer, isJSON bool, summaries []*backup.Summary) error {
	elements, rows := []backupJSON{}, [][]any{{"ID", "STARTED", "DURATION", "RANGES", "OBJECTS", "SIZE", "CLUSTER", "COMPLETE", "INSTANT"}}
	for _, s := range summaries {
		elements = append(elements, newBackupJSON(s))
		duration := s.FinishedAt.Sub(s.StartedAt).Round(time.Second)
		rows = append(rows, []any{s.ID, s.StartedAt.Format(time.RFC3339), duration, s.RangeCount, s.ObjectCount,
			formatSize(s.ObjectBytes), s.ClusterID, s.CheckComplete() == nil, !s.SnapshotTime.IsZero()})
	}
	if isJSON {
		return printJSON(output, elements)
	}
	return printTable(output, rows)
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --to URL",
		Short: "Read a whole backup and check its checksums; needs no cluster",
		Long: `Read a whole backup and check its checksums.
The exit code is 1 if a file is missing, damaged or subject to a lifecycle rule, or if the backup is incomplete or does not exist.`,
		Args: cobra.NoArgs,
	}
	flags, location := addClientFlags(command, noTimeout), addLocationFlags(command, "to")
	location.addConcurrencyFlag(command)
	backupID := command.Flags().String("backup", "", "`ID` of the backup, or of a cluster for its newest (default: the newest)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithLocation(command, flags, location, func(scheduler sched.Scheduler, options backup.Options) error {
			summary, damages, err := backup.Verify(scheduler, *backupID, options)
			if err == nil {
				err = errors.Join(summary.CheckComplete(),
					printBackupDamages(command.OutOrStdout(), flags.isJSON, summary, damages))
			}
			if len(damages) > 0 {
				return errors.Join(fmt.Errorf("%d objects failed the check; the first: %w", len(damages), damages[0]), err)
			}
			return err
		})
	}
	return command
}

func printBackupDamages(output io.Writer, isJSON bool, summary *backup.Summary, damages []error) error {
	problems, text := []string{}, ""
	for _, damage := range damages {
		problems, text = append(problems, damage.Error()), text+damage.Error()+"\n"
	}
	if isJSON {
		return printJSON(output, struct {
			IsOK bool `json:"ok"`
			backupJSON
			Problems []string `json:"problems"`
		}{len(problems) == 0 && summary.CheckComplete() == nil, newBackupJSON(summary), problems})
	}
	_, err := fmt.Fprintf(output, "%schecked %s: %d problems\n", text, describeBackup(summary), len(problems))
	return err
}

// isTemporarySnapshotRequest reports whether request concerns only the snapshot of a backup, which expires by itself.
func isTemporarySnapshotRequest(command *cobra.Command, request *kv.Request) bool {
	return command.Parent().Name() == "backup" && strings.HasPrefix(request.Method, "snapshot.")
}
