package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	defaultS3simAddress = "127.0.0.1:7400"
	// s3simHeaderTimeout closes connections that never send a request.
	s3simHeaderTimeout = time.Minute
)

func newS3simCommand() *cobra.Command {
	return newGroupCommand("s3sim", "Run and control a local S3-protocol server with injectable faults",
		newS3simServeCommand(), newS3simFaultCommand(), newS3simStatsCommand())
}

func newS3simServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "serve --data-dir DIR",
		Short:   "Serve one bucket from a directory until SIGINT or SIGTERM",
		Long:    "Serves one bucket from a directory, with path-style addressing. It is for development and tests: it does not verify signatures, and anyone who can reach it can inject faults.",
		Example: "  tierkv s3sim serve --data-dir /tmp/bucket",
		Args:    cobra.NoArgs,
	}
	var options s3sim.Options
	command.Flags().StringVar(&options.Directory, "data-dir", "", "`directory` that holds the objects")
	command.Flags().StringVar(&options.Bucket, "bucket", s3sim.DefaultBucket, "`name` of the bucket")
	command.Flags().StringVar(&options.AccessKey, "access-key", "", "refuse requests that name another access `key` (default: accept any)")
	address := command.Flags().String("address", defaultS3simAddress, "`host:port` to listen on")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Directory == "" {
			return newUsageError("--data-dir is required")
		}
		handler, err := s3sim.NewServer(options)
		if err != nil {
			return err
		}
		defer handler.Close()
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		// Stopping is a crash, which the store's atomic, synced writes make safe.
		server := &http.Server{Handler: handler, ReadHeaderTimeout: s3simHeaderTimeout}
		defer context.AfterFunc(command.Context(), func() { _ = server.Close() })()
		fmt.Fprintf(command.OutOrStdout(), "serving bucket %s at http://%s\n", options.Bucket, listener.Addr())
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return command
}

func newS3simFaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fault",
		Short: "Replace the server's active faults; no flags clears them",
		Example: `  tierkv s3sim fault --latency-p50 30ms --latency-p99 150ms
  tierkv s3sim fault --down
  tierkv s3sim fault`,
		Args: cobra.NoArgs,
	}
	var faults objstore.Faults
	flags := command.Flags()
	flags.BoolVar(&faults.IsDown, "down", false, "close every connection without a response")
	flags.DurationVar(&faults.LatencyP50, "latency-p50", 0, "median time to first byte")
	flags.DurationVar(&faults.LatencyP99, "latency-p99", 0, "99th percentile of a log-normal time to first byte (default: constant latency)")
	flags.Float64Var(&faults.ErrorRate, "error-rate", 0, "share of requests that fail with 500, from 0 to 1")
	flags.Float64Var(&faults.PartialWriteRate, "partial-write-rate", 0,
		"share of puts that are truncated, reported as failed or landed late, and of gets with a short or corrupt body")
	flags.IntVar(&faults.Throttle, "throttle", 0, "requests per second above which the server answers 503 SlowDown (default: no limit)")
	flags.BoolVar(&faults.OmitsChecksums, "omit-checksums", false, "report no CRC-32C")
	flags.BoolVar(&faults.FailsOpenConnections, "fail-open-connections", false, "answer 503 on the connections that are open now")
	flags.StringVar(&faults.ThrottledNamePart, "throttle-names", "", "answer 503 SlowDown for objects whose names contain this `text`")
	flags.StringVar(&faults.UndeletableNamePart, "undeletable-names", "", "in bulk deletes, report AccessDenied for objects whose names contain this `text`")
	flags.BoolVar(&faults.IsTokenExpired, "expire-tokens", false, "answer 400 ExpiredToken to requests with a session token")
	flags.StringVar(&faults.RequiredKMSKey, "require-kms-key", "", "deny puts that do not name this KMS `key`")
	flags.BoolVar(&faults.IsKMSKeyDisabled, "disable-kms-key", false, "answer 400 KMS.DisabledException to puts and gets")
	flags.BoolVar(&faults.IsDirectoryBucket, "directory-bucket", false, "refuse to list a prefix that does not end in /")
	flags.BoolVar(&faults.IgnoresIfMatch, "ignore-if-match", false, "store a put whatever its If-Match says")
	flags.BoolVar(&faults.IgnoresIfNoneMatch, "ignore-if-none-match", false, "store a put whatever its If-None-Match says")
	flags.Float64Var(&faults.ConflictRate, "conflict-rate", 0, "share of conditional puts that fail with 409, from 0 to 1")
	flags.StringVar(&faults.ExpiringNamePart, "expiring-names", "",
		"announce an expiration for objects whose names contain this `text`; nothing is deleted")
	flags.DurationVar(&faults.ClockSkew, "clock-skew", 0,
		"offset of the server's clock; requests signed over 15 minutes from it get 403 RequestTimeTooSkewed")
	setS3simCall(command, func(ctx context.Context, endpoint string) error {
		if err := faults.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		return s3sim.SetFaults(ctx, endpoint, faults)
	})
	return command
}

func newS3simStatsCommand() *cobra.Command {
	command := &cobra.Command{Use: "stats", Short: "Print the server's request counts and stored totals as JSON", Args: cobra.NoArgs}
	setS3simCall(command, func(ctx context.Context, endpoint string) error {
		stats, err := s3sim.GetStats(ctx, endpoint)
		if err != nil {
			return err
		}
		return printJSON(command.OutOrStdout(), stats)
	})
	return command
}

// setS3simCall makes command run call against the server that --endpoint names.
func setS3simCall(command *cobra.Command, call func(ctx context.Context, endpoint string) error) {
	endpoint := command.Flags().String("endpoint", "http://"+defaultS3simAddress, "`URL` of the server")
	timeout := command.Flags().Duration("timeout", shortTimeout, "time limit of the command")
	command.Flags().Bool("json", false, "accepted for uniformity; any output is JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if parsed, err := url.Parse(*endpoint); err != nil || parsed.Scheme != "http" || parsed.Host == "" {
			return newUsageError("--endpoint %q is not an http:// URL", *endpoint)
		}
		if *timeout <= 0 {
			return newUsageError("--timeout is %s, expected a positive duration", *timeout)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		return call(ctx, *endpoint)
	}
}
