package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/base/version"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tierkv",
		Short: "An ordered, strongly consistent key-value store that tiers cold data to object storage",
		Long: `tierkv is an ordered, strongly consistent key-value store that tiers cold data to object storage.

Exit codes: 0 success, 1 key not found or a check failed, 2 invalid usage or input,
3 refused or unavailable with no effect, 4 outcome unknown.`,
		Version:       version.GetBuild().Release,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommands(root, "Reading and writing:",
		newPutCommand(),
		newGetCommand(),
		newDeleteCommand(),
		newScanCommand(),
		newBatchCommand(),
		newDeleteRangeCommand(),
	)
	addCommands(root, "Operating a cluster:",
		newNodeCommand(),
		newInitCommand(),
		newStatusCommand(),
		newExplainCommand(),
		newConfigCommand(),
		newRangeCommand(),
		newUpgradeCommand(),
	)
	addCommands(root, "Securing a cluster:",
		newCertCommand(),
		newUserCommand(),
		newTokenCommand(),
	)
	addCommands(root, "Maintaining stored data:",
		newGCCommand(),
		newBucketCommand(),
		newRetentionCommand(),
		newKeyGroupCommand(),
		newVerifyCommand(),
		newSnapshotCommand(), newExportCommand(),
		newFeedCommand(),
		newKafkaCommand(),
		newBackupCommand(),
		newImportCommand(),
		newRestoreCommand(),
		newRecoverCommand(),
	)

	addCommands(root, "Simulating object storage:", newS3simCommand())

	addCommands(root, "Trying and measuring:",
		newDemoCommand(),
		newDevCommand(),
		newBenchCommand(),
	)
	root.AddCommand(newVersionCommand())
	declareJSONFlag(root)
	describeArgumentErrors(root)
	return root
}

// declareJSONFlag lets --json precede a subcommand's name, which Cobra would otherwise take as the value of an unknown flag.
func declareJSONFlag(command *cobra.Command) {
	if command.HasSubCommands() && command.Flags().Lookup("json") == nil {
		command.Flags().AddFlag(&pflag.Flag{Name: "json", Value: subcommandFlag{}, NoOptDefVal: "true", Hidden: true})
	}
	for _, subcommand := range command.Commands() {
		declareJSONFlag(subcommand)
	}
}

// describeArgumentErrors replaces Cobra's errors, which name no argument and call an extra one an unknown command, by the command's usage line.
func describeArgumentErrors(command *cobra.Command) {
	if validate := command.Args; validate != nil && !command.HasSubCommands() {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if validate(command, arguments) != nil {
				return fmt.Errorf("got %s, expected: %s", english.Plural(len(arguments), "argument", ""), command.UseLine())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		describeArgumentErrors(subcommand)
	}
}

// subcommandFlag is a pflag.Value that only a subcommand accepts.
type subcommandFlag struct{}

func (subcommandFlag) String() string   { return "" }
func (subcommandFlag) Type() string     { return "bool" }
func (subcommandFlag) Set(string) error { return errors.New("only a subcommand takes this flag") }

// addCommands adds commands under one heading of the help text.
func addCommands(root *cobra.Command, heading string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: heading, Title: heading})
	for _, command := range commands {
		command.GroupID = heading
		root.AddCommand(command)
	}
}

// newGroupCommand returns a command that only holds subcommands. An unknown subcommand is a usage error.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return newUsageError("missing subcommand\n\n%s", command.UsageString())
		},
	}
	command.AddCommand(subcommands...)
	return command
}

// runCommandLine runs one command, reports its error and returns the exit code.
func runCommandLine(ctx context.Context, arguments []string, input io.Reader, output, errorOutput io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return checkRepeatedFlags(command, arguments) }
	root.SetIn(input)
	root.SetOut(output)
	root.SetErr(errorOutput)
	hasStarted, startTime := false, time.Now()
	observeStart(root, func() { hasStarted = true })
	command, err := root.ExecuteContextC(ctx)
	if queue, isQueued := command.ErrOrStderr().(*logQueue); isQueued {
		// A failed node keeps its leaderships until the process ends, so a blocked output must not prevent the exit.
		errorOutput = queue
		defer queue.flushRecords(logFlushTimeout)
	} else {
		streamContext, cancel := newTimeoutContext(ctx, command, startTime)
		defer cancel()
		errorOutput = &interruptibleWriter{ctx: streamContext, writer: errorOutput}
	}
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintf(errorOutput, "tierkv: %v\n", err)
	if !hasStarted {
		fmt.Fprintf(errorOutput, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return getExitCode(err)
}

// observeStart calls onStart before any command runs. Cobra's own errors, all about usage, have no type that would tell them from a command's.
func observeStart(command *cobra.Command, onStart func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onStart()
			return run(command, arguments)
		}
	}
	for _, subcommand := range command.Commands() {
		observeStart(subcommand, onStart)
	}
}
