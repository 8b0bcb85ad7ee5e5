package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	defaultAddress    = "127.0.0.1:7401"
	endpointsVariable = "TIERKV_ENDPOINTS"
	// shortTimeout is the default --timeout of a command that makes one request; long operations use noTimeout.
	shortTimeout = 30 * time.Second
	noTimeout    = time.Duration(0)
	// connectTimeout bounds the wait for any endpoint to answer, when --timeout does not.
	connectTimeout = 10 * time.Second
)

// clientFlags are the flags of every command that talks to a cluster.
type clientFlags struct {
	endpoints   []string
	timeout     time.Duration
	isJSON      bool
	credentials credentialFlags
	// startTime is when the command first asked for its deadline.
	startTime time.Time
}

// invocation is what a client command works with.
type invocation struct {
	router      *router.Router
	credentials rpc.Credentials
	// deadline is when --timeout ends, or zero if it never does.
	deadline            time.Time
	isJSON              bool
	output, errorOutput io.Writer
	// streamContext ends the waits for input and output.
	streamContext context.Context //nolint:containedctx // An invocation lasts for one command.
}

// addClientFlags adds --endpoints, --timeout, --json and the credentials to command.
func addClientFlags(command *cobra.Command, defaultTimeout time.Duration) *clientFlags {
	flags := &clientFlags{}
	flags.addConnectionFlags(command.Flags())
	command.Flags().DurationVar(&flags.timeout, "timeout", defaultTimeout, "time limit of the command; 0 means none")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	return flags
}

// addConnectionFlags adds the flags that newRouter uses.
func (f *clientFlags) addConnectionFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.endpoints, "endpoints", nil,
		fmt.Sprintf("comma-separated `addresses` of nodes (default $%s, or %s)", endpointsVariable, defaultAddress))
	f.credentials.addFlags(flags)
}

// getEndpoints returns the addresses from the flag, the environment or the default.
func (f *clientFlags) getEndpoints() (addresses []string) {
	for _, address := range splitAddresses(cmp.Or(strings.Join(f.endpoints, ","), os.Getenv(endpointsVariable), defaultAddress)) {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func splitAddresses(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
}

// newRouter does not wait for a node. Its errors are usage errors.
func (f *clientFlags) newRouter() (*router.Router, rpc.Credentials, error) {
	// The default would send a script's `--endpoints "$UNSET"` to another cluster.
	if slices.Contains(f.endpoints, "") {
		return nil, rpc.Credentials{}, newUsageError("--endpoints is empty, expected at least one HOST:PORT")
	}
	credentials, err := f.credentials.getCredentials()
	if err != nil {
		return nil, credentials, err
	}
	dialer, err := rpc.NewDialer(credentials)
	if err != nil {
		return nil, credentials, newUsageError("--tls-ca, --tls-cert, --tls-key and the token: %w", err)
	}
	clusterRouter, err := dialer.NewRouter(f.getEndpoints())
	if err != nil {
		return nil, credentials, newUsageError("--endpoints: %w", err)
	}
	return clusterRouter, credentials, nil
}

// runWithRouter waits until an endpoint answers and then calls run. SIGINT and SIGTERM close the router, which ends its calls.
func (f *clientFlags) runWithRouter(command *cobra.Command, run func(invocation) error) error {
	if f.timeout < 0 {
		return newUsageError("--timeout is %s, expected 0 or more", f.timeout)
	}
	clusterRouter, credentials, err := f.newRouter()
	if err != nil {
		return err
	}
	defer clusterRouter.Close()
	var mayHaveEffect atomic.Bool
	clusterRouter.ObserveEffects(func(request *kv.Request) {
		// Init fails only if no call created the cluster, or with its own unknown outcome.
		if !isTieringRequest(request) && !isTemporarySnapshotRequest(command, request) && request.Method != nodeapi.Initialize.Name {
			mayHaveEffect.Store(true)
		}
	})
	defer context.AfterFunc(command.Context(), clusterRouter.Close)()
	streamContext, cancel := f.newStreamContext(command)
	defer cancel()
	current := invocation{
		router: clusterRouter, credentials: credentials, isJSON: f.isJSON, streamContext: streamContext,
		output:      &interruptibleWriter{ctx: streamContext, writer: command.OutOrStdout()},
		errorOutput: &interruptibleWriter{ctx: streamContext, writer: command.ErrOrStderr()},
	}
	defer command.SetErr(command.ErrOrStderr())
	command.SetErr(current.errorOutput)
	connectDeadline := time.Now().Add(cmp.Or(f.timeout, connectTimeout))
	if deadline, isLimited := streamContext.Deadline(); isLimited {
		connectDeadline = deadline
	}
	if err := clusterRouter.CompareEndpoints(connectDeadline); err != nil {
		return err
	}
	if f.timeout != noTimeout {
		current.deadline = connectDeadline
	}
	if err := clusterRouter.WaitReachable(connectDeadline); kv.GetStatus(err) == kv.StatusUnauthenticated || kv.GetStatus(err) == kv.StatusFailed {
		return err
	} else if err != nil {
		return fmt.Errorf("no node answers at %s: %w", strings.Join(f.getEndpoints(), ", "), err)
	}
	err = run(current)
	if kv.GetStatus(err) == kv.StatusRetry && command.Name() != "status" && command.Context().Err() == nil {
		err = fmt.Errorf("%w\nRun 'tierkv status' for the cause", err)
	}
	// Code 3 promises that nothing changed.
	if getExitCode(err) == exitUnavailable && mayHaveEffect.Load() && !errors.Is(err, recovery.ErrNoChange) {
		return &exitError{fmt.Errorf("%w\nAll or part of the command may have taken effect", err), exitOutcomeUnknown}
	}
	return err
}

// newStreamContext is newTimeoutContext, counted from its first call.
func (f *clientFlags) newStreamContext(command *cobra.Command) (context.Context, context.CancelFunc) {
	if f.startTime.IsZero() {
		f.startTime = time.Now()
	}
	return newTimeoutContext(command.Context(), command, f.startTime)
}

// newTimeoutContext returns a context that ends with ctx or at an explicit --timeout of command. The default would cut off a pager.
func newTimeoutContext(ctx context.Context, command *cobra.Command, startTime time.Time) (context.Context, context.CancelFunc) {
	timeout, err := command.Flags().GetDuration("timeout")
	if err != nil || timeout <= 0 || !command.Flags().Changed("timeout") {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, startTime.Add(timeout))
}

// newDeadlineContext returns the command's context, limited by deadline unless that is zero.
func newDeadlineContext(command *cobra.Command, deadline time.Time) (context.Context, context.CancelFunc) {
	if deadline.IsZero() {
		return context.WithCancel(command.Context())
	}
	return context.WithDeadline(command.Context(), deadline)
}
