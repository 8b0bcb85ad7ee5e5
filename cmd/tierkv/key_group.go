package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
)

func newKeyGroupCommand() *cobra.Command {
	return newGroupCommand("key-group", "Declare the groups of keys that can be written atomically",
		newKeyGroupSetCommand(), newKeyGroupListCommand(), newKeyGroupDeleteCommand())
}

// addGroupPrefixFlag returns the function that reads the flag.
func addGroupPrefixFlag(command *cobra.Command) (getPrefix func() (keyspace.Key, error)) {
	encoding, prefix := addHexFlag(command), command.Flags().String("prefix", "", "the rule governs the keys that start with this `prefix`")
	isForAllKeys := command.Flags().Bool("all-keys", false, "the rule governs all keys")
	return func() (keyspace.Key, error) {
		// An unset shell variable must not select all keys.
		if *isForAllKeys == (*prefix != "") {
			return "", newUsageError("expected either a --prefix that is not empty or --all-keys")
		}
		decoded, err := encoding.decodeArgument("--prefix", *prefix)
		return keyspace.Key(decoded), err
	}
}

func newKeyGroupSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set (--prefix P | --all-keys) --components N",
		Short: "Group the keys under a prefix by their first N components",
		Long: `Group the keys under a prefix by their first N components. A component ends with "/", and those of the prefix count.
No range boundary divides a group. The command returns once the boundaries inside groups have moved, which needs
all nodes of their ranges.`,
		Example: "  tierkv key-group set --prefix m/ --components 3    # m/0042/00001234/ is a group",
		Args:    cobra.NoArgs,
	}
	flags, getPrefix := addClientFlags(command, noTimeout), addGroupPrefixFlag(command)
	var rule keygroup.Rule
	command.Flags().IntVar(&rule.ComponentCount, "components", 0, "`number` of components that the keys of a group share")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if rule.Prefix, err = getPrefix(); err != nil {
			return err
		}
		if err := rule.Validate(); err != nil {
			return newUsageError("--prefix and --components: %w", err)
		}
		return flags.runWithRouter(command, func(current invocation) error {
			if err := grouping.ChangeRule(current.router, rule, current.deadline); err != nil {
				return err
			}
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}

func newKeyGroupDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete (--prefix P | --all-keys)", Short: "Delete a rule; its keys stay, and their atomic writes are refused", Args: cobra.NoArgs,
	}
	flags, getPrefix := addClientFlags(command, shortTimeout), addGroupPrefixFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		prefix, err := getPrefix()
		if err != nil {
			return err
		}
		return flags.runWithRouter(command, func(current invocation) error {
			rules, readErr := grouping.GetRules(current.router, current.deadline)
			// Without a rule, the change still keeps an earlier command with an unknown outcome from setting one.
			if err := grouping.ChangeRule(current.router, keygroup.Rule{Prefix: prefix}, current.deadline); err != nil {
				return err
			}
			if readErr == nil && !slices.ContainsFunc(rules, func(rule keygroup.Rule) bool { return rule.Prefix == prefix }) {
				return newCheckError("no key group rule has the prefix %q", prefix)
			}
			return printWriteResult(current, kv.Response{})
		})
	}
	return command
}

type keyGroupJSON struct {
	Prefix         *string `json:"prefix,omitempty"`
	PrefixHex      string  `json:"prefix_hex,omitempty"`
	ComponentCount int     `json:"components"`
}

func newKeyGroupListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the rules", Args: cobra.NoArgs}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runWithRouter(command, listKeyGroups) }
	return command
}

func listKeyGroups(current invocation) error {
	rules, err := grouping.GetRules(current.router, current.deadline)
	if err != nil {
		return err
	}
	encoded, rows := make([]keyGroupJSON, len(rules)), [][]any{{"PREFIX", "COMPONENTS"}}
	for index, rule := range rules {
		encoded[index].Prefix, encoded[index].PrefixHex = encodeJSONBytes([]byte(rule.Prefix))
		encoded[index].ComponentCount = rule.ComponentCount
		rows = append(rows, []any{fmt.Sprintf("%q", rule.Prefix), rule.ComponentCount})
	}
	if current.isJSON {
		return printJSON(current.output, encoded)
	}
	return printTable(current.output, rows)
}

// checkGroupBoundaries refuses a list of split keys before any takes effect. The leaders check each key again.
func checkGroupBoundaries(current invocation, keys []keyspace.Key) error {
	rules, _ := grouping.GetRulesAsUser(current.router, current.getStepDeadline()) // After a failure, only the leaders check.
	for _, key := range keys {
		if err := rules.CheckBoundary(key); err != nil {
			return newUsageError("%w", err)
		}
	}
	return nil
}
