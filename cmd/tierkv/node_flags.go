package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

const (
	variablePrefix = "TIERKV_"
	// The default RESP and HTTP ports lie above the node's port, as in a development cluster, so nodes on one host need only distinct addresses.
	respPortOffset = 30
	httpPortOffset = 60
	// disabledAddress turns a listener off.
	disabledAddress = "off"
	minMemoryLimit  = 128 << 20
	// defaultUserCacheTimeout bounds both the delay of a revocation and the outage of the system range that no user notices.
	defaultUserCacheTimeout = 5 * time.Minute
	minUserCacheTimeout     = 5 * time.Second
)

// version1TableShare is set by the build tag mixedformats, so that tests of real processes meet tables of both formats.
// It gains nothing in production: see journal/table-format.md.
var version1TableShare float64

// nodeOptions is the configuration of `tierkv node`.
type nodeOptions struct {
	node             node.Config
	s3               objstore.S3Config
	dataDirectory    string
	listenAddress    string
	respAddress      string
	httpAddress      string
	tlsFiles         certificate.Files
	isInsecure       bool
	shutdownDelay    time.Duration
	userCacheTimeout time.Duration
	logLevel         string
	logFormat        string

	compressesLoopback bool

	// resolve parses these into the fields above.
	configPath, join, memoryLimit, diskLimit string
}

func (o *nodeOptions) addFlags(flags *pflag.FlagSet) {
	o.node.Tuning.Raft.Version1Share, o.node.Tuning.Tiering.Version1Share = version1TableShare, version1TableShare
	flags.SortFlags = false
	flags.StringVar(&o.configPath, "config", "", "YAML `file` whose keys are the names of these flags")
	flags.StringVar(&o.dataDirectory, "data-dir", "", "`directory` of this node's data, created if missing (required)")
	flags.StringVar(&o.node.Address, "address", defaultAddress, "`host:port` at which clients and other nodes reach this node")
	flags.StringVar(&o.listenAddress, "listen-address", "", "`host:port` to listen on, if it differs from --address")
	flags.StringVar(&o.respAddress, "resp-address", "", "`host:port` of the Redis protocol, or off (default 127.0.0.1, 30 above the node's port)")
	flags.StringVar(&o.httpAddress, "http-address", "", "`host:port` of metrics, probes and profiles, or off (default 127.0.0.1, 60 above the node's port)")
	flags.StringVar(&o.tlsFiles.CA, "tls-ca", "", "PEM `file` of the cluster's certificate authorities; turns on TLS and authentication on all listeners")
	flags.StringVar(&o.tlsFiles.Certificate, "tls-cert", "", "PEM `file` of this node's certificate")
	flags.StringVar(&o.tlsFiles.Key, "tls-key", "", "PEM `file` of this node's private key")
	flags.DurationVar(&o.userCacheTimeout, "user-cache-timeout", defaultUserCacheTimeout,
		"longest `duration` for which users are served without confirmation by the system range; 0 means no limit")
	flags.BoolVar(&o.isInsecure, "insecure", false, "allow listeners outside loopback without TLS and authentication")
	flags.StringVar(&o.join, "join", "", "comma-separated `addresses` of nodes of the cluster; may include this node")
	flags.BoolVar(&o.node.AllowsMovedUpgrade, "allow-moved-upgrade", false,
		"open a data directory of release 0.1 or 0.2 at a new address, host name or path; loses any later write of its old directory")
	flags.StringVar(&o.node.Zone, "zone", "", "`name` of the failure domain; a range's replicas go to distinct zones")
	flags.StringVar(&o.memoryLimit, "memory-limit", settings.FormatSize(node.DefaultMemoryLimit),
		"`size` of the process's memory; lowered to 90% of the machine's or the cgroup's")
	flags.StringVar(&o.diskLimit, "disk-limit", "", "`size` of the data directory, which also sets the backlog limit at which writes are refused (default: the cluster setting disk_limit)")
	flags.IntVar(&o.node.WorkerCount, "workers", 0, "`count` of Raft workers (default: derived from the usable cores)")
	flags.Duration("batch-interval", 0, "ignored, since batching follows the load")
	flags.StringVar(&o.s3.Bucket, "s3-bucket", "", "`name` of the cluster's bucket (required)")
	addS3Flags(flags, &o.s3)
	flags.BoolVar(&o.node.Tuning.Tiering.DisablePacking, "disable-upload-packing", false, "give each range its own objects; only for measuring what packing saves")
	flags.BoolVar(&o.compressesLoopback, "compress-loopback", false,
		"compress connections over loopback like all others; only for measuring on one machine")
	flags.DurationVar(&o.shutdownDelay, "shutdown-delay", 0, "least `duration` for which the node keeps forwarding requests after SIGTERM, while load balancers see that it is not ready")
	flags.StringVar(&o.logLevel, "log-level", "info", "`level` of the log: debug, info, warn or error")
	flags.StringVar(&o.logFormat, "log-format", "text", "`format` of the log: text or json")
}

