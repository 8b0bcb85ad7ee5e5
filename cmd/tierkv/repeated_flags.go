package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/base/settings"
)

// overriddenAnnotation marks a flag of the node whose last value has replaced another one.
const overriddenAnnotation = "overridden"

// checkRepeatedFlags fails if arguments give different values to a flag that holds one, of which pflag keeps the last.
// Wrappers override --timeout and the node's flags by appending, and neither selects data, so those are only reported.
// No message has a value, which may be a secret.
func checkRepeatedFlags(command *cobra.Command, arguments []string) error {
	if command.DisableFlagParsing {
		return nil
	}
	flags, firstValues := pflag.NewFlagSet("", pflag.ContinueOnError), map[string]string{}
	flags.AddFlagSet(command.Flags())
	return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		switch firstValue, isRepeated := firstValues[flag.Name]; {
		case !isRepeated:
			firstValues[flag.Name] = value
		case isList || value == firstValue:
		case command.CommandPath() == "tierkv node":
			return flags.SetAnnotation(flag.Name, overriddenAnnotation, []string{"true"})
		case flag.Name == "timeout":
			command.PrintErrf("tierkv: --timeout %s overrides --timeout %s\n", value, firstValue)
			firstValues[flag.Name] = value
		default:
			return fmt.Errorf("--%s is repeated with different values, expected one value", flag.Name)
		}
		return nil
	})
}

// listOverriddenFlags returns the names of the flags that checkRepeatedFlags has marked.
func listOverriddenFlags(flags *pflag.FlagSet) (names []string) {
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Annotations[overriddenAnnotation] != nil {
			names = append(names, flag.Name)
		}
	})
	return names
}

// parseDistinctAssignments is settings.ParseAssignments, but refuses two values for one setting.
func parseDistinctAssignments(arguments []string) ([]settings.Assignment, error) {
	assignments, err := settings.ParseAssignments(arguments)
	for index, assignment := range assignments {
		isConflicting := func(other settings.Assignment) bool { return other.Name == assignment.Name && other != assignment }
		if slices.ContainsFunc(assignments[:index], isConflicting) {
			return nil, fmt.Errorf("%w: %s is repeated with different values, expected one value", settings.ErrInvalid, assignment.Name)
		}
	}
	return assignments, err
}
