package test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/devtools/devcluster"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// secureCluster is three nodes with TLS, which log at debug level. The client of testCluster is not set.
type secureCluster struct {
	*testCluster
	certificates certificate.Directory
	root         *secureCaller
}

func startSecureCluster(t *testing.T) *secureCluster {
	t.Helper()
	acquireClusterSlot(t)
	return openSecureCluster(t, makeTestDirectory(t), 0)
}

// openSecureCluster creates or reopens the cluster in dataDirectory. A basePort of zero picks free ports.
func openSecureCluster(t *testing.T, dataDirectory string, basePort int, nodeArguments ...string) *secureCluster {
	t.Helper()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Program: getProgram(t), DataDirectory: dataDirectory, BasePort: basePort, NodeCount: 3, HasTLS: true,
		NodeArguments: append([]string{"--log-level", "debug", "--s3-secret-key", confidentialValue}, nodeArguments...), OnExit: func(err error) { t.Error(err) },
	})
	requireNoError(t, err)
	t.Cleanup(func() {
		cluster.Kill()
		requireNoError(t, cluster.Close())
	})
	c := &secureCluster{testCluster: &testCluster{Cluster: cluster, t: t}, certificates: cluster.GetCertificateDirectory()}
	c.root = c.newCaller(cluster.GetRootCredentials())
	return c
}

// createUser creates a user with rights on a prefix, and returns callers with its certificate and with a token.
func (c *secureCluster) createUser(name, rights, prefix string) (byCertificate, byToken *secureCaller) {
	c.root.runCommand("user", "create", name)
	c.root.runCommand("user", "grant", name, rights, "--prefix", prefix)
	c.root.runCommand("cert", "create", "user", name, "--dir", string(c.certificates))
	files, token := c.certificates.GetUserFiles(name), strings.TrimSpace(c.root.runCommand("token", "create", name))
	return c.newCaller(rpc.Credentials{Files: files}), c.newCaller(rpc.Credentials{Files: certificate.Files{CA: files.CA}, Token: token})
}

// secureCaller uses each interface with one set of credentials. Its connections stay open until the test ends.
type secureCaller struct {
	rpc.Credentials
	cluster *secureCluster
	t       *testing.T

	goClient    *client.Client
	grpcClient  tierkvv1.KVClient
	redisClient *redis.Client
}

func (c *secureCluster) newCaller(userCredentials rpc.Credentials) *secureCaller {
	caller := &secureCaller{Credentials: userCredentials, cluster: c, t: c.t}
	transportCredentials := insecure.NewCredentials()
	if config := caller.newTLSConfig(); config != nil {
		transportCredentials = credentials.NewTLS(config)
	}
	connection, err := grpc.NewClient("passthrough:///"+c.Nodes[0].Address, grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy())
	requireNoError(c.t, err)
	caller.grpcClient = tierkvv1.NewKVClient(connection)
	caller.redisClient = redis.NewClient(&redis.Options{
		Addr: c.Nodes[1].RESPAddress, TLSConfig: caller.newTLSConfig(), Password: caller.Token,
		MaxRetries: -1, DialTimeout: operationTimeout, ReadTimeout: operationTimeout,
	})
	c.t.Cleanup(func() {
		_, _ = connection.Close(), caller.redisClient.Close()
		if caller.goClient != nil {
			_ = caller.goClient.Close()
		}
	})
	return caller
}

func (c *secureCaller) newTLSConfig() *tls.Config {
	if c.Files.CA == "" {
		return nil
	}
	source, err := certificate.OpenClient(c.Files)
	requireNoError(c.t, err)
	return source.NewClientConfig()
}

func (c *secureCaller) tryCommand(arguments ...string) commandResult {
	return c.cluster.tryCommandAs(c.Credentials, arguments...)
}

func (c *secureCaller) runCommand(arguments ...string) string {
	c.t.Helper()
	return c.tryCommand(arguments...).requireSuccess(c.t)
}

func (c *secureCaller) connectClient() (err error) {
	if c.goClient == nil {
		c.goClient, err = client.Connect(newOperationContext(c.t), client.Config{
			Endpoints: c.cluster.GetEndpoints(), CAFile: c.Files.CA, CertificateFile: c.Files.Certificate, KeyFile: c.Files.Key, Token: c.Token,
		})
	}
	return err
}

// protocolErrors holds the result of one operation on each data protocol.
type protocolErrors struct{ goClient, grpc, resp error }

func (c *secureCaller) putValue(key, value string) (errs protocolErrors) {
	ctx := newOperationContext(c.t)
	if errs.goClient = c.connectClient(); errs.goClient == nil {
		errs.goClient = c.goClient.Put(ctx, []byte(key), []byte(value))
	}
	_, errs.grpc = c.grpcClient.Put(metadata.NewOutgoingContext(ctx, c.getMetadata()), &tierkvv1.PutRequest{Key: []byte(key), Value: []byte(value)})
	errs.resp = c.redisClient.Set(ctx, key, value, 0).Err()
	return errs
}

func (c *secureCaller) getValue(key string) (errs protocolErrors) {
	ctx := newOperationContext(c.t)
	if errs.goClient = c.connectClient(); errs.goClient == nil {
		_, errs.goClient = c.goClient.Get(ctx, []byte(key))
	}
	_, errs.grpc = c.grpcClient.Get(metadata.NewOutgoingContext(ctx, c.getMetadata()), &tierkvv1.GetRequest{Key: []byte(key)})
	errs.resp = c.redisClient.Get(ctx, key).Err()
	return errs
}

func (c *secureCaller) getMetadata() metadata.MD {
	if c.Token == "" {
		return nil
	}
	return metadata.Pairs(rpc.AuthorizationHeader, "Bearer "+c.Token)
}

// getHTTPStatus returns the status code of a GET, or zero if the connection fails.
func (c *secureCaller) getHTTPStatus(path string) int {
	status, _ := c.getHTTPResponse(path)
	return status
}

func (c *secureCaller) getHTTPResponse(path string) (status int, body string) {
	return c.getNodeHTTPResponse(c.cluster.Nodes[2], path)
}

func (c *secureCaller) getNodeHTTPResponse(node *devcluster.Node, path string) (status int, body string) {
	config, scheme := c.newTLSConfig(), "https"
	if config == nil {
		scheme = "http"
	}
	request, err := http.NewRequestWithContext(newOperationContext(c.t), http.MethodGet, fmt.Sprintf("%s://%s%s", scheme, node.HTTPAddress, path), nil)
	requireNoError(c.t, err)
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}
