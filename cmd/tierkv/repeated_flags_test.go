package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestNoCommandDropsRepeatedFlagSilently(t *testing.T) {
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		var errorOutput strings.Builder
		command.SetErr(&errorOutput)
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			errorOutput.Reset()
			err := checkRepeatedFlags(command, []string{"--" + flag.Name + "=1", "--" + flag.Name + "=0"})
			_, isList := flag.Value.(pflag.SliceValue)
			if err == nil && !isList && errorOutput.Len() == 0 && flag.Annotations[overriddenAnnotation] == nil {
				t.Errorf("%s drops the first of two values of --%s", command.CommandPath(), flag.Name)
			}
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}

func TestRepeatedFlagIsRefusedBeforeAnyEffect(t *testing.T) {
	cluster := startModelCluster(t)
	for _, commandLine := range []string{
		"delete-range --prefix a --prefix b", "export --snapshot s --to file:///missing --prefix a --prefix=b", "user revoke u read --prefix a --prefix b",
		"batch write -f a --file b", "--json put a 1 --json=false", "config set gc_grace=1h gc_grace=2h", "init --set replicas=3 --set replicas=5",
		"backup list --s3-secret-key confidential --s3-secret-key confidential2",
	} {
		_, message := requireExitCode(t, t.Context(), commandLine, "", exitUsage)
		if !strings.Contains(message, "is repeated with different values") || strings.Contains(message, "confidential") {
			t.Errorf("tierkv %s reported %q, expected the repetition without its values", commandLine, message)
		}
	}
	if count := cluster.GetWriteCount(); count != 0 {
		t.Errorf("%d writes were applied, expected 0", count)
	}
	requireExitCode(t, t.Context(), "put --json --json -- --hex --hex=false", "", exitSuccess)
}

func TestRepeatedEndpointsAreJoined(t *testing.T) {
	command := &cobra.Command{}
	flags := addClientFlags(command, noTimeout)
	err := command.ParseFlags([]string{"--endpoints", "a:1,b:1", "--endpoints", "c:1,a:1"})
	if expected := []string{"a:1", "b:1", "c:1"}; err != nil || !slices.Equal(flags.getEndpoints(), expected) {
		t.Errorf("the endpoints are %q and the error is %v, expected %q", flags.getEndpoints(), err, expected)
	}
}

func TestNodeReportsOverriddenFlags(t *testing.T) {
	arguments := []string{"--zone", "a", "--workers", "1", "--zone", "b"}
	command, _, _ := newRootCommand().Find([]string{"node"})
	if err := command.ParseFlags(arguments); err != nil {
		t.Fatal(err)
	}
	if err := checkRepeatedFlags(command, arguments); err != nil || !slices.Equal(listOverriddenFlags(command.Flags()), []string{"zone"}) {
		t.Errorf("the overridden flags are %q and the error is %v, expected zone", listOverriddenFlags(command.Flags()), err)
	}
}
