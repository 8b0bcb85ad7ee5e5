package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func newNodeConfirmCommand() *cobra.Command {
	var acceptsDataLoss bool
	command := newNodeStateCommand("confirm-disk", "State that nodes' disks were not rolled back", shortTimeout,
		func(r *router.Router, nodeIDs []keyspace.NodeID, _ admin.ProgressFunc, deadline time.Time) error {
			return admin.ConfirmDisks(r, nodeIDs, acceptsDataLoss, deadline)
		})
	command.Long = `After an unclean reboot, a node cannot tell its disk from an old copy, so its ranges wait for their
other voters. This command lets them serve without the absent ones. "tierkv status" names the nodes.
Confirming a disk that was restored from a copy or snapshot can lose acknowledged writes.
If a node was ever moved after a crash, delete its old data directory first.`
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false,
		"also confirm a disk that is known to be rolled back, after restoring a whole cluster")
	return command
}
