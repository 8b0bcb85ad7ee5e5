"""Sends calls to one of several endpoints, and repeats those that had no effect."""

import contextlib
import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from tierkv import errors
from tierkv._endpoint import Channel, Endpoint
from tierkv._fork import fork_guard
from tierkv._status import convert_call_error, convert_result_error
from tierkv.v1 import tierkv_pb2 as pb

Item = TypeVar("Item")

# A batch has up to 32 MiB of keys and values.
_MAX_MESSAGE_BYTES = 33 << 20
# A request of this size takes the 5 s of a ping at 0.8 Mbit/s.
_MIN_BULK_BYTES = 512 << 10
_MIN_BACKOFF_SECONDS, _MAX_BACKOFF_SECONDS = 0.002, 0.25
# gRPC takes a deadline that overflows for one that has passed.
_MIN_ATTEMPT_SECONDS, _MAX_ATTEMPT_SECONDS = 10, 3600
# Once one endpoint has answered, the first call waits this long for each of the others, to compare their clusters.
_COMPARISON_SECONDS = 0.5
_CONNECTING_STATES = (grpc.ChannelConnectivity.IDLE, grpc.ChannelConnectivity.CONNECTING)
_CLUSTER_HEADER = "tierkv-cluster"
_MEMBERS_HEADER = "tierkv-members"
# A call asks for the members' addresses if the last question is this old, and waits for the answer for the timeout.
_MEMBERS_INTERVAL_SECONDS, _MEMBERS_TIMEOUT_SECONDS = 2, 1
# An endpoint that has not connected within this time may be gone, so the spare ones are tried too.
_CONNECT_SECONDS = 1
# Other endpoints are preferred for this long after a failure, since a connected node can be cut off from its peers.
_PENALTY_SECONDS = 30


