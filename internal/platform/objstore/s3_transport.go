package objstore

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
)

const (
	// addressFailureExpiry is how long an address that has failed is dialed after the others of its host.
	addressFailureExpiry = 5 * time.Minute
	// addressDialTimeout bounds the dial of each address but the last.
	addressDialTimeout = time.Second
	// After poolResetFailureCount consecutive failures, the idle connections are closed, at most once in
	// poolResetInterval. Retries would otherwise try up to maxWindow of them before they dial.
	poolResetFailureCount = 3
	poolResetInterval     = time.Second
	maxErrorBodyBytes     = 64 << 10
)

// s3Transport holds the connections to an endpoint, and keeps retries off a connection or an address that has failed.
type s3Transport struct {
	// sdkTransport carries the requests of the SDK, and extentConnections those of getExtent.
	sdkTransport      *http.Transport
	extentConnections connectionPool
	dialer            *net.Dialer
	lookupHost        func(ctx context.Context, host string) ([]string, error)

	consecutiveFailureCount atomic.Int64

	mutex sync.Mutex
	// failureTimes is indexed by IP address.
	failureTimes  map[string]time.Time
	poolResetTime time.Time
}

func newS3Transport(authorities *x509.CertPool, maxIdleCount int) *s3Transport {
	defaults := awshttp.NewBuildableClient()
	t := &s3Transport{
		sdkTransport: defaults.GetTransport(), dialer: defaults.GetDialer(),
		lookupHost: net.DefaultResolver.LookupHost, failureTimes: map[string]time.Time{},
	}
	t.sdkTransport.MaxIdleConns, t.sdkTransport.MaxIdleConnsPerHost = maxIdleCount, maxIdleCount
	t.extentConnections.maxIdleCount = maxIdleCount
	t.sdkTransport.DialContext = t.dialHost
	t.sdkTransport.TLSClientConfig.RootCAs = authorities
	// HTTP/2 would send all requests and their retries on one connection, and keep it after a timeout.
	t.sdkTransport.Protocols, t.sdkTransport.TLSClientConfig.NextProtos = new(http.Protocols), nil
	t.sdkTransport.Protocols.SetHTTP1(true)
	return t
}

// dialHost tries the addresses without a recent failure first, in the resolver's order, and the latest to fail last.
func (t *s3Transport) dialHost(ctx context.Context, network, hostPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := t.lookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	maps.DeleteFunc(t.failureTimes, func(_ string, failureTime time.Time) bool { return time.Since(failureTime) > addressFailureExpiry })
	slices.SortStableFunc(addresses, func(a, b string) int { return t.failureTimes[a].Compare(t.failureTimes[b]) })
	t.mutex.Unlock()
	for index := 0; ; index++ {
		dialer, address, isLast := *t.dialer, net.JoinHostPort(addresses[index], port), index == len(addresses)-1
		if !isLast {
			dialer.Timeout = addressDialTimeout
		}
		connection, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			t.recordFailure(address)
		}
		if err == nil || isLast || ctx.Err() != nil {
			return connection, err
		}
	}
}

func (t *s3Transport) recordSuccess() {
	if t.consecutiveFailureCount.Load() != 0 {
		t.consecutiveFailureCount.Store(0)
	}
}

func (t *s3Transport) recordFailure(hostPort string) {
	address, _, _ := net.SplitHostPort(hostPort)
	t.mutex.Lock()
	now := time.Now()
	t.failureTimes[address] = now
	needsReset := t.consecutiveFailureCount.Add(1) >= poolResetFailureCount && now.Sub(t.poolResetTime) >= poolResetInterval
	if needsReset {
		t.poolResetTime = now
	}
	t.mutex.Unlock()
	if needsReset {
		t.sdkTransport.CloseIdleConnections()
		t.extentConnections.closeIdle()
	}
}

func (t *s3Transport) closeFailedConnection(connection net.Conn) {
	_ = connection.Close() // it has failed already
	t.recordFailure(connection.RemoteAddr().String())
}

// Do implements s3.HTTPClient. A request that takes a connection between its failure and its closing fails too.
func (t *s3Transport) Do(request *http.Request) (*http.Response, error) {
	var connection net.Conn
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn }}
	client := http.Client{Transport: t.sdkTransport, CheckRedirect: checkRedirect}
	response, err := client.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	switch {
	case err == nil && response.StatusCode < http.StatusMultipleChoices:
		t.recordSuccess()
		response.Body = monitoredBody{response.Body, t, connection}
	case err == nil && isObjectError(response, bufferBody(response)):
		t.recordSuccess()
	case connection != nil:
		t.closeFailedConnection(connection)
	}
	return response, err
}

// checkRedirect is the policy of the SDK's own client: it follows only the redirects that keep the method, and sends
// the session token to no other host.
func checkRedirect(request *http.Request, previous []*http.Request) error {
	const maxRedirectCount = 10
	status := request.Response.StatusCode
	if status != http.StatusTemporaryRedirect && status != http.StatusPermanentRedirect || len(previous) >= maxRedirectCount {
		return http.ErrUseLastResponse
	}
	if request.URL.Host != previous[0].URL.Host {
		request.Header.Del("X-Amz-Security-Token")
	}
	return nil
}

// bufferBody makes the body of an error response independent of its connection.
func bufferBody(response *http.Response) []byte {
	// The status code classifies a response whose body is incomplete.
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	_ = response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(body))
	return body
}

// isObjectError reports whether response describes the state of an object, which every working server would repeat.
func isObjectError(response *http.Response, body []byte) bool {
	switch response.StatusCode {
	case http.StatusNotFound:
		return response.Request.Method == http.MethodHead || bytes.Contains(body, []byte("NoSuchKey"))
	case http.StatusConflict, http.StatusPreconditionFailed, http.StatusRequestedRangeNotSatisfiable:
		return true
	}
	return false
}

// monitoredBody records the failure of a response that stalls or ends early.
type monitoredBody struct {
	io.ReadCloser
	transport  *s3Transport
	connection net.Conn
}

func (b monitoredBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		b.transport.recordFailure(b.connection.RemoteAddr().String())
	}
	return byteCount, err
}
