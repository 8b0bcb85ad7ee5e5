package main

import "github.com/spf13/cobra"

func newNodeCommand() *cobra.Command {
	command := newGroupCommand("node", "Run a node, or manage the nodes of a cluster")
	return command
}
