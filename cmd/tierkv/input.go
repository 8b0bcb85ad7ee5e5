package main

import (
	"encoding/hex"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// hexFlag is --hex, which lets arguments hold any bytes.
type hexFlag struct{ isSet bool }

func addHexFlag(command *cobra.Command) *hexFlag {
	flag := &hexFlag{}
	command.Flags().BoolVar(&flag.isSet, "hex", false, "keys and values on the command line and in the output are hexadecimal")
	return flag
}

// decodeArgument returns the bytes of the argument called name.
func (f *hexFlag) decodeArgument(name, argument string) ([]byte, error) {
	if !f.isSet {
		return []byte(argument), nil
	}
	data, err := hex.DecodeString(argument)
	if err != nil {
		return nil, newUsageError("%s is not hexadecimal: %w", name, err)
	}
	return data, nil
}

// formatBytes is formatBytes, or hexadecimal if the flag is set.
func (f *hexFlag) formatBytes(data []byte) string {
	if f.isSet {
		return hex.EncodeToString(data)
	}
	return formatBytes(data)
}

// runRequest validates a request for one key before it connects, runs it, and calls print with a successful response.
func runRequest(command *cobra.Command, flags *clientFlags, request kv.Request, print func(invocation, kv.Response) error) error {
	if err := request.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	return flags.runWithRouter(command, func(current invocation) error {
		execute, err := newRequestExecutor(command, current)
		if err != nil {
			return err
		}
		response := execute(request, current.deadline)
		if err := response.GetError(); err != nil {
			return fmt.Errorf("%s %s: %w", command.Name(), formatBytes(request.Key), err)
		}
		return print(current, response)
	})
}

// printWriteResult prints nothing, or with --json an acknowledgement.
func printWriteResult(current invocation, _ kv.Response) error {
	if !current.isJSON {
		return nil
	}
	return printJSON(current.output, map[string]bool{"ok": true})
}

// conditionFlags are the flags that make a put or delete conditional.
type conditionFlags struct {
	isAbsent, isPresent bool
	expected            string
	versionSize         int
}

func addConditionFlags(command *cobra.Command) *conditionFlags {
	flags := &conditionFlags{}
	command.Flags().BoolVar(&flags.isPresent, "if-present", false, "write only if the key has a value; otherwise exit with 1")
	command.Flags().StringVar(&flags.expected, "if-value", "", "write only if the key has this `value`; otherwise exit with 1")
	command.MarkFlagsMutuallyExclusive("if-present", "if-value")
	return flags
}

// applyTo sets the condition of request.
func (f *conditionFlags) applyTo(request *kv.Request, command *cobra.Command, encoding *hexFlag) (err error) {
	switch {
	case f.isAbsent:
		request.Condition = kv.ConditionAbsent
	case f.isPresent:
		request.Condition = kv.ConditionPresent
	case command.Flags().Changed("if-value"):
		request.Condition = kv.ConditionEquals
		request.Expected, err = encoding.decodeArgument("--if-value", f.expected)
	case command.Flags().Changed("if-newer"):
		if request.Condition, err = kv.NewNewerCondition(f.versionSize); err != nil {
			return newUsageError("--if-newer: %w", err)
		}
	}
	return err
}
