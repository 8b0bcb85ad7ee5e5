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
	"runtime/debug"
	"syscall"
)

func main() {
	abortOnCrash()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks the command to finish; a second one gets the default action.
	context.AfterFunc(ctx, stop)
	os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

// abortOnCrash makes a panic or a fatal error end the process with SIGABRT. The runtime's exit code, 2, would tell
// a script that the command had no effect, and a supervisor that a restart is useless.
func abortOnCrash() {
	if os.Getenv("GOTRACEBACK") != "crash" {
		// A core dump holds values and secrets, so it must be asked for. Lowering a limit cannot fail.
		_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{})
	}
	debug.SetTraceback("crash")
}
