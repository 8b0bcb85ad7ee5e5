"""The connection to one address."""

import contextlib
import threading
import time
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import grpc
from google.protobuf.message_factory import GetMessageClass

from tierkv import errors
from tierkv._fork import fork_guard
from tierkv.v1 import tierkv_pb2 as pb

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # Unlike the default policy, this one reconnects without a call, and uses every address of a name.
    ("grpc.lb_policy_name", "round_robin"),
    # The default grows to 120 s, which is longer than a rolling restart.
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Pings close the connection to a node that is paused or cut off.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
]
# A ping waits behind the data in the link's buffers, so large messages have their own connection with a longer timeout.
# On both, keepalive_timeout_ms also limits how long TCP waits for an acknowledgement.
_PING_TIMEOUT_MILLISECONDS, _BULK_PING_TIMEOUT_MILLISECONDS = 5000, 60_000
_STATES_BY_NUMBER = {state.value[0]: state for state in grpc.ChannelConnectivity}
_FILE_CHECK_INTERVAL_SECONDS = 1
# Each check of a state releases the interpreter's lock, which slows the other threads.
_STATE_CHECK_INTERVAL_SECONDS = 0.01


class Channel:
    """A gRPC channel and its methods. One that is replaced closes itself after its last call."""

    def __init__(self, address: str, tls_files: Sequence[bytes | None], ping_timeout_milliseconds: int) -> None:
        self.next_check_time = 0.0
        options = [*_CHANNEL_OPTIONS, ("grpc.http2.ping_timeout_ms", ping_timeout_milliseconds)]
        credentials = tls_files and grpc.ssl_channel_credentials(*tls_files)
        self.channel = grpc.secure_channel(address, credentials, options) if credentials else grpc.insecure_channel(address, options)
        self.methods: dict[str, Any] = {
            method.name: self.channel.unary_unary(f"/{service.full_name}/{method.name}", response_deserializer=GetMessageClass(method.output_type).FromString)
            for service in pb.DESCRIPTOR.services_by_name.values()
            for method in service.methods
        }
        # Endpoint.get_bulk_channel sets this. It is replaced together with this channel.
        self.bulk_channel: Channel | None = None

    def get_state(self) -> grpc.ChannelConnectivity:
        """Also starts to connect."""
        # The public way, subscribe, is late, and needs threads, which cannot start at exit and keep gRPC from stopping.
        return _STATES_BY_NUMBER[self.channel._channel.check_connectivity_state(True)]

    def is_connected(self) -> bool:
        return bool(self.get_state() == grpc.ChannelConnectivity.READY)


class Endpoint:
    """tls_paths is empty, or has the files of the authority, the key and the certificate. Calls need fork_guard.track_call."""

    def __init__(self, address: str, tls_paths: Sequence[Path | None]) -> None:
        self.address = address
        self.penalty_end_time = 0.0
        self._tls_paths = tls_paths
        self._tls_files, self._file_check_time = self._read_tls_files(), time.monotonic()
        self._lock = threading.Lock()
        self._channel: Channel | None = None
        # An exception's traceback can keep a replaced channel, and so gRPC's threads, until close_channel.
        self._open_channels: weakref.WeakSet[Channel] = weakref.WeakSet()
        self._is_closed = False
        fork_guard.add_owner(self)

    def _read_tls_files(self) -> list[bytes | None]:
        tls_files = [path.read_bytes() if path else None for path in self._tls_paths]
        for path, content in zip(self._tls_paths, tls_files, strict=True):
            if content is not None and content[:1] in (b"", b"\0"):
                # gRPC reads a C string, and would abort the process for an empty key or certificate.
                raise errors.InvalidArgumentError(f"the TLS file {path} is empty or starts with a NUL byte")
        return tls_files

    def get_channel(self) -> Channel:
        if channel := self._channel:
            return channel
        with self._lock:
            self._channel = self._channel or self._open_channel(_PING_TIMEOUT_MILLISECONDS)
            return self._channel

    def _open_channel(self, ping_timeout_milliseconds: int) -> Channel:
        if self._is_closed:
            raise errors.InvalidArgumentError("the client is closed")
        self._open_channels.add(channel := Channel(self.address, self._tls_files, ping_timeout_milliseconds))
        return channel

    def get_bulk_channel(self) -> Channel:
        """Returns the channel for large messages, which detects a paused node late."""
        if (bulk_channel := self.get_channel().bulk_channel) and bulk_channel.is_connected():
            return bulk_channel
        self._reload_tls_files_if_due()
        channel = self.get_channel()
        with self._lock:
            channel.bulk_channel = bulk_channel = channel.bulk_channel or self._open_channel(_BULK_PING_TIMEOUT_MILLISECONDS)
        return bulk_channel

    def get_state(self) -> grpc.ChannelConnectivity:
        """Also starts to connect, with the current TLS files."""
        channel = self.get_channel()
        if (state := channel.get_state()) != grpc.ChannelConnectivity.READY:
            # The bulk channel could stay connected to the failed node after another has taken its address.
            channel.bulk_channel = None
            if self._reload_tls_files_if_due():
                return self.get_state()
        return state

    def is_connected(self) -> bool:
        channel = self.get_channel()
        if time.monotonic() < channel.next_check_time:
            return True
        if self.get_state() != grpc.ChannelConnectivity.READY:
            return False
        channel.next_check_time = time.monotonic() + _STATE_CHECK_INTERVAL_SECONDS
        return True

    def _reload_tls_files_if_due(self) -> bool:
        return time.monotonic() > self._file_check_time + _FILE_CHECK_INTERVAL_SECONDS and self.reload_tls_files()

    def reload_tls_files(self) -> bool:
        """Returns whether they have changed, so that the next call opens another channel."""
        with self._lock, contextlib.suppress(OSError, errors.InvalidArgumentError):  # A file can be missing or empty while it is replaced.
            self._file_check_time = time.monotonic()
            if (tls_files := self._read_tls_files()) != self._tls_files:
                self._tls_files, self._channel = tls_files, None
                return True
        return False

    def close_channel(self) -> None:
        with self._lock:
            channels, self._channel = list(self._open_channels), None
            self._open_channels.clear()
        for channel in channels:
            channel.channel.close()

    def close(self) -> None:
        self._is_closed = True
        if not fork_guard.has_inherited_grpc:
            self.close_channel()
