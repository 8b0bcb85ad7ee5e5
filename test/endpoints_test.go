package test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/server/rpctest"
)

func TestEndpointsOfTwoClustersAreRefused(t *testing.T) {
	first, second := startCluster(t, clusterOptions{}), rpctest.StartCluster(t)
	endpoints := []string{second.Addresses[0], first.Nodes[0].Address, first.Nodes[1].Address}
	// An endpoint that answers slowly is not compared.
	waitUntil(t, func() error {
		connected, err := client.Connect(t.Context(), client.Config{Endpoints: endpoints})
		if err == nil {
			requireNoError(t, connected.Close())
		}
		result := first.tryCommand("get", "key", "--endpoints", strings.Join(endpoints, ","))
		if !errors.Is(err, client.ErrInvalidArgument) || result.exitCode != 2 {
			return fmt.Errorf("the client returned %w and get gave %+v, expected two refusals", err, result)
		}
		return nil
	})
}
