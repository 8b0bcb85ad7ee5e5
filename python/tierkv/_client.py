"""The public calls."""

from __future__ import annotations

import copy
import math
import os
from collections.abc import Iterable
from datetime import timedelta
from pathlib import Path
from typing import TypeVar, cast

from tierkv import errors
from tierkv._feeds import FeedCalls
from tierkv._reads import Scanner, Snapshot, SnapshotInfo, convert_snapshot
from tierkv._transport import Transport
from tierkv._writes import UNSET, Delete, ExpectedValue, Put, Write, build_atomic_batch_request, build_batch_request, encode_text, fill_write
from tierkv.v1 import tierkv_pb2 as pb

Result = TypeVar("Result")

_DEFAULT_ENDPOINT = "127.0.0.1:7401"


class Client(Scanner, FeedCalls):
    """Connects to a cluster. Any number of threads can share it. Keys and values of type str are encoded as UTF-8.

    endpoints lists HOST:PORT of some nodes, also as one string with commas; the default is $TIERKV_ENDPOINTS,
    or the first node of `tierkv dev`. Once they all fail, the client uses the other nodes that they have named.
    ca_file turns on TLS. The user is identified by token, or by certificate_file and key_file. Without any of those four,
    the client reads the variables of the command line: $TIERKV_TLS_CA, _TLS_CERT, _TLS_KEY, _TOKEN and _TOKEN_FILE.
    Each call, and each page of a scan, is retried for timeout seconds, but a write only while it has had no effect.
    """

    def __init__(
        self,
        endpoints: Iterable[str] | str | None = None,
        *,
        ca_file: str | Path | None = None,
        certificate_file: str | Path | None = None,
        key_file: str | Path | None = None,
        token: str | None = None,
        timeout: float = 30,
    ) -> None:
        if endpoints is None:
            endpoints = os.environ.get("TIERKV_ENDPOINTS") or _DEFAULT_ENDPOINT
        addresses = endpoints.replace(",", " ").split() if isinstance(endpoints, str) else list(endpoints)
        if not addresses:
            raise errors.InvalidArgumentError("no endpoint: pass endpoints or set TIERKV_ENDPOINTS")
        if all(argument is None for argument in (ca_file, certificate_file, key_file, token)):
            ca_file, certificate_file, key_file = (os.environ.get(f"TIERKV_TLS_{name}") for name in ("CA", "CERT", "KEY"))
            token = _read_token_from_environment()
        if (token or certificate_file) and not ca_file:
            raise errors.InvalidArgumentError("token and certificate_file need ca_file, as $TIERKV_TOKEN and $TIERKV_TLS_CERT need $TIERKV_TLS_CA")
        if bool(certificate_file) != bool(key_file):
            raise errors.InvalidArgumentError("certificate_file and key_file must be set together, as must $TIERKV_TLS_CERT and $TIERKV_TLS_KEY")
        self._timeout = _check_timeout(timeout)
        tls_paths = [Path(path).absolute() if path else None for path in (ca_file, key_file, certificate_file)] if ca_file else []
        self._transport = Transport(addresses, tls_paths, token and token.strip())

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def with_timeout(self, timeout: float) -> Client:
        """Returns a client that shares these connections and has another timeout."""
        client = copy.copy(self)
        client._timeout = _check_timeout(timeout)
        return client

    def get(self, key: bytes | str) -> bytes:
        """Returns the value of key, or raises NotFoundError."""
        response: pb.GetResponse = self._transport.call_method("Get", pb.GetRequest(key=encode_text(key)), self._timeout, is_write=False)
        return response.value

    def put(self, key: bytes | str, value: bytes | str, *, if_exists: bool | None = None, if_value: ExpectedValue = UNSET, if_newer: int | None = None) -> None:
        """Sets key to value, or raises ConditionFailedError. Put describes the conditions."""
        write = fill_write(pb.Write(), Put(key, value, if_exists=if_exists, if_value=if_value, if_newer=if_newer))
        self._transport.call_method("Put", write.put, self._timeout, is_write=True)

    def delete(self, key: bytes | str, *, if_exists: bool | None = None, if_value: ExpectedValue = UNSET) -> None:
        """Removes key, or raises ConditionFailedError. Without a condition, a missing key is no error."""
        write = fill_write(pb.Write(), Delete(key, if_exists=if_exists, if_value=if_value))
        self._transport.call_method("Delete", write.delete, self._timeout, is_write=True)

    def delete_range(self, start: bytes | str, end: bytes | str) -> None:
        """Removes the keys from start up to but excluding end."""
        self._transport.call_method("DeleteRange", pb.DeleteRangeRequest(start=encode_text(start), end=encode_text(end)), self._timeout, is_write=True)

    def delete_prefix(self, prefix: bytes | str) -> None:
        """Removes the keys that start with prefix, which must not be empty."""
        self._transport.call_method("DeleteRange", pb.DeleteRangeRequest(prefix=encode_text(prefix)), self._timeout, is_write=True)

    def write_atomically(self, writes: Iterable[Write]) -> list[int]:
        """Applies up to 64 writes of one key group together or not at all. Returns the indexes of the puts that if_newer skipped."""
        request = build_atomic_batch_request([list(writes)]).atomic_writes[0]
        return list(self._transport.call_method("WriteAtomically", request, self._timeout, is_write=True).skipped_indexes)

    def batch_get(self, keys: Iterable[bytes | str]) -> list[bytes | None]:
        """Returns the values of up to 10,000 keys, with None for a missing key. Raises BatchError if some keys fail."""
        if isinstance(keys, str | bytes):
            raise TypeError("keys must be a collection of keys, not one key")
        results = self._transport.call_batch(
            "BatchGet", [encode_text(key) for key in keys], lambda pending_keys: pb.BatchGetRequest(keys=pending_keys), self._timeout, is_write=False
        )
        return _check_results(
            [result.value if isinstance(result, pb.Result) else None if isinstance(result, errors.NotFoundError) else result for result in results]
        )

    def batch_write(self, writes: Iterable[Write]) -> list[bool]:
        """Applies up to 10,000 writes, each by itself. Returns whether each one's condition held. Raises BatchError if some fail.

        Only puts with the same if_newer may share a key.
        """
        results = self._transport.call_batch("BatchWrite", list(writes), build_batch_request, self._timeout, is_write=True)
        return _check_results(
            [True if isinstance(result, pb.Result) else False if isinstance(result, errors.ConditionFailedError) else result for result in results]
        )

    def batch_write_atomically(self, atomic_writes: Iterable[Iterable[Write]]) -> list[list[int]]:
        """Runs write_atomically for each item, with up to 10,000 writes in all. Raises BatchError if some fail, also by a condition."""
        items = [list(writes) for writes in atomic_writes]
        results = self._transport.call_batch("BatchWriteAtomically", items, build_atomic_batch_request, self._timeout, is_write=True)
        return _check_results([result.skipped_indexes[:] if isinstance(result, pb.Result) else result for result in results])

    def _fetch_page(self, request: pb.ScanRequest) -> pb.ScanResponse:
        response: pb.ScanResponse = self._transport.call_method("Scan", request, self._timeout, is_write=False)
        return response

    def create_snapshot(self, name: str, *, ttl: timedelta, prefix: bytes | str = b"") -> SnapshotInfo:
        """Records one instant of the keys under prefix, and keeps it for ttl. It uploads the backlog, so it may need with_timeout."""
        if not timedelta(seconds=1) <= ttl <= timedelta(days=36500):
            raise errors.InvalidArgumentError(f"ttl must be from 1 second to 100 years, not {ttl}")
        request = pb.CreateSnapshotRequest(name=name, ttl_seconds=math.ceil(ttl.total_seconds()), prefix=encode_text(prefix))
        return convert_snapshot(self._transport.call_method("CreateSnapshot", request, self._timeout, is_write=True).snapshot)

    def list_snapshots(self) -> list[SnapshotInfo]:
        """Returns the snapshots, oldest first."""
        response = self._transport.call_method("ListSnapshots", pb.ListSnapshotsRequest(), self._timeout, is_write=False)
        return [convert_snapshot(message) for message in response.snapshots]

    def delete_snapshot(self, name: str) -> None:
        """Raises NotFoundError if no snapshot has the name."""
        self._transport.call_method("DeleteSnapshot", pb.DeleteSnapshotRequest(name=name), self._timeout, is_write=True)

    def open_snapshot(self, name: str) -> Snapshot:
        """Returns a reader that never switches to a later snapshot of the same name. Raises InvalidArgumentError if there is none."""
        # A scan of no keys returns the snapshot's ID, and needs no right.
        request = pb.SnapshotScanRequest(snapshot=name, scan=pb.ScanRequest(start=b"\0", end=b"\0"))
        response = self._transport.call_method("SnapshotScan", request, self._timeout, is_write=False)
        return Snapshot(self._transport, self._timeout, name, response.snapshot_id)


def _read_token_from_environment() -> str | None:
    path = os.environ.get("TIERKV_TOKEN_FILE")
    if not path:
        return os.environ.get("TIERKV_TOKEN")
    token = Path(path).read_text(encoding="utf-8-sig").strip()
    if not token:
        raise errors.InvalidArgumentError(f"$TIERKV_TOKEN_FILE names {path}, which is empty")
    return token


def _check_timeout(timeout: float) -> float:
    if not timeout > 0:
        raise errors.InvalidArgumentError(f"timeout must be positive, not {timeout}")
    return timeout


def _check_results(results: list[Result | errors.Error]) -> list[Result]:
    if any(isinstance(result, errors.Error) for result in results):
        raise errors.BatchError(results)
    return cast("list[Result]", results)
