package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
)

func newConfigCommand() *cobra.Command {
	command := newGroupCommand("config", "Read or change the cluster's settings", newConfigGetCommand(), newConfigSetCommand())
	command.Long = command.Short + ".\n"
	for _, entry := range settings.GetDefaults().ListEntries() {
		command.Long += fmt.Sprintf("\n%s (default %s)\n    %s", entry.Name, entry.Default, entry.Description)
	}
	return command
}

func newConfigGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "get [NAME]",
		Short:             "Print one setting's value, or all settings",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeSettingName,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, names []string) error {
		for _, name := range names {
			if _, err := settings.GetDefaults().Get(name); err != nil {
				return newUsageError("%w", err)
			}
		}
		return flags.runWithRouter(command, func(current invocation) error {
			state, err := admin.GetSystemState(current.router, current.deadline)
			if err != nil {
				return err
			}
			if len(names) == 0 || current.isJSON {
				return printSettings(current, state.Settings, names)
			}
			value, _ := state.Settings.Get(names[0])
			_, err = fmt.Fprintln(current.output, value)
			return err
		})
	}
	return command
}

func newConfigSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set {NAME VALUE | NAME=VALUE...}",
		Short: "Change settings on the running cluster",
		Long:  "Change settings, all or none. The command returns when every node that is up has them. 'tierkv config --help' lists the settings.",
		Example: `  tierkv config set replicas 5
  tierkv config set auto_split=false auto_merge=false`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeSettingName,
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 2 && !strings.Contains(arguments[0], "=") {
			arguments = []string{arguments[0] + "=" + arguments[1]}
		}
		assignments, err := parseDistinctAssignments(arguments)
		if err != nil {
			return newUsageError("%w", err)
		}
		return flags.runWithRouter(command, func(current invocation) error {
			values, err := admin.SetSettings(current.router, assignments, current.deadline)
			if err != nil {
				return err
			}
			var names []string
			for _, assignment := range assignments {
				names = append(names, assignment.Name)
			}
			return printSettings(current, values, names)
		})
	}
	return command
}

// printSettings prints the named settings, or all if names is empty. The JSON form is an object from name to value.
func printSettings(current invocation, values settings.Settings, names []string) error {
	rows, valuesByName := [][]any{{"NAME", "VALUE", "DEFAULT"}}, map[string]string{}
	for _, entry := range values.ListEntries() {
		if len(names) == 0 || slices.Contains(names, entry.Name) {
			rows, valuesByName[entry.Name] = append(rows, []any{entry.Name, entry.Value, entry.Default}), entry.Value
		}
	}
	if current.isJSON {
		return printJSON(current.output, valuesByName)
	}
	return printTable(current.output, rows)
}
