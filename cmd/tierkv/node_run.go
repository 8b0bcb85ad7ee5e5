package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/memorybudget"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/parallelism"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/transport"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server"
	"github.com/curlew-grid/tierkv/internal/server/audit"
	"github.com/curlew-grid/tierkv/internal/server/auth"
	"github.com/curlew-grid/tierkv/internal/server/node"
	"github.com/curlew-grid/tierkv/internal/server/resp"
)

const (
	bucketCheckTimeout = 3 * time.Second
	// restartCheckTimeout is how long a restart waits for that check, since the first lease waits for a silent bucket too (I5).
	restartCheckTimeout = 250 * time.Millisecond
	// handoverTimeout bounds the leadership transfers of a shutdown, and drainTimeout the gRPC calls that follow them.
	handoverTimeout = 5 * time.Second
	drainTimeout    = 12 * time.Second
)

// nodeListeners holds a node's sockets; resp and http are nil when turned off.
type nodeListeners struct {
	node, resp, http net.Listener
	hasTLS           bool
	httpServer       *server.HTTP // serves http
}

// runNode serves until ctx ends or the node fails. It releases nothing: the node is crash-only, and the process ends next.
func runNode(ctx context.Context, options *nodeOptions, log *nodeLog) error {
	logger := log.logger
	ignoreHangups(logger)
	certificates, err := openNodeCertificates(options, logger)
	if err != nil {
		return err
	}
	if options.node.MemoryLimit, err = fitMemoryLimit(options.node.MemoryLimit, measureMemory(), logger); err != nil {
		return err
	}
	memoryBudget := startHeapManager(ctx, options.node.MemoryLimit)
	listeners, err := openNodeListeners(options, certificates, memoryBudget)
	if err != nil {
		return err
	}
	go parallelism.RunGovernor(ctx)
	go watchMemorySize(ctx, options.node.MemoryLimit, measureMemory, applyMemoryLimit, logger)
	disk, err := vfs.OpenOS(options.dataDirectory)
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	volatile, err := disk.OpenVolatile()
	if err != nil {
		logger.Warn("cannot keep the WAL position in memory; a crash will count as a reboot", "error", err)
	}
	if options.node.DirectoryLocation, err = locateDirectory(options.dataDirectory); err != nil {
		return fmt.Errorf("--data-dir %s: %w", options.dataDirectory, err)
	}
	ctx, stopNode := context.WithCancel(ctx)
	defer stopNode()
	bucketFailures := make(chan error, 1)
	var hasBucketCheckPassed atomic.Bool
	store, err := openObjectStore(options.s3, node.IsDirectoryClaimed(disk), &hasBucketCheckPassed, logger, func(err error) {
		bucketFailures <- err
		stopNode()
	})
	if err != nil {
		return err
	}
	if err := node.ClaimDirectory(disk); err != nil {
		return fmt.Errorf("--data-dir %s: %w", options.dataDirectory, err)
	}
	if options.compressesLoopback {
		transport.EnableLoopbackCompression()
	}
	var relay transport.Relay
	var newTLSConfig func() *tls.Config
	if certificates != nil {
		newTLSConfig = certificates.NewClientConfig
	}
	network := transport.NewTCP(&relay, newTLSConfig)
	network.FitQueues(options.node.MemoryLimit)
	clientListener := transport.SplitListener(listeners.node, &relay, certificate.HasNodeCertificate)
	listeners.node = clientListener
	if listeners.http != nil {
		listeners.httpServer = server.StartHTTP(listeners.http, logger)
	}
	running, err := node.Start(options.node, node.Environment{
		Scheduler: sched.NewPermanent(), FS: disk, Network: network, Dialer: rpc.NewNodeDialer(certificates), ObjectStore: store, Logger: logger,
		NewWriteAuthorizer: auth.NewWriteAuthorizer[*node.Node], MemoryBudget: memoryBudget,
		OpenBucket: func(bucket, storageClass, kmsKey string) (objstore.Store, error) {
			config := options.s3
			config.Bucket, config.StorageClass, config.KMSKey = bucket, storageClass, cmp.Or(kmsKey, config.KMSKey)
			return objstore.OpenBucket(sched.NewPermanent(), config)
		},
		VolatileFS: volatile, IsStopRequested: func() bool { return ctx.Err() != nil },
		RemoveVolatileFile: func(directoryLocation, name string) error {
			_, path, _ := strings.Cut(directoryLocation, ":")
			return disk.RemoveVolatileFile(path, name)
		},
	})
	switch isStopped := errors.Is(err, ownership.ErrStopRequested); {
	case isStopped && len(bucketFailures) > 0:
		return <-bucketFailures
	case isStopped:
		return nil
	case err != nil:
		return fmt.Errorf("start the node in %s: %w", options.dataDirectory, err)
	}
	relay.SetReceiver(running)
	network.LimitWrites(running.GetPeerWriteInterval)
	network.RegisterMetrics(running.GetMetrics())
	clientListener.RegisterMetrics(running.GetMetrics())
	registerProcessMetrics(running.GetMetrics())
	if certificates != nil {
		registerExpiryMetric(running.GetMetrics(), certificates)
	}
	logger.Info("listening", "address", options.listenAddress, "resp_address", options.respAddress, "http_address", options.httpAddress, "tls", listeners.hasTLS, "version", version.GetBuild().Release)

	statusPage := newStatusPage(running, rpc.NewNodeDialer(certificates), options.node.Address)
	switch err := serveNode(ctx, running, listeners, statusPage, &hasBucketCheckPassed, options, log); {
	case errors.Is(err, node.ErrDecommissioned):
		logger.Info("stopping", "reason", err)
		return nil
	case errors.Is(err, node.ErrRetired):
		log.queue.flushRecords(logFlushTimeout)
		return restartProcess()
	case err == nil && len(bucketFailures) > 0:
		return <-bucketFailures
	default:
		return err
	}
}

