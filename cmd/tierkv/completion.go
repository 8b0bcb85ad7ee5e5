package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/settings"
)

// completeSettingName completes the first argument with the names of the cluster settings.
func completeSettingName(_ *cobra.Command, arguments []string, prefix string) (names []cobra.Completion, _ cobra.ShellCompDirective) {
	for _, entry := range settings.GetDefaults().ListEntries() {
		if len(arguments) == 0 && strings.HasPrefix(entry.Name, prefix) {
			names = append(names, cobra.CompletionWithDesc(entry.Name, entry.Description))
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
