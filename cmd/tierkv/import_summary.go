package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

// previewRowCount rows show the result of the templates in a dry run.
const previewRowCount = 5

// importSummaryJSON accounts for every row that was read. The counts of the comparison are absent if there was none.
type importSummaryJSON struct {
	// RowCount counts the distinct keys.
	RowCount      int64 `json:"rows"`
	ReadCount     int64 `json:"read"`
	RepeatedCount int64 `json:"repeated"`
	RejectedCount int64 `json:"rejected"`
	SkippedCount  int64 `json:"skipped"`
	*importComparisonJSON
	IsDryRun  bool        `json:"dry_run,omitempty"`
	FirstRows []entryJSON `json:"first_rows,omitempty"`
}

type importComparisonJSON struct {
	AddedCount     int64 `json:"added"`
	HiddenCount    int64 `json:"hidden"`
	EqualCount     int64 `json:"hidden_by_equal_value"`
	DifferentCount int64 `json:"hidden_by_other_value"`
	DeletedCount   int64 `json:"hidden_by_deletion"`
}

func (r *importRun) newSummary() importSummaryJSON {
	summary := importSummaryJSON{
		RowCount: r.input.CountRows(), ReadCount: r.counts.ReadCount, RepeatedCount: r.counts.RepeatedCount,
		RejectedCount: r.counts.RejectedCount, SkippedCount: r.counts.SkippedCount, IsDryRun: r.isDryRun,
	}
	// No key hides a put.
	if hidden := &r.comparison.HiddenRows; r.comparison.IsComplete || r.shouldOverwrite {
		summary.importComparisonJSON = &importComparisonJSON{
			AddedCount: summary.RowCount - hidden.CountRows(), HiddenCount: hidden.CountRows(),
			EqualCount: hidden.EqualCount, DifferentCount: hidden.DifferentCount, DeletedCount: hidden.DeletedCount,
		}
	}
	return summary
}

func (r *importRun) printSummary(current invocation, duration time.Duration) error {
	summary := r.newSummary()
	var preview strings.Builder
	rows := importapi.NewRowReader(len(r.input.Blocks), r.input.ReadBlock)
	for r.isDryRun && len(summary.FirstRows) < previewRowCount && rows.Next() {
		key, value, _ := rows.GetEntry()
		summary.FirstRows = append(summary.FirstRows, newEntryJSON(key, value))
		fmt.Fprintf(&preview, "%.200s\t%.200s\n", formatBytes(key), formatBytes(value))
	}
	if err := rows.GetError(); err != nil {
		return err
	}
	r.printNotes(current)
	if current.isJSON {
		return printJSON(current.output, summary)
	}
	text := r.formatSummary(summary, duration)
	if preview.Len() > 0 {
		text += "The first rows are:\n" + preview.String()
	}
	_, err := fmt.Fprint(current.output, text)
	return err
}

func (r *importRun) formatSummary(summary importSummaryJSON, duration time.Duration) string {
	var text strings.Builder
	addLine := func(count int64, description string) { fmt.Fprintf(&text, "%12d %s\n", count, description) }
	amount := fmt.Sprint("at most ", summary.RowCount)
	if summary.importComparisonJSON != nil {
		amount = fmt.Sprint(summary.AddedCount)
	}
	if r.isDryRun {
		fmt.Fprintf(&text, "This dry run has changed nothing. A run would import %s rows.\n", amount)
	} else {
		fmt.Fprintf(&text, "Imported %s rows in %.1f s.\n", amount, duration.Seconds())
	}
	addLine(summary.ReadCount, "read")
	switch {
	case r.shouldOverwrite:
		addLine(summary.RowCount, "added or overwritten")
	case summary.importComparisonJSON == nil:
		addLine(summary.RowCount, "added or hidden by existing keys, with which they were not compared")
	default:
		addLine(summary.AddedCount, "added")
		addLine(summary.EqualCount, "hidden by existing keys with the same value")
		addLine(summary.DifferentCount, "hidden by existing keys with another value")
		addLine(summary.DeletedCount, "hidden by deletions")
	}
	addLine(summary.RepeatedCount, "repeated")
	addLine(summary.RejectedCount, "rejected")
	if summary.SkippedCount > 0 {
		fmt.Fprintf(&text, "Skipped %d repeated headers, comments, footer lines or blank intervals.\n", summary.SkippedCount)
	}
	return text.String()
}

// printNotes says what the operator may have to do next.
func (r *importRun) printNotes(current invocation) {
	if r.comparison.DifferentCount > 0 {
		fmt.Fprintf(current.errorOutput, "Existing keys keep their values, which differ from the files': the first is %.200q. "+
			"--overwrite replaces values.\n", r.comparison.FirstDifferentKey)
	}
	if r.counts.RejectedCount > 0 {
		fmt.Fprintf(current.errorOutput, "The first rejected row is in %v\n", r.stager.Rejects.GetFirstError())
	}
	switch {
	case r.isDryRun || r.shouldOverwrite:
	case r.options.KeepsOpen:
		fmt.Fprintln(current.errorOutput, "The import stays open, and nothing under its prefix expires, until `import finish` or a run without --keep-open.")
	default:
		fmt.Fprintln(current.errorOutput, "The import has ended, so deletions under its prefix are no longer remembered for another run.")
	}
}