// locateDirectory returns the value of node.Config.DirectoryLocation.
func locateDirectory(directory string) (string, error) {
	hostname, hostnameErr := os.Hostname()
	path, pathErr := filepath.Abs(directory)
	return hostname + ":" + path, errors.Join(hostnameErr, pathErr)
}

// openNodeListeners returns TLS listeners unless certificates is nil.
func openNodeListeners(options *nodeOptions, certificates *certificate.Source, memoryBudget *memorybudget.Budget) (listeners nodeListeners, _ error) {
	listeners.hasTLS = certificates != nil
	listenFlagName := "--listen-address"
	if options.listenAddress == options.node.Address {
		listenFlagName = "--address"
	}
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return listeners, fmt.Errorf("read the limit of open files: %w", err)
	}
	// Hot tables get half of the descriptors that the listeners leave.
	options.node.MaxOpenTableFiles = int(min(fileLimit.Cur/4, math.MaxInt32))
	options.node.Tuning.Objects.MaxRequestCount = int(min(max(fileLimit.Cur/16, 1), math.MaxInt32))
	options.s3.MaxIdleConnectionCount = options.node.Tuning.Objects.MaxRequestCount
	for _, current := range []struct {
		flagName, address string
		listener          *net.Listener
		protocols         []string // ALPN
		// fileDivisor sets the listener's share of the descriptors. Half remain for files and outgoing connections.
		fileDivisor uint64
	}{
		{listenFlagName, options.listenAddress, &listeners.node, []string{"h2"}, 4},
		{"--resp-address", options.respAddress, &listeners.resp, nil, 5},
		{"--http-address", options.httpAddress, &listeners.http, []string{"http/1.1"}, 20},
	} {
		if current.address == disabledAddress && current.listener != &listeners.node {
			continue
		}
		resolved, err := resolveListenAddress(current.address, options.isAnyHostAllowed())
		if _, mayBeTransient := errors.AsType[*net.DNSError](err); mayBeTransient {
			return listeners, fmt.Errorf("%s: %w", current.flagName, err)
		} else if err != nil {
			return listeners, newUsageError("%s: %w", current.flagName, err)
		}
		socket, err := net.ListenTCP("tcp", resolved)
		if err != nil {
			return listeners, fmt.Errorf("%s: %w", current.flagName, err)
		}
		maxCount := min(fileLimit.Cur/current.fileDivisor, server.MaxConnectionCount)
		if current.listener == &listeners.node {
			*current.listener = server.LimitNodeConnections(socket, int(maxCount), options.node.MemoryLimit, memoryBudget, listeners.hasTLS)
		} else {
			*current.listener = server.LimitConnections(socket, int(maxCount))
		}
		if listeners.hasTLS && current.listener == &listeners.resp {
			*current.listener = resp.NewTLSListener(*current.listener, certificates.NewServerConfig(current.protocols...))
		} else if listeners.hasTLS {
			*current.listener = tls.NewListener(*current.listener, certificates.NewServerConfig(current.protocols...))
		}
	}
	return listeners, nil
}

