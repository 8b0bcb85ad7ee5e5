"""Sends calls to one of several endpoints, and repeats those that had no effect."""

import itertools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message
from google.protobuf.message_factory import GetMessageClass

from tierkv import errors
from tierkv._status import convert_call_error, convert_result_error
from tierkv.v1 import tierkv_pb2 as pb

Item = TypeVar("Item")

# A batch has up to 32 MiB of keys and values.
_MAX_MESSAGE_BYTES = 33 << 20
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # Unlike the default policy, this one reconnects without a call, and uses every address of a name.
    ("grpc.lb_policy_name", "round_robin"),
    # The default grows to 120 s, which is longer than a rolling restart.
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Pings close the connection to a node that is paused or cut off.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.ping_timeout_ms", 5000),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
]
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.002, 0.25
_MIN_ATTEMPT_SECONDS = 10
# Other endpoints are preferred for this long after a failure, since a connected node can be cut off from its peers.
_PENALTY_SECONDS = 30


class _Endpoint:
    """The channel to one address."""

    def __init__(self, address: str, credentials: grpc.ChannelCredentials | None) -> None:
        self.channel = grpc.secure_channel(address, credentials, _CHANNEL_OPTIONS) if credentials else grpc.insecure_channel(address, _CHANNEL_OPTIONS)
        self.is_connected = False
        self.penalty_end_time = 0.0
        self.methods = {
            method.name: self.channel.unary_unary(f"/{service.full_name}/{method.name}", response_deserializer=GetMessageClass(method.output_type).FromString)
            for service in pb.DESCRIPTOR.services_by_name.values()
            for method in service.methods
        }
        self.channel.subscribe(self.update_state, try_to_connect=True)

    def update_state(self, state: grpc.ChannelConnectivity) -> None:
        self.is_connected = state == grpc.ChannelConnectivity.READY


class Transport:
    """Spreads calls over the connected endpoints. Any number of threads can share it."""

    def __init__(self, addresses: Sequence[str], credentials: grpc.ChannelCredentials | None, token: str | None) -> None:
        self._endpoints = [_Endpoint(address, credentials) for address in addresses]
        self._call_numbers = itertools.count(random.randrange(len(addresses)))
        self._metadata = [("authorization", f"Bearer {token}")] if token else []

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.channel.close()

    def call_method(self, method: str, request: Message, timeout: float, *, is_write: bool) -> Any:
        """Returns the response. Only an UnavailableError is retried, since that call had no effect."""
        return self._call_until(method, request, time.monotonic() + timeout, is_write)

    def call_batch(
        self, method: str, items: Sequence[Item], build_request: Callable[[Sequence[Item]], Message], timeout: float, *, is_write: bool
    ) -> list[pb.Result | errors.Error]:
        """Returns the result of each item, and retries only the unavailable ones."""
        deadline = time.monotonic() + timeout
        results: list[Any] = [None] * len(items)
        pending_indexes: Sequence[int] = range(len(items))
        for _ in _iterate_attempts(deadline):
            try:
                response = self._call_until(method, build_request([items[index] for index in pending_indexes]), deadline, is_write)
                attempt_results = [convert_result_error(result, is_write) if result.code else result for result in response.results]
            except errors.Error as error:
                if len(pending_indexes) == len(items):
                    raise
                attempt_results = [error] * len(pending_indexes)
            for index, result in zip(pending_indexes, attempt_results, strict=True):
                results[index] = result
            pending_indexes = [index for index in pending_indexes if isinstance(results[index], errors.UnavailableError)]
            if not pending_indexes:
                break
        return results

    def stream_method(self, method: str, request: Message, decode: Callable[[bytes], Item], timeout: float) -> Iterator[Item]:
        """Yields the responses of a read. After an UnavailableError it sends request again, as the caller has updated it.

        It raises that error once attempts have failed for timeout seconds without a response.
        """
        attempts = None
        while True:
            endpoint = self._select_endpoint()
            start_call = endpoint.channel.unary_stream(f"/tierkv.v1.KV/{method}", response_deserializer=decode)
            call = start_call(request.SerializeToString(), metadata=self._metadata)
            try:
                for response in call:
                    attempts = None
                    yield response
                return
            except grpc.RpcError as failure:
                error, endpoint.penalty_end_time = convert_call_error(failure, is_write=False), time.monotonic() + _PENALTY_SECONDS
                attempts = attempts or _iterate_attempts(time.monotonic() + timeout)
                # The node has already waited for its ranges, as another would.
                is_stalled = failure.code() == grpc.StatusCode.DEADLINE_EXCEEDED
                if is_stalled or not isinstance(error, errors.UnavailableError) or next(attempts, None) is None:
                    raise error from None
            finally:
                call.cancel()

    def _call_until(self, method: str, request: Message, deadline: float, is_write: bool) -> Any:
        payload = request.SerializeToString()
        if len(payload) > _MAX_MESSAGE_BYTES:
            raise errors.InvalidArgumentError(f"the request has {len(payload)} bytes; a batch has at most 32 MiB of keys and values, and a value 4 MiB")
        for remaining_seconds in _iterate_attempts(deadline):
            endpoint = self._select_endpoint()
            # A node retries until the end of the attempt, so half of the time is left for other nodes.
            timeout = remaining_seconds / 2 if remaining_seconds > _MIN_ATTEMPT_SECONDS else remaining_seconds
            try:
                return self._call_endpoint(endpoint, method, payload, timeout, is_write)
            except (errors.UnavailableError, errors.OutcomeUnknownError) as error:
                endpoint.penalty_end_time, last_error = time.monotonic() + _PENALTY_SECONDS, error
                if isinstance(error, errors.OutcomeUnknownError):
                    break
        raise last_error

    def _select_endpoint(self) -> _Endpoint:
        now = time.monotonic()
        connected = [endpoint for endpoint in self._endpoints if endpoint.is_connected]
        candidates = [endpoint for endpoint in connected if endpoint.penalty_end_time < now] or connected or self._endpoints
        return candidates[next(self._call_numbers) % len(candidates)]

    def _call_endpoint(self, endpoint: _Endpoint, method: str, payload: bytes, timeout: float, is_write: bool) -> Any:
        deadline = time.monotonic() + timeout
        if is_write and not endpoint.is_connected:
            # A write that fails to connect has the same status as one whose connection broke, so a read of no keys connects first.
            self._call_endpoint(endpoint, "BatchGet", b"", timeout, is_write=False)
        try:
            response = endpoint.methods[method](payload, timeout=deadline - time.monotonic(), metadata=self._metadata)
        except grpc.RpcError as error:
            raise convert_call_error(error, is_write) from None
        if deadline - time.monotonic() < timeout / 4:
            # A batch succeeds even if the node has retried all its items in vain.
            endpoint.penalty_end_time = deadline + _PENALTY_SECONDS
        return response


def _iterate_attempts(deadline: float) -> Iterator[float]:
    """Yields the remaining seconds, at once and then after each backoff, while another attempt has time to complete."""
    backoff = _MIN_BACKOFF_SECONDS
    while True:
        yield deadline - time.monotonic()
        if deadline - time.monotonic() < backoff + _MAX_BACKOFF_SECONDS:
            return
        time.sleep(backoff * random.uniform(0.5, 1))
        backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