class Transport:
    """Spreads calls over the connected endpoints of one cluster. Any number of threads can share it."""

    def __init__(self, addresses: Sequence[str], tls_paths: Sequence[Path | None], token: str | None) -> None:
        self._endpoints = [Endpoint(address, tls_paths) for address in addresses]
        self._configured_addresses, self._tls_paths = set(addresses), tls_paths
        # The addresses that nodes report may be unreachable from here, so they stay unused while an endpoint works.
        self._spare_addresses: list[str] = []
        self._next_members_time = 0.0
        self._call_numbers = itertools.count(random.randrange(len(addresses)))
        self._metadata = [("authorization", f"Bearer {token}")] if token else []
        self._has_compared_clusters = False
        self._lock = threading.Lock()
        with fork_guard.track_call():
            for endpoint in self._endpoints:
                endpoint.get_state()

    def close(self) -> None:
        with self._lock:
            self._spare_addresses, self._next_members_time = [], math.inf
        for endpoint in self._endpoints:
            endpoint.close()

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

    def stream_method(self, method: str, request: Message, decode: Callable[[bytes], Item], has_data: Callable[[Item], bool], timeout: float) -> Iterator[Item]:
        """Yields the responses of a read. After an UnavailableError it sends request again, as the caller has updated it.

        It raises that error once attempts have failed for timeout seconds without a response.
        """
        attempts = None
        # A stream has no deadline, so it takes a bulk channel only where a ping has timed out since the last response with data.
        slow_endpoints: set[Endpoint] = set()
        with fork_guard.track_call():
            if not self._has_compared_clusters:
                self._call_until("BatchGet", pb.BatchGetRequest(), time.monotonic() + timeout, is_write=False)
            while True:
                endpoint = self._select_endpoint(time.monotonic() + min(timeout, _MIN_ATTEMPT_SECONDS))
                channel = endpoint.get_channel()
                call_channel = endpoint.get_bulk_channel() if endpoint in slow_endpoints else channel
                start_call = call_channel.channel.unary_stream(f"/tierkv.v1.KV/{method}", response_deserializer=decode)
                call = start_call(request.SerializeToString(), metadata=self._metadata)
                try:
                    for response in call:
                        attempts = None
                        self._learn_members_if_due(endpoint)
                        if has_data(response):
                            slow_endpoints.clear()
                        yield response
                    return
                except grpc.RpcError as failure:
                    error, endpoint.penalty_end_time = _convert_failure(endpoint, channel, failure, is_write=False), time.monotonic() + _PENALTY_SECONDS
                    if _is_ping_timeout(error):
                        slow_endpoints.add(endpoint)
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
        is_bulk = len(payload) >= _MIN_BULK_BYTES
        with fork_guard.track_call():
            for remaining_seconds in _iterate_attempts(deadline):
                # A node retries until the end of the attempt, so half of the time is left for other nodes.
                timeout = min(remaining_seconds / 2, _MAX_ATTEMPT_SECONDS) if remaining_seconds > _MIN_ATTEMPT_SECONDS else remaining_seconds
                attempt_deadline = time.monotonic() + timeout
                endpoint = self._select_endpoint(attempt_deadline)
                try:
                    if not self._has_compared_clusters:
                        self._compare_clusters(endpoint, attempt_deadline)
                    self._learn_members_if_due(endpoint, attempt_deadline)
                    return self._call_endpoint(endpoint, method, payload, attempt_deadline, is_write=is_write, is_bulk=is_bulk)
                except (errors.UnavailableError, errors.OutcomeUnknownError) as error:
                    endpoint.penalty_end_time, last_error = time.monotonic() + _PENALTY_SECONDS, error
                    if isinstance(error, errors.OutcomeUnknownError):
                        break
                    # The size of a response is not known in advance.
                    is_bulk = is_bulk or _is_ping_timeout(error)
        raise last_error

    def _select_endpoint(self, deadline: float) -> Endpoint:
        """While none is connected, it waits for those that are connecting, since a silent one would hold the call."""
        call_number, endpoints, start_time = next(self._call_numbers), self._endpoints, time.monotonic()
        if (endpoint := endpoints[call_number % len(endpoints)]).penalty_end_time < start_time and endpoint.is_connected():
            return endpoint
        while True:
            now, endpoints = time.monotonic(), self._endpoints
            states = [endpoint.get_state() for endpoint in endpoints]
            connected = [endpoint for endpoint, state in zip(endpoints, states, strict=True) if state == grpc.ChannelConnectivity.READY]
            healthy = [endpoint for endpoint in connected if endpoint.penalty_end_time < now]
            is_waiting = not connected and now <= deadline and any(state in _CONNECTING_STATES for state in states)
            needs_spares = now > start_time + _CONNECT_SECONDS if is_waiting else not healthy
            if needs_spares and self._spare_addresses:
                self._add_spare_endpoints()
            elif is_waiting:
                time.sleep(_MIN_BACKOFF_SECONDS)
            else:
                candidates = healthy or connected or endpoints
                return candidates[call_number % len(candidates)]

    def _add_spare_endpoints(self) -> None:
        with self._lock:
            addresses, self._spare_addresses = self._spare_addresses, []
            # A TLS file can be missing or empty while it is replaced. The next answer names the addresses again.
            with contextlib.suppress(OSError, errors.InvalidArgumentError):
                self._endpoints = [*self._endpoints, *(Endpoint(address, self._tls_paths) for address in addresses)]

    def _learn_members_if_due(self, endpoint: Endpoint, deadline: float = math.inf) -> None:
        now = time.monotonic()
        if now < self._next_members_time:
            return
        with self._lock:
            if now < self._next_members_time:
                return
            self._next_members_time = now + _MEMBERS_INTERVAL_SECONDS
        try:
            members = self._fetch_header(endpoint, _MEMBERS_HEADER, now + min(_MEMBERS_TIMEOUT_SECONDS, (deadline - now) / 4))
        except errors.Error:
            return
        with self._lock:
            if not members or self._next_members_time == math.inf:
                return
            addresses = members.split(",")
            # An endpoint that is dropped closes its channel after its last call.
            self._endpoints = [known for known in self._endpoints if known.address in self._configured_addresses or known.address in addresses]
            used_addresses = {known.address for known in self._endpoints}
            self._spare_addresses = [address for address in addresses if address not in used_addresses]

    def _compare_clusters(self, first: Endpoint, deadline: float) -> None:
        """Makes nodes refuse all later calls unless they are in the cluster of first."""
        cluster_ids = {self._fetch_header(first, _CLUSTER_HEADER, deadline): first.address}
        end_time = time.monotonic() + min(_COMPARISON_SECONDS, (deadline - time.monotonic()) / 2)
        pending = [endpoint for endpoint in self._endpoints if endpoint is not first]
        while pending and time.monotonic() < end_time:
            if (state := (endpoint := pending.pop(0)).get_state()) in _CONNECTING_STATES:
                pending.append(endpoint)
                time.sleep(_MIN_BACKOFF_SECONDS)
            elif state == grpc.ChannelConnectivity.READY:
                with contextlib.suppress(errors.Error):
                    cluster_ids[self._fetch_header(endpoint, _CLUSTER_HEADER, end_time)] = endpoint.address
        cluster_ids.pop("", None)
        if len(cluster_ids) > 1:
            raise errors.InvalidArgumentError(", but ".join(f"endpoint {address} is in cluster {cluster_id}" for cluster_id, address in cluster_ids.items()))
        with self._lock:
            if not self._has_compared_clusters:
                self._metadata = [*self._metadata, *((_CLUSTER_HEADER, cluster_id) for cluster_id in cluster_ids)]
                self._has_compared_clusters = True

    def _fetch_header(self, endpoint: Endpoint, name: str, deadline: float) -> str:
        """Returns the header that a node sends with a read of no keys, or an empty string."""
        channel, metadata = endpoint.get_channel(), [*self._metadata, (name, "")]
        try:
            _, call = channel.methods["BatchGet"].with_call(b"", timeout=deadline - time.monotonic(), metadata=metadata)
        except grpc.RpcError as failure:
            raise _convert_failure(endpoint, channel, failure, is_write=False) from None
        return str(dict(call.initial_metadata()).get(name, ""))

    def _call_endpoint(self, endpoint: Endpoint, method: str, payload: bytes, deadline: float, *, is_write: bool, is_bulk: bool) -> Any:
        if is_write and not (endpoint.get_bulk_channel() if is_bulk else endpoint).is_connected():
            # A write that times out while it connects has the same status as one without a response, so a read of no keys connects first.
            self._call_endpoint(endpoint, "BatchGet", b"", deadline, is_write=False, is_bulk=is_bulk)
        channel, timeout = endpoint.get_channel(), deadline - time.monotonic()
        call_channel = endpoint.get_bulk_channel() if is_bulk else channel
        try:
            response = call_channel.methods[method](payload, timeout=timeout, metadata=self._metadata)
        except grpc.RpcError as failure:
            raise _convert_failure(endpoint, channel, failure, is_write) from None
        if deadline - time.monotonic() < timeout / 4:
            # A batch succeeds even if the node has retried all its items in vain.
            endpoint.penalty_end_time = deadline + _PENALTY_SECONDS
        return response


def _convert_failure(endpoint: Endpoint, channel: Channel, failure: grpc.RpcError, is_write: bool) -> errors.Error:
    error = convert_call_error(failure, is_write)
    # Another thread may have reloaded the files since the call began.
    if isinstance(error, errors.UnauthenticatedError) and (endpoint.reload_tls_files() or endpoint.get_channel() is not channel):
        return errors.UnavailableError(f"the TLS files have changed since the connection was made: {error}")
    return error


def _is_ping_timeout(error: errors.Error) -> bool:
    return "ping timeout" in str(error)


def _iterate_attempts(deadline: float) -> Iterator[float]:
    """Yields the remaining seconds, at once and then after each backoff, while another attempt has time to complete."""
    backoff = _MIN_BACKOFF_SECONDS
    while True:
        yield deadline - time.monotonic()
        if deadline - time.monotonic() < backoff + _MAX_BACKOFF_SECONDS:
            return
        time.sleep(backoff * random.uniform(0.5, 1))
        backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
