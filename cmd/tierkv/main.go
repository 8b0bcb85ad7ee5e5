// Command tierkv runs the nodes of a cluster and is its command-line client.
//
// Listeners use plain TCP: no client asks for Multipath TCP, whose sockets also refuse the filter with which the benchmark partitions a node.
//
//go:debug multipathtcp=0
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks the command to finish; a second one gets the default action.
	context.AfterFunc(ctx, stop)
	os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