// addS3Flags adds the flags of all fields but Bucket.
func addS3Flags(flags *pflag.FlagSet, config *objstore.S3Config) {
	flags.StringVar(&config.Endpoint, "s3-endpoint", "", "`URL` of an S3-compatible server, or a comma-separated list that shares the bucket by name hash (default: Amazon S3)")
	flags.StringVar(&config.Region, "s3-region", "", "`region` of the bucket (default "+objstore.DefaultRegion+")")
	flags.BoolVar(&config.UsePathStyle, "s3-path-style", false, "put the bucket in the URL's path instead of its host name")
	flags.StringVar(&config.StorageClass, "s3-storage-class", "", "storage `class` of uploaded objects (default: the bucket's)")
	flags.StringVar(&config.CAPath, "s3-ca-file", "", "PEM `file` of the authorities to trust for an https:// endpoint (default: the system's)")
	flags.StringVar(&config.AccessKey, "s3-access-key", "", "static access `key`")
	flags.StringVar(&config.SecretKey, "s3-secret-key", "", "static secret `key`; prefer the environment or the file, since other users can read a command line")
	flags.StringVar(&config.SessionToken, "s3-session-token", "", "session `token` of temporary static keys; prefer the environment or the file")
	flags.StringVar(&config.KMSKey, "s3-kms-key", "", "ID or ARN of the KMS `key` that encrypts uploaded objects (default: the bucket's encryption)")
	flags.BoolVar(&config.UseDefaultCredentials, "s3-default-credentials", false, "use the AWS SDK's credential chain instead of static keys")
}

// resolveValues fills the flags that the command line left out from the environment and then from the file, and validates the result.
func (o *nodeOptions) resolveValues(flags *pflag.FlagSet) error {
	if err := applyEnvironment(flags); err != nil {
		return err
	}
	if o.configPath != "" {
		if err := applyConfigFile(flags, o.configPath); err != nil {
			return fmt.Errorf("--config %s: %w", o.configPath, err)
		}
	}
	switch {
	case o.dataDirectory == "":
		return errors.New("--data-dir is required")
	case o.s3.Bucket == "":
		return errors.New("--s3-bucket is required; `tierkv dev` runs a local cluster with its own object store")
	case o.isInsecure && o.hasTLS():
		return errors.New("--insecure contradicts --tls-ca, --tls-cert and --tls-key")
	case o.userCacheTimeout != 0 && o.userCacheTimeout < minUserCacheTimeout:
		return fmt.Errorf("--user-cache-timeout is %s, expected 0 or at least %s", o.userCacheTimeout, minUserCacheTimeout)
	case o.shutdownDelay < 0:
		return fmt.Errorf("--shutdown-delay is %s, expected 0 or more", o.shutdownDelay)
	case o.node.WorkerCount < 0:
		return fmt.Errorf("--workers is %d, expected 0 or more", o.node.WorkerCount)
	}
	return cmp.Or(o.resolveLimits(), o.resolveAddresses(), o.s3.Validate())
}

func (o *nodeOptions) hasTLS() bool { return o.tlsFiles != certificate.Files{} }

func (o *nodeOptions) isAnyHostAllowed() bool { return o.hasTLS() || o.isInsecure }

func getVariableName(flagName string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if value := os.Getenv(getVariableName(flag.Name)); value != "" && !flag.Changed {
			if setErr := flags.Set(flag.Name, value); setErr != nil {
				err = fmt.Errorf("%s: %w", getVariableName(flag.Name), setErr)
			}
		}
	})
	return err
}

// listUnknownVariables returns the variables that have the prefix but name no flag. They are not errors,
// because Kubernetes sets variables such as TIERKV_SERVICE_HOST for a service called tierkv.
func listUnknownVariables(flags *pflag.FlagSet) (names []string) {
	isKnown := map[string]bool{endpointsVariable: true, tokenVariable: true, getVariableName(tokenFileFlag): true}
	flags.VisitAll(func(flag *pflag.Flag) { isKnown[getVariableName(flag.Name)] = true })
	for _, assignment := range os.Environ() {
		if name, _, _ := strings.Cut(assignment, "="); strings.HasPrefix(name, variablePrefix) && !isKnown[name] {
			names = append(names, name)
		}
	}
	return names
}

func (o *nodeOptions) resolveLimits() (err error) {
	if o.node.MemoryLimit, err = parseLimit("--memory-limit", o.memoryLimit, minMemoryLimit); err != nil || o.diskLimit == "" {
		return err
	}
	o.node.DiskLimit, err = parseLimit("--disk-limit", o.diskLimit, settings.MinDiskLimit)
	return err
}

func parseLimit(flagName, text string, minimum int64) (int64, error) {
	size, err := settings.ParseSize(text)
	if err != nil {
		return 0, fmt.Errorf("%s %q: %w", flagName, text, err)
	}
	if size < minimum {
		return 0, fmt.Errorf("%s is %s, expected at least %s", flagName, text, settings.FormatSize(minimum))
	}
	return size, nil
}

func (o *nodeOptions) resolveAddresses() error {
	if err := rpc.ValidateAddress(o.node.Address); err != nil {
		return fmt.Errorf("--address %w", err)
	}
	host, portText, _ := net.SplitHostPort(o.node.Address)
	if net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("--address %s cannot be reached by other nodes; name this host, and use --listen-address to listen on all interfaces", o.node.Address)
	}
	o.node.Join = splitAddresses(o.join)
	for _, address := range o.node.Join {
		if err := rpc.ValidateAddress(address); err != nil {
			return fmt.Errorf("--join %w", err)
		}
	}
	port, _ := strconv.Atoi(portText)
	o.listenAddress = cmp.Or(o.listenAddress, o.node.Address)
	o.respAddress = cmp.Or(o.respAddress, fmt.Sprint("127.0.0.1:", port+respPortOffset))
	o.httpAddress = cmp.Or(o.httpAddress, fmt.Sprint("127.0.0.1:", port+httpPortOffset))
	return nil
}

// resolveListenAddress returns the one IP address and port to bind, so that the loopback check and the listener cannot disagree.
func resolveListenAddress(address string, isAnyHostAllowed bool) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() && !isAnyHostAllowed {
		return nil, fmt.Errorf("%s is not a loopback address, and anyone who can reach it gets full access without TLS or authentication; set --tls-ca, --tls-cert and --tls-key, or allow that with --insecure", address)
	}
	return resolved, nil
}
