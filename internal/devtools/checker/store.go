package checker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
)

// goClientCount clients have as many route caches, which go stale at different times.
const goClientCount = 3

// writeRequest is a put, or a delete if value is nil.
type writeRequest struct {
	key, value []byte
	condition  kv.Condition
	expected   []byte
}

// store is one public interface of the cluster. Its errors match those of package client.
type store interface {
	Get(ctx context.Context, key []byte) ([]byte, error)
	Scan(ctx context.Context, options client.ScanOptions) iter.Seq2[client.Entry, error]
	Write(ctx context.Context, request writeRequest) error
	Close() error
}

type namedStore struct {
	store
	name string
}

// connectStores returns the Go clients, and then a thin client of each gRPC and RESP endpoint. After an error it returns those that are open.
func connectStores(ctx context.Context, options Options) (stores []namedStore, _ error) {
	files, transportCredentials := options.TLSFiles, insecure.NewCredentials()
	var config *tls.Config
	if files.CA != "" {
		source, err := certificate.OpenClient(files)
		if err != nil {
			return nil, err
		}
		config = source.NewClientConfig()
		transportCredentials = credentials.NewTLS(config)
	}
	for clientIndex := range goClientCount {
		connected, err := client.Connect(ctx, client.Config{Endpoints: options.Endpoints, CAFile: files.CA, CertificateFile: files.Certificate, KeyFile: files.Key})
		if err != nil {
			return stores, err
		}
		stores = append(stores, namedStore{goStore{connected}, fmt.Sprint("go", clientIndex)})
	}
	for _, endpoint := range options.Endpoints {
		// A call that fails at once while its node is down would count as unknown, and thousands of those would excuse any answer.
		connection, err := grpc.NewClient("passthrough:///"+endpoint,
			grpc.WithTransportCredentials(transportCredentials), grpc.WithNoProxy(), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: retryDelay, Multiplier: 1, MaxDelay: retryDelay}, MinConnectTimeout: time.Second}))
		if err != nil {
			return stores, err
		}
		stores = append(stores, namedStore{grpcStore{connection, tierkvv1.NewKVClient(connection)}, "grpc@" + endpoint})
	}
	for _, endpoint := range options.RESPEndpoints {
		stores = append(stores, namedStore{newRESPStore(endpoint, config, stores[0].store), "resp@" + endpoint})
	}
	return stores, nil
}

func closeStores(stores []namedStore) {
	for _, s := range stores {
		_ = s.Close() // Every call has returned.
	}
}

// classifyError returns the status that an error of package client stands for.
func classifyError(err error) kv.Status {
	switch {
	case err == nil:
		return kv.StatusOK
	case errors.Is(err, client.ErrNotFound):
		return kv.StatusNotFound
	case errors.Is(err, client.ErrConditionFailed):
		return kv.StatusConditionFailed
	case errors.Is(err, client.ErrOutcomeUnknown):
		return kv.StatusUnknown
	case errors.Is(err, client.ErrDiskLimit):
		return kv.StatusDiskLimit
	case errors.Is(err, client.ErrUnavailable):
		return kv.StatusRetry
	default:
		return kv.StatusInvalid
	}
}

type goStore struct{ *client.Client }

func (s goStore) Write(ctx context.Context, request writeRequest) error {
	var condition client.Condition
	switch request.condition {
	case kv.ConditionAbsent:
		condition = client.RequireAbsent()
	case kv.ConditionPresent:
		condition = client.RequirePresent()
	case kv.ConditionEquals:
		condition = client.RequireValue(request.expected)
	}
	if request.value == nil {
		return s.DeleteIf(ctx, request.key, condition)
	}
	return s.PutIf(ctx, request.key, request.value, condition)
}

// grpcStore sends every call to one node, which forwards it.
type grpcStore struct {
	*grpc.ClientConn
	service tierkvv1.KVClient
}

// convertGRPCError follows the table of outcomes in docs/api.md. transportClass is the class of all other codes.
func convertGRPCError(err, transportClass error) error {
	class := transportClass
	switch status.Code(err) {
	case codes.OK:
		return nil
	case codes.NotFound:
		class = client.ErrNotFound
	case codes.FailedPrecondition:
		class = client.ErrConditionFailed
	case codes.InvalidArgument:
		class = client.ErrInvalidArgument
	case codes.Aborted:
		class = client.ErrUnavailable
	case codes.ResourceExhausted:
		class = client.ErrDiskLimit
	}
	return fmt.Errorf("%w: %w", class, err)
}

func (s grpcStore) Get(ctx context.Context, key []byte) ([]byte, error) {
	response, err := s.service.Get(ctx, &tierkvv1.GetRequest{Key: key})
	return response.GetValue(), convertGRPCError(err, client.ErrUnavailable)
}

func (s grpcStore) Write(ctx context.Context, request writeRequest) (err error) {
	var condition *tierkvv1.Condition
	switch request.condition {
	case kv.ConditionAbsent, kv.ConditionPresent:
		condition = &tierkvv1.Condition{Kind: &tierkvv1.Condition_Exists{Exists: request.condition == kv.ConditionPresent}}
	case kv.ConditionEquals:
		condition = &tierkvv1.Condition{Kind: &tierkvv1.Condition_Equals{Equals: request.expected}}
	}
	if request.value == nil {
		_, err = s.service.Delete(ctx, &tierkvv1.DeleteRequest{Key: request.key, Condition: condition})
	} else {
		_, err = s.service.Put(ctx, &tierkvv1.PutRequest{Key: request.key, Value: request.value, Condition: condition})
	}
	return convertGRPCError(err, client.ErrOutcomeUnknown)
}

// Scan follows resume_key, since a page that runs out of time is shorter than its limit.
func (s grpcStore) Scan(ctx context.Context, options client.ScanOptions) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		request := &tierkvv1.ScanRequest{Start: options.Start, End: options.End, Limit: uint32(options.Limit), Reverse: options.Reverse}
		for {
			response, err := s.service.Scan(ctx, request)
			if err != nil {
				yield(client.Entry{}, convertGRPCError(err, client.ErrUnavailable))
				return
			}
			for _, entry := range response.GetEntries() {
				if !yield(client.Entry{Key: entry.GetKey(), Value: entry.GetValue()}, nil) {
					return
				}
			}
			entryCount, resumeKey := uint32(len(response.GetEntries())), response.GetResumeKey()
			if len(resumeKey) == 0 || options.Limit > 0 && entryCount >= request.Limit {
				return
			}
			if options.Limit > 0 {
				request.Limit -= entryCount
			}
			if options.Reverse {
				request.End = resumeKey
			} else {
				request.Start = resumeKey
			}
		}
	}
}
