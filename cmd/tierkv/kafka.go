package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/operations/kafkaclient"
	"github.com/curlew-grid/tierkv/internal/operations/kafkasink"
	"github.com/curlew-grid/tierkv/internal/operations/kafkasource"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/server"
)

// connector is a sink or a source.
type connector interface {
	Run(context.Context, *router.Router) error
	CheckReady() error
}

// connectorConstructor checks config, which holds the settings that only its connector has.
type connectorConstructor[Config any, Connector connector] func(
	config Config, dialer *kafkaclient.Dialer, logger *slog.Logger, metrics prometheus.Registerer) (Connector, error)

func newKafkaCommand() *cobra.Command {
	sink := newConnectorCommand(kafkasink.NewSink, &cobra.Command{
		Use:   "sink --config FILE",
		Short: "Store the records of Kafka topics",
		Long: `Store the records of Kafka topics, until SIGINT or SIGTERM. Templates build the keys and values of each record,
which are one atomic write. An offset is committed only after every record before it is stored.
Processes with the same file share the partitions. The smallest file is:

  kafka: {brokers: ['127.0.0.1:9092'], group: tierkv-reports}
  topics: [reports]
  writes:
    - {key: 'm/{{meter}}/h/{{read_at|time}}', value: '{{@value}}'}

The exit code is 1 if Kafka has deleted unread records, and 2 for a bad record without a dead_letter_topic.`,
	})
	source := newConnectorCommand(kafkasource.NewSource, &cobra.Command{
		Use:   "source --config FILE",
		Short: "Publish a feed to a Kafka topic",
		Long: `Publish a feed to a Kafka topic, in order for each key, until SIGINT or SIGTERM. The changes and the cursor are
written in one transaction. Processes with the same file share the feed's parts. The smallest file is:

  kafka: {brokers: ['127.0.0.1:9092'], group: tierkv-fraud}
  feed: fraud
  topic: changes

The exit code is 1 if changes after the cursor no longer exist.`,
	})
	return newGroupCommand("kafka", "Store Kafka topics, and publish feeds to them", sink, source)
}

func newConnectorCommand[Config any, Connector connector](
	newConnector connectorConstructor[Config, Connector], command *cobra.Command,
) *cobra.Command {
	var flags kafkaFlags
	flags.addFlags(command.Flags())
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := readKafkaFile[Config](&flags, command.Flags())
		if err != nil {
			return newUsageError("--config %s: %w", flags.configPath, err)
		}
		log, err := newNodeLog(command.ErrOrStderr(), flags.logLevel, flags.logFormat)
		if err != nil {
			return newUsageError("%w", err)
		}
		// runCommandLine adds the final error to the queue and flushes it.
		command.SetErr(log.queue)
		dialer, err := kafkaclient.NewDialer(file.Kafka, log.logger)
		if err != nil {
			return newUsageError("--config %s: %w", flags.configPath, err)
		}
		metrics := prometheus.NewRegistry()
		registerProcessMetrics(metrics)
		created, err := newConnector(file.Connector, dialer, log.logger, metrics)
		if err != nil {
			return newUsageError("--config %s: %w", flags.configPath, err)
		}
		return runConnector(command.Context(), created, &flags, log.logger, metrics)
	}
	return command
}

func runConnector(
	ctx context.Context, c connector, flags *kafkaFlags, logger *slog.Logger, metrics prometheus.Gatherer,
) error {
	// No signal closes this router, since the connector finishes its writes first.
	clusterRouter, _, err := flags.client.newRouter()
	if err != nil {
		return err
	}
	defer clusterRouter.Close()
	if flags.httpAddress != "" {
		listener, err := net.Listen("tcp", flags.httpAddress)
		if err != nil {
			return newUsageError("--http-address: %w", err)
		}
		defer listener.Close()
		server.StartHTTP(listener, logger).SetHandler(newConnectorHandler(c, metrics))
		logger.Info("serving metrics and probes", "address", listener.Addr().String())
	}
	if err := clusterRouter.CompareEndpoints(time.Now().Add(connectTimeout)); err != nil {
		return err
	}
	switch err := c.Run(ctx, clusterRouter); {
	case err == nil:
		logger.Info("the process has stopped")
		return nil
	case errors.Is(err, kafkaclient.ErrGap):
		return newCheckError("%w", err)
	case errors.Is(err, kafkaclient.ErrInvalidInput):
		return newUsageError("%w", err)
	default:
		return err
	}
}

// newConnectorHandler serves only metrics and probes. It asks for no credentials, so it shows no cause and no profile.
func newConnectorHandler(c connector, metrics prometheus.Gatherer) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if c.CheckReady() != nil {
			http.Error(w, "not ready: waiting for Kafka or for the store; the log has the cause", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}