// openObjectStore returns the error of classifyBucketError. If that takes a restart over restartCheckTimeout, it goes to handleLateFailure instead.
// It sets hasPassed once there is no such error.
func openObjectStore(
	config objstore.S3Config, hasStartedBefore bool, hasPassed *atomic.Bool, logger *slog.Logger, handleLateFailure func(error),
) (objstore.Store, error) {
	store, err := objstore.OpenBucket(sched.NewReal(), config)
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	result := make(chan error, 1)
	go func() {
		err := classifyBucketError(store.CheckBucket(time.Now().Add(bucketCheckTimeout)), config.Bucket, hasStartedBefore, logger)
		hasPassed.Store(err == nil)
		result <- err
	}()
	if !hasStartedBefore {
		return store, <-result
	}
	select {
	case err = <-result:
	case <-time.After(restartCheckTimeout):
		go func() {
			if err := <-result; err != nil {
				handleLateFailure(err)
			}
		}()
	}
	return store, err
}

// classifyBucketError fails on a wrong bucket, but not on an outage, which must not keep a node from starting (I5).
// Denied access may be such an outage, so it stops only a node's first start. So does a server that ignores conditional
// puts, since the data in it must stay readable.
func classifyBucketError(err error, bucket string, hasStartedBefore bool, logger *slog.Logger) error {
	switch isMisconfigured := errors.Is(err, objstore.ErrMisconfigured); {
	case errors.Is(err, objstore.ErrConditionsIgnored) && hasStartedBefore:
		logger.Error("starting without uploads", "error", err)
	case isMisconfigured && !objstore.IsDenial(err):
		return newUsageError("bucket %s: %w", bucket, err)
	case isMisconfigured && !hasStartedBefore:
		return fmt.Errorf("bucket %s: %w", bucket, err)
	case err != nil:
		logger.Warn("object storage is unavailable; starting without it", "error", err)
	}
	return nil
}

// serveNode returns the first failure of the node or a listener. When ctx ends, it hands over leadership, drains requests and returns nil.
func serveNode(
	ctx context.Context, running *node.Node, listeners nodeListeners, statusPage http.Handler, hasBucketCheckPassed *atomic.Bool,
	options *nodeOptions, log *nodeLog,
) error {
	failures := make(chan error, 4)
	watchTask := func(task func() error) {
		go func() {
			if err := task(); err != nil {
				failures <- err
			}
		}()
	}
	var authenticator *auth.Authenticator
	if listeners.hasTLS {
		authenticator = startAuthenticator(running, options.userCacheTimeout)
	}
	served := servedNode{running, authenticator, hasBucketCheckPassed}
	httpHandler := server.NewHTTPHandler(running.GetMetrics(), served, statusPage, running.MeasureDelays)
	if listeners.hasTLS {
		httpHandler = server.RestrictHTTP(httpHandler, authenticator)
	}
	grpcServer := server.NewGRPC(audit.NewContext(ctx, log.auditLogger), served, authenticator)
	watchTask(running.Wait)
	watchTask(func() error { return grpcServer.Serve(listeners.node) })
	if listeners.http != nil {
		listeners.httpServer.SetHandler(httpHandler)
		watchTask(listeners.httpServer.AwaitFailure)
	}
	var drains sync.WaitGroup
	respContext, drainRESP := context.WithCancel(audit.NewContext(context.Background(), log.auditLogger))
	defer drainRESP()
	if listeners.resp != nil {
		drains.Add(1)
		watchTask(func() error {
			defer drains.Done()
			return resp.Serve(respContext, listeners.resp, running.GetRouter(), resp.DefaultTimeout, authenticator)
		})
	}
	drainRequests := func() {
		drainRESP()
		isRESPDrained := startWithTimeout(drains.Wait, resp.StopTimeout)
		<-startWithTimeout(grpcServer.Drain, drainTimeout)
		<-isRESPDrained
	}
	select {
	case err := <-failures:
		if errors.Is(err, node.ErrDecommissioned) {
			// This stop is graceful too, so forwarded requests get their replies.
			drainRequests()
		}
		return err
	case <-ctx.Done():
	}
	log.logger.Info("handing over leadership before stopping")
	drainTime := time.Now().Add(options.shutdownDelay)
	running.HandOverLeadership(time.Now().Add(handoverTimeout))
	time.Sleep(time.Until(drainTime))
	drainRequests()
	running.RecordShutdown(time.Now().Add(bucketCheckTimeout))
	return nil
}

// startWithTimeout runs task on a goroutine. The channel is closed once task has returned or timeout has passed.
func startWithTimeout(task func(), timeout time.Duration) <-chan struct{} {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	go func() {
		defer cancel()
		task()
	}()
	return ctx.Done()
}

// restartProcess replaces the process with a new run of the same command, which keeps its process ID for a supervisor.
func restartProcess() error {
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart the retired node: %w", err)
}

func newLogger(output io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, fmt.Errorf("--log-format is %q, expected text or json", format)
	}
}
