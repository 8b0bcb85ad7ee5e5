package main

import (
	"time"

	"github.com/spf13/cobra"
)

// progressInterval is the least time between two progress messages.
const progressInterval = 2 * time.Second

// progressPrinter prints the progress of a waiting command to standard error.
type progressPrinter struct {
	command     *cobra.Command
	printedText string
	printedAt   time.Time
}

// printProgress skips text if it is unchanged, or if the last message is newer than progressInterval.
func (p *progressPrinter) printProgress(text string, now time.Time) {
	if text != p.printedText && now.Sub(p.printedAt) >= progressInterval {
		p.command.PrintErrln(text)
		p.printedText, p.printedAt = text, now
	}
}

// printCompletion follows any progress message, which can name a failure that a retry has since overcome.
func (p *progressPrinter) printCompletion() {
	if p.printedText != "" {
		p.command.PrintErrln("done")
	}
}
