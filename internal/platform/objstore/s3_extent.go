package objstore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// The SDK spends several times as much CPU on a GET as the HTTP exchange does, in its middleware and signature (journal/steady-state.md).
// A signature need not cover the Range header, so the SDK signs one request per object, and each read sends that request with its own range.

const (
	// signatureLifetime is far below the 15 minutes for which S3 accepts a signature. A refused one is replaced.
	signatureLifetime = 4 * time.Minute
	maxSignatureCount = 8192
)

var (
	errRequestCaptured = errors.New("the request was captured instead of sent")
	// errNeedsSDK marks a response whose meaning only the SDK can tell, or a signature that was refused.
	errNeedsSDK = errors.New("the request must be repeated through the SDK")
)

// signedRequest is a GET of a whole object.
type signedRequest struct {
	target *url.URL
	// head is the request line and headers without the final empty line. It is nil if the request must go through a proxy.
	head []byte
}

// signedRequests holds a signed GET for each object that was read recently.
type signedRequests struct {
	mutex     sync.Mutex
	requests  map[string]*signedRequest
	expiresAt time.Time
}

func (c *signedRequests) findRequest(name string) *signedRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.After(c.expiresAt) || len(c.requests) >= maxSignatureCount {
		c.requests, c.expiresAt = map[string]*signedRequest{}, now.Add(signatureLifetime)
	}
	return c.requests[name]
}

// setRequest forgets the object's request if request is nil.
func (c *signedRequests) setRequest(name string, request *signedRequest) {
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

func (s *S3) getSignedRequest(name string, deadline time.Time) (*signedRequest, error) {
	if request := s.signed.findRequest(name); request != nil {
		return request, nil
	}
	ctx, cancel := newRequestContext(deadline)
	defer cancel()
	var capture requestCapture
	_, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.config.Bucket, Key: &name}, func(options *s3.Options) { options.HTTPClient = &capture })
	if capture.request == nil {
		return nil, s.classifyError(err)
	}
	request := &signedRequest{target: capture.request.URL}
	var head bytes.Buffer
	if proxy, err := s.transport.sdkTransport.Proxy(capture.request); proxy == nil && err == nil && capture.request.Write(&head) == nil {
		request.head = bytes.TrimSuffix(head.Bytes(), []byte("\r\n"))
	}
	s.signed.setRequest(name, request)
	return request, nil
}

// getExtent reads length bytes, which must be positive, without the SDK.
func (s *S3) getExtent(buffer []byte, name string, offset, length int64, deadline time.Time) ([]byte, error) {
	if deadline.IsZero() {
		deadline = time.Now().Add(defaultCallTimeout)
	}
	request, err := s.getSignedRequest(name, deadline)
	if err != nil {
		return nil, err
	}
	if request.head == nil {
		return nil, errNeedsSDK
	}
	connection, err := s.sendRequest(request, offset, length, deadline)
	if err != nil {
		return nil, fmt.Errorf("GET from %s: %w", request.target.Host, s.classifyError(err))
	}
	data, isClosing, err := s.receiveExtent(buffer, connection.reader, length)
	switch {
	case errors.Is(err, errNeedsSDK):
		_ = connection.Close() // the response is not needed
		s.signed.setRequest(name, nil)
	case err != nil:
		s.transport.closeFailedConnection(connection)
	case isClosing:
		s.transport.recordSuccess()
		_ = connection.Close() // the response has been read
	default:
		s.transport.recordSuccess()
		s.transport.extentConnections.returnConnection(connection)
	}
	return data, err
}

// sendRequest returns a connection on which the response has begun to arrive.
func (s *S3) sendRequest(
	request *signedRequest, offset, length int64, deadline time.Time,
) (_ *httpConnection, err error) {
	for connection := s.transport.extentConnections.takeIdle(); ; connection = nil {
		isReused := connection != nil
		if !isReused {
			if connection, err = dialConnection(s.transport.sdkTransport, request.target, deadline); err != nil {
				return nil, err
			}
		}
		text := strconv.AppendInt(append(append(connection.request[:0], request.head...), "Range: bytes="...), offset, 10)
		connection.request = append(strconv.AppendInt(append(text, '-'), offset+length-1, 10), "\r\n\r\n"...)
		if err = connection.SetDeadline(deadline); err == nil {
			_, err = connection.Write(connection.request)
		}
		if err == nil {
			if _, err = connection.reader.Peek(1); err == nil {
				return connection, nil
			}
		}
		_ = connection.Close() // it has failed already
		// The server may have closed the connection while it was idle.
		if !isReused || errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		}
	}
}

// receiveExtent reads a response, and reports whether the server closes the connection after it.
func (s *S3) receiveExtent(buffer []byte, reader *bufio.Reader, length int64) (data []byte, isClosing bool, err error) {
	buffered, _ := reader.Peek(reader.Buffered())
	if headSize := measureExtentHead(buffered, length); headSize > 0 {
		_, _ = reader.Discard(headSize) // these bytes are buffered
		data, err = s.readBody(buffer, reader, length)
		return data, false, err
	}
	response, err := http.ReadResponse(reader, nil) //nolint:bodyclose // That would read the rest of the body.
	if err != nil {
		return nil, true, fmt.Errorf("read GET response: %w", s.classifyError(err))
	}
	data, err = s.readResponse(buffer, response, length)
	return data, response.Close, err
}

func (s *S3) readResponse(buffer []byte, response *http.Response, length int64) ([]byte, error) {
	switch status := response.StatusCode; {
	case status == http.StatusPartialContent && response.ContentLength == length && response.Header["Content-Range"] != nil:
		return s.readBody(buffer, response.Body, length)
	case status >= http.StatusInternalServerError || status == http.StatusTooManyRequests:
		// Repeating these through the SDK would double the load on a store that is overloaded or failing.
		const maxMessageBytes = 1024
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
		err := fmt.Errorf("GET response has status %d: %q", status, message)
		if isThrottlingStatus(status) {
			err = fmt.Errorf("%w (%w)", ErrThrottled, err)
		}
		return nil, err
	}
	return nil, errNeedsSDK
}

// readBody reads into data, unless that is nil.
func (s *S3) readBody(data []byte, body io.Reader, size int64) ([]byte, error) {
	if s.pace != nil {
		body = &pacedReader{Reader: body, pace: s.pace}
	}
	if data == nil {
		data = takeBuffer(size)
	}
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("read GET body: %w", s.classifyError(err))
	}
	return data, nil
}
