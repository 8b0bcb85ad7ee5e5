"""Checks which statuses are retried, against a server with scripted replies."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from google.rpc.error_details_pb2 import ErrorInfo
from google.rpc.status_pb2 import Status
from grpc import StatusCode
from grpc_status import rpc_status

import tierkv
from tierkv.v1 import tierkv_pb2 as pb


def build_status(code, has_no_effect=False):
    status = Status(code=code.value[0], message=code.name)
    if has_no_effect:
        status.details.add().Pack(ErrorInfo(domain="tierkv", reason="NO_EFFECT"))
    return status


def build_results(*codes):
    return pb.BatchWriteResponse(results=[pb.Result(code=code.value[0]) for code in codes])


@contextlib.contextmanager
def serve_replies(method, replies):
    """Yields a client and the requests that method has received."""
    requests = []

    def handle_call(request, context):
        requests.append(request)
        reply = replies[len(requests) - 1]
        if isinstance(reply, Status):
            context.abort_with_status(rpc_status.to_status(reply))
        return reply.SerializeToString()

    handlers = {"BatchGet": grpc.unary_unary_rpc_method_handler(lambda *_: b""), method: grpc.unary_unary_rpc_method_handler(handle_call)}
    server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("tierkv.v1.KV", handlers)], options=[("grpc.http2.max_ping_strikes", 0)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        with tierkv.Client(f"127.0.0.1:{port}") as client:
            yield client, requests
    finally:
        server.stop(None)


@pytest.mark.parametrize(
    ("status", "expected_error"),
    [
        (build_status(StatusCode.UNKNOWN), tierkv.OutcomeUnknownError),
        (build_status(StatusCode.UNAVAILABLE), tierkv.OutcomeUnknownError),
        (build_status(StatusCode.DEADLINE_EXCEEDED), tierkv.OutcomeUnknownError),
        (build_status(StatusCode.RESOURCE_EXHAUSTED), tierkv.OutcomeUnknownError),
        (build_status(StatusCode.PERMISSION_DENIED), tierkv.OutcomeUnknownError),
        (build_status(StatusCode.RESOURCE_EXHAUSTED, has_no_effect=True), tierkv.DiskLimitError),
        (build_status(StatusCode.UNIMPLEMENTED, has_no_effect=True), tierkv.UpgradeNotFinalizedError),
    ],
)
def test_write_is_retried_only_while_unavailable(status, expected_error):
    replies = [build_status(StatusCode.ABORTED), build_status(StatusCode.UNAVAILABLE, has_no_effect=True), status, pb.PutResponse()]
    with serve_replies("Put", replies) as (client, requests), pytest.raises(expected_error):
        client.put("key", "value")
    assert len(requests) == 3


def test_read_is_retried_after_transport_errors():
    with serve_replies("Get", [build_status(StatusCode.UNAVAILABLE), build_status(StatusCode.UNKNOWN), pb.GetResponse(value=b"value")]) as (client, _):
        assert client.get("key") == b"value"


def test_batch_repeats_only_writes_without_effect_and_keeps_earlier_results():
    replies = [
        build_results(StatusCode.OK, StatusCode.ABORTED, StatusCode.UNKNOWN, StatusCode.FAILED_PRECONDITION, StatusCode.ABORTED),
        build_results(StatusCode.OK, StatusCode.ABORTED),
        build_status(StatusCode.PERMISSION_DENIED, has_no_effect=True),
    ]
    with serve_replies("BatchWrite", replies) as (client, requests), pytest.raises(tierkv.BatchError, match="2 of 5") as failure:
        client.batch_write(tierkv.Put(key, "") for key in "abcde")
    assert [b"".join(write.put.key for write in pb.BatchWriteRequest.FromString(request).writes) for request in requests] == [b"abcde", b"be", b"e"]
    results = [result if isinstance(result, bool) else type(result) for result in failure.value.results]
    assert results == [True, True, tierkv.OutcomeUnknownError, False, tierkv.PermissionDeniedError]


def test_write_that_finds_its_connection_closed_has_no_effect(monkeypatch):
    with serve_replies("Put", [pb.PutResponse()]) as (client, _):
        client.put("key", "value")
    # The connection closes between the check of its state and the call.
    monkeypatch.setattr("tierkv._endpoint.Endpoint.is_connected", lambda _: True)
    with tierkv.Client(client._transport._endpoints[0].address, timeout=1) as new_client:
        new_client._transport._has_compared_clusters = True
        with pytest.raises(tierkv.UnavailableError):
            new_client.put("key", "value")


def test_rejected_call_is_retried_if_another_thread_has_replaced_its_channel(monkeypatch):
    def reload_after_other_thread(endpoint):
        endpoint._channel = None
        return False

    with serve_replies("Put", [build_status(StatusCode.UNAUTHENTICATED, has_no_effect=True), pb.PutResponse()]) as (client, requests):
        monkeypatch.setattr("tierkv._endpoint._FILE_CHECK_INTERVAL_SECONDS", 3600)
        monkeypatch.setattr("tierkv._endpoint.Endpoint.reload_tls_files", reload_after_other_thread)
        client.put("key", "value")
    assert len(requests) == 2
