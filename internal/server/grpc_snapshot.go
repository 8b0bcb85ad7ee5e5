package server

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	tierkvv1 "github.com/curlew-grid/tierkv/api/tierkv/v1"
	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/scanpage"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/server/pipeline"
)

func newCreateOptions(request *tierkvv1.CreateSnapshotRequest) snapshotapi.CreateOptions {
	return snapshotapi.CreateOptions{Name: request.GetName(), Prefix: keyspace.Key(request.GetPrefix()), TTL: time.Duration(request.GetTtlSeconds()) * time.Second}
}

// findSnapshotRequest returns the method call that decides the rights and the audit record of message, or nil.
func findSnapshotRequest(message any) *kv.Request {
	newRequest := func(method string, arguments any) *kv.Request {
		return &kv.Request{Kind: kv.KindRangeMethod, Method: method, Value: codec.Marshal(arguments)}
	}
	switch message := message.(type) {
	case *tierkvv1.CreateSnapshotRequest:
		return newRequest(snapshotapi.CreateMethod.Name, snapshotapi.CreateRequest{Options: newCreateOptions(message)})
	case *tierkvv1.DeleteSnapshotRequest:
		return newRequest(snapshotapi.DeleteMethod.Name, snapshotapi.Reference{Name: message.GetName()})
	case *tierkvv1.ListSnapshotsRequest:
		return newRequest(snapshotapi.ListMethod.Name, kv.Empty{})
	}
	return nil
}

func newSnapshotMessage(d snapshotmeta.Descriptor) *tierkvv1.Snapshot {
	return &tierkvv1.Snapshot{
		Name: d.Name, Prefix: []byte(d.Prefix), CreateTime: time.Unix(0, d.CreateTime).Unix(), ExpireTime: time.Unix(0, d.ExpireTime).Unix(),
		Bytes: d.Bytes, RetainedBytes: d.RetainedBytes, Id: uint64(d.ID),
	}
}

// newAdminClient passes the caller's credentials on, so that the system leader checks them again after its waits.
func (s *kvService) newAdminClient(ctx context.Context) snapshotapi.Client {
	client := rpc.NewSnapshotClient(ctx, s.router)
	return snapshotapi.Client{Router: s.router, Execute: func(operation *router.Operation) {
		operation.Request.Authorization = findAuthorization(ctx)
		client.Execute(operation)
	}}
}

func (s *kvService) CreateSnapshot(ctx context.Context, request *tierkvv1.CreateSnapshotRequest) (*tierkvv1.CreateSnapshotResponse, error) {
	descriptor, err := s.newAdminClient(ctx).CreateSnapshot(newCreateOptions(request), nil)
	return &tierkvv1.CreateSnapshotResponse{Snapshot: newSnapshotMessage(descriptor)}, convertError(err, refusedWriteCode)
}

func (s *kvService) ListSnapshots(ctx context.Context, _ *tierkvv1.ListSnapshotsRequest) (*tierkvv1.ListSnapshotsResponse, error) {
	descriptors, err := s.newAdminClient(ctx).ListSnapshots()
	response := &tierkvv1.ListSnapshotsResponse{}
	for _, descriptor := range descriptors {
		response.Snapshots = append(response.Snapshots, newSnapshotMessage(descriptor))
	}
	return response, convertError(err, codes.Unavailable)
}

func (s *kvService) DeleteSnapshot(ctx context.Context, request *tierkvv1.DeleteSnapshotRequest) (*tierkvv1.DeleteSnapshotResponse, error) {
	return &tierkvv1.DeleteSnapshotResponse{}, convertError(s.newAdminClient(ctx).DeleteSnapshot(request.GetName()), refusedWriteCode)
}

func (s *kvService) SnapshotGet(ctx context.Context, request *tierkvv1.SnapshotGetRequest) (*tierkvv1.GetResponse, error) {
	handle, err := s.openSnapshot(ctx, request.GetSnapshot(), request.GetSnapshotId())
	if err != nil {
		return nil, err
	}
	return executeGet(ctx, request.GetKey(), s.newSnapshotExecutor(handle))
}

func (s *kvService) SnapshotScan(ctx context.Context, request *tierkvv1.SnapshotScanRequest) (*tierkvv1.ScanResponse, error) {
	handle, err := s.openSnapshot(ctx, request.GetSnapshot(), request.GetSnapshotId())
	if err != nil {
		return nil, err
	}
	response, err := s.executeScan(ctx, request.GetScan(), s.newSnapshotExecutor(handle), func([]byte) bool { return true })
	if err == nil {
		response.SnapshotId = uint64(handle.Descriptor.ID)
		// The next page would be outside the snapshot.
		if request.GetScan().GetReverse() && keyspace.Key(response.GetResumeKey()) <= handle.Descriptor.GetSpan().Start {
			response.ResumeKey = nil
		}
	}
	return response, err
}

// openSnapshot accepts any snapshot with the name if expectedID is 0.
func (s *kvService) openSnapshot(ctx context.Context, name string, expectedID uint64) (snapshotapi.Handle, error) {
	handle, err := rpc.NewSnapshotClient(ctx, s.router).OpenSnapshot(name)
	if err == nil && expectedID != 0 && expectedID != uint64(handle.Descriptor.ID) {
		err = kv.NewError(kv.StatusInvalid, "snapshot %q with ID %s was deleted, and the name now has ID %s", name, snapshotmeta.ID(expectedID), handle.Descriptor.ID)
	}
	return handle, convertError(err, codes.Unavailable)
}

func (s *kvService) newSnapshotExecutor(handle snapshotapi.Handle) readExecutor {
	return func(ctx context.Context, request kv.Request) kv.Response {
		for reservation := ctx.Value(reservationKey{}).(*responsebudget.Reservation); ; {
			// A refused value is dropped during the wait for memory, and read again.
			response := rpc.NewSnapshotClient(ctx, s.router).ExecuteRead(handle, request)
			size := len(response.Value)
			if request.Kind == kv.KindScan {
				size = scanpage.GetDecodedSize(response.Value)
			}
			if reservation.AddValue(size) {
				return response
			}
			if !reservation.WaitForRefused(getDeadline(ctx)) {
				return pipeline.NoMemoryResponse
			}
		}
	}
}
