package objstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// The SDK spends several times as much CPU on a GET as the HTTP exchange does, in its middleware and signature (journal/steady-state.md).
// A signature need not cover the Range header, so the SDK signs one request per object, and each read sends that request with its own range.

const (
	// signatureLifetime is far below the 15 minutes for which S3 accepts a signature.
	signatureLifetime = 30 * time.Second
	maxSignatureCount = 4096
)

var (
	errRequestCaptured = errors.New("the request was captured instead of sent")
	// errNeedsSDK marks a response whose meaning only the SDK can tell, or a signature that was refused.
	errNeedsSDK = errors.New("the request must be repeated through the SDK")
)

// signedRequests holds a signed GET for each object that was read recently.
type signedRequests struct {
	mutex     sync.Mutex
	requests  map[string]*http.Request
	expiresAt time.Time
}

func (c *signedRequests) findRequest(name string) *http.Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.After(c.expiresAt) || len(c.requests) >= maxSignatureCount {
		c.requests, c.expiresAt = map[string]*http.Request{}, now.Add(signatureLifetime)
	}
	return c.requests[name]
}

// setRequest forgets the object's request if request is nil.
func (c *signedRequests) setRequest(name string, request *http.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests[name] = request
}

// requestCapture is an HTTP client for the SDK that keeps the request and sends nothing.
type requestCapture struct{ request *http.Request }

// Do implements s3.HTTPClient.
func (c *requestCapture) Do(request *http.Request) (*http.Response, error) {
	c.request = request
	return nil, errRequestCaptured
}

func (s *S3) getSignedRequest(ctx context.Context, name string) (*http.Request, error) {
	if request := s.signed.findRequest(name); request != nil {
		return request, nil
	}
	var capture requestCapture
	_, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.config.Bucket, Key: &name}, func(options *s3.Options) { options.HTTPClient = &capture })
	if capture.request == nil {
		return nil, s.classifyError(err)
	}
	s.signed.setRequest(name, capture.request)
	return capture.request, nil
}

// getExtent reads length bytes, which must be positive, without the SDK.
func (s *S3) getExtent(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	signed, err := s.getSignedRequest(ctx, name)
	if err != nil {
		return nil, err
	}
	request := signed.WithContext(ctx)
	request.Header = signed.Header.Clone()
	request.Header["Range"] = []string{"bytes=" + strconv.FormatInt(offset, 10) + "-" + strconv.FormatInt(offset+length-1, 10)}
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("GET from %s: %w", request.URL.Host, s.classifyError(err))
	}
	defer response.Body.Close()
	switch status := response.StatusCode; {
	case status == http.StatusPartialContent && response.ContentLength == length && response.Header["Content-Range"] != nil:
		return s.readBody(response.Body, length)
	case status >= http.StatusInternalServerError || status == http.StatusTooManyRequests:
		// Repeating these would double the load on a store that is in trouble. Reading the body keeps the connection.
		const maxMessageBytes = 1024
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
		if err = fmt.Errorf("GET from %s: status %d: %q", request.URL.Host, status, message); isThrottlingStatus(status) {
			err = fmt.Errorf("%w (%w)", ErrThrottled, err)
		}
		return nil, err
	}
	s.signed.setRequest(name, nil)
	return nil, errNeedsSDK
}

func isThrottlingStatus(status int) bool {
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}

func (s *S3) readBody(body io.Reader, size int64) ([]byte, error) {
	data := takeBuffer(size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("read GET body: %w", s.classifyError(err))
	}
	return data, nil
}
