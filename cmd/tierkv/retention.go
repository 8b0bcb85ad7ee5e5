package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

func newRetentionCommand() *cobra.Command {
	set := newRuleChangeCommand(&cobra.Command{
		Use:   "set (--prefix P | --all-keys) DURATION",
		Short: "Remove the keys under a prefix once their last write is DURATION old",
		Long: `Remove the keys under a prefix once their last write is DURATION old, such as 12h, 365d or 7y.
The rule with the longest prefix governs a key, so set exceptions first; "forever" exempts a prefix.
The command prints what the rule removes at once. Check that with --dry-run.`,
		Example: `  tierkv retention set --prefix m/0042/ forever
  tierkv retention set --prefix m/ 365d --dry-run`,
		Args: cobra.ExactArgs(1),
	})
	remove := newRuleChangeCommand(&cobra.Command{
		Use:   "delete (--prefix P | --all-keys)",
		Short: "Delete a rule; that of a shorter prefix, if any, then governs its keys",
		Args:  cobra.NoArgs,
	})
	return newGroupCommand("retention", "Expire keys by prefix and age",
		set, newRetentionListCommand(), remove, newRetentionResumeCommand())
}

const pauseNotice = "the rules are paused, and remove nothing until `tierkv retention resume`\n"

func newRetentionResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Let paused rules remove keys, and count the cluster's downtime toward their age",
		Long: `Let the rules that a restore or a recovery has paused remove keys, and count the cluster's downtime toward the age of keys.
Only the date says how long the cluster was down, so check the nodes' clocks and the output of --dry-run first.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, shortTimeout)
	isDryRun := command.Flags().Bool("dry-run", false, "only print what the rules would remove")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, func(current invocation) error { return resumeRules(current, *isDryRun) })
	}
	return command
}

func resumeRules(current invocation, isDryRun bool) error {
	state, err := retention.GetRules(current.router, current.deadline)
	if err != nil {
		return err
	}
	preview, err := retention.PreviewRules(current.router, state.Rules, "", current.deadline)
	if err != nil {
		return fmt.Errorf("estimate what the rules remove: %w", err)
	}
	if !isDryRun {
		command := system.ChangeRetention{Sequence: state.Sequence, EndsPause: true}
		if err := retention.ChangeRules(current.router, command, current.deadline); err != nil {
			return err
		}
	}
	return printRuleChange(current, ruleChange{Preview: &preview, IsDryRun: isDryRun}, nil)
}

// newRuleChangeCommand makes command set a rule to its argument, or delete it if there is none.
func newRuleChangeCommand(command *cobra.Command) *cobra.Command {
	flags, encoding := addClientFlags(command, shortTimeout), addHexFlag(command)
	prefix := command.Flags().String("prefix", "", "the keys that start with this `key`")
	isForAllKeys := command.Flags().Bool("all-keys", false, "the rule for the empty prefix")
	isDryRun := command.Flags().Bool("dry-run", false, "only print what the change would remove")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// An unset shell variable must not select all keys.
		if *isForAllKeys == (*prefix != "") {
			return newUsageError("expected either a --prefix that is not empty or --all-keys")
		}
		prefixKey, err := encoding.decodeArgument("--prefix", *prefix)
		if err != nil {
			return err
		}
		change := expiry.Rule{Prefix: keyspace.Key(prefixKey)}
		if len(arguments) > 0 {
			if change.Duration, err = expiry.ParseDuration(arguments[0]); err != nil {
				return newUsageError("%w", err)
			}
		}
		return flags.runWithRouter(command, func(current invocation) error { return changeRule(current, change, *isDryRun) })
	}
	return command
}

func changeRule(current invocation, change expiry.Rule, isDryRun bool) error {
	before, err := retention.GetRules(current.router, current.deadline)
	if kv.GetStatus(err) == kv.StatusDenied && !isDryRun {
		// The change is denied too, and its audit record says what was attempted.
		return retention.ChangeRules(current.router, system.ChangeRetention{Change: change}, current.deadline)
	}
	if err != nil {
		return err
	}
	rules, err := before.Rules.ApplyChange(change)
	if err != nil {
		return newUsageError("%w", err)
	}
	command := system.ChangeRetention{Sequence: before.Sequence, Change: change}
	if change.Duration == 0 && slices.Equal(rules, before.Rules) {
		// An earlier command with an unknown outcome could still set the rule, or has deleted it and not fenced the ranges.
		if !isDryRun {
			if err := retention.ChangeRules(current.router, command, current.deadline); err != nil {
				return err
			}
		}
		return newCheckError("no retention rule has the prefix %q", change.Prefix)
	}
	effective := expiry.Rule{Prefix: change.Prefix, Duration: rules.FindDuration(change.Prefix)}
	var preview *retention.Preview
	// A range without a quorum must not keep an operator from stopping the removal of data.
	if isDryRun || effective.Duration <= before.Rules.FindDuration(change.Prefix) {
		estimate, err := retention.PreviewRules(current.router, rules, change.Prefix, current.deadline)
		if err != nil {
			return fmt.Errorf("estimate what the rule removes: %w", err)
		}
		preview = &estimate
	}
	if !isDryRun {
		if err := retention.ChangeRules(current.router, command, current.deadline); err != nil {
			return err
		}
	}
	return printRuleChange(current, ruleChange{preview, isDryRun, before.IsPaused && len(rules) > 0}, &effective)
}

// ruleChange is the effect of a command on the cluster's keys. Preview may be nil.
type ruleChange struct {
	*retention.Preview
	IsDryRun bool `json:"dry_run"`
	IsPaused bool `json:"paused,omitempty"`
}

// printRuleChange takes a nil effective for a change of all rules.
func printRuleChange(current invocation, change ruleChange, effective *expiry.Rule) error {
	var encoded *ruleJSON
	text, scope := "", "cluster"
	if effective != nil {
		encoded, scope = new(newRuleJSON(*effective)), "prefix"
		text = fmt.Sprintf("retention under %q: %s\n", effective.Prefix, effective.Duration)
	}
	if current.isJSON {
		return printJSON(current.output, struct {
			*ruleJSON
			ruleChange
		}{encoded, change})
	}
	if preview := change.Preview; preview != nil {
		text += fmt.Sprintf("this removes about %d writes now (%s of the %s's %s of cold data)\n",
			preview.ExpiredWrites, formatSize(preview.ExpiredBytes), scope, formatSize(preview.ColdBytes))
	}
	if change.IsPaused {
		text += pauseNotice
	}
	if change.IsDryRun {
		text += "dry run: nothing was changed\n"
	}
	_, err := fmt.Fprint(current.output, text)
	return err
}

type ruleJSON struct {
	Prefix    *string `json:"prefix,omitempty"`
	PrefixHex string  `json:"prefix_hex,omitempty"`
	Duration  string  `json:"duration"`
	// DelaySeconds is the downtime that does not count toward Duration.
	DelaySeconds float64 `json:"delay_seconds,omitempty"`
}

func newRuleJSON(rule expiry.Rule) ruleJSON {
	encoded := ruleJSON{Duration: rule.Duration.String()}
	encoded.Prefix, encoded.PrefixHex = encodeJSONBytes(rule.Prefix)
	return encoded
}

func newRetentionListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the rules", Args: cobra.NoArgs}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error { return flags.runWithRouter(command, listRules) }
	return command
}

func listRules(current invocation) error {
	state, err := retention.GetRules(current.router, current.deadline)
	if err != nil {
		return err
	}
	var maxDelay time.Duration
	encoded, rows := make([]ruleJSON, len(state.Rules)), [][]any{{"PREFIX", "DURATION"}}
	for index, rule := range state.Rules {
		delay := state.GetDelay(rule.Duration, time.Unix(0, state.Timeline.Time))
		encoded[index], maxDelay = newRuleJSON(rule), max(maxDelay, delay)
		encoded[index].DelaySeconds = delay.Seconds()
		rows = append(rows, []any{fmt.Sprintf("%q", rule.Prefix), rule.Duration})
	}
	if current.isJSON {
		return printJSON(current.output, encoded)
	}
	if err = printTable(current.output, rows); err == nil && state.IsPaused {
		_, err = fmt.Fprint(current.output, pauseNotice)
	} else if err == nil && maxDelay > 0 {
		_, err = fmt.Fprintf(current.output, "keys expire up to %s later: downtime does not count until `tierkv retention resume`\n", maxDelay)
	}
	return err
}
