"""Scans, and the reads of a named snapshot."""

from __future__ import annotations

import contextlib
import gzip
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import TYPE_CHECKING

from tierkv import errors
from tierkv._fork import fork_guard
from tierkv._transport import Transport
from tierkv._writes import encode_text
from tierkv.v1 import tierkv_pb2 as pb

if TYPE_CHECKING:
    import pyarrow


@dataclass(frozen=True)
class SnapshotInfo:
    """Describes a named snapshot. retained_bytes is the size of its objects that no range referenced in the last collection cycle."""

    name: str
    prefix: bytes
    create_time: datetime
    expire_time: datetime
    stored_bytes: int
    retained_bytes: int


def convert_snapshot(message: pb.Snapshot) -> SnapshotInfo:
    create_time, expire_time = (datetime.fromtimestamp(seconds, timezone.utc) for seconds in (message.create_time, message.expire_time))
    return SnapshotInfo(message.name, message.prefix, create_time, expire_time, message.bytes, message.retained_bytes)


class Scanner:
    """The scans of a source of pages."""

    def _fetch_page(self, request: pb.ScanRequest) -> pb.ScanResponse:
        raise NotImplementedError

    def _fetch_entries(self, request: pb.ScanRequest) -> pb.ScanResponse:
        page = self._fetch_page(request)
        if page.compressed_entries:
            page.MergeFromString(gzip.decompress(page.compressed_entries))
        return page

    def scan(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str = b"",
        reverse: bool = False,
        limit: int | None = None,
        compress: bool = False,
    ) -> Iterator[tuple[bytes, bytes]]:
        """Yields the keys and values under prefix, from start up to but excluding end. An empty end means no bound.

        compress saves bytes on a slow link, and costs CPU time on both sides.
        """
        for entries in self._scan_pages(prefix, start, end, reverse, limit, compress):
            for entry in entries:
                yield entry.key, entry.value

    def scan_arrow(
        self,
        prefix: bytes | str = b"",
        *,
        start: bytes | str = b"",
        end: bytes | str = b"",
        reverse: bool = False,
        limit: int | None = None,
        compress: bool = False,
    ) -> pyarrow.RecordBatchReader:
        """Returns the rows of scan with the binary columns key and value, one batch for each page. `read_all()` makes it a table."""
        import pyarrow

        schema = pyarrow.schema([("key", pyarrow.binary()), ("value", pyarrow.binary())])
        batches = (
            pyarrow.record_batch([[entry.key for entry in entries], [entry.value for entry in entries]], schema=schema)
            for entries in self._scan_pages(prefix, start, end, reverse, limit, compress)
        )
        return pyarrow.RecordBatchReader.from_batches(schema, batches)

    def _scan_pages(
        self, prefix: bytes | str, start: bytes | str, end: bytes | str, reverse: bool, limit: int | None, compress: bool
    ) -> Iterator[list[pb.Entry]]:
        """Fetches each page while the caller reads the previous one."""
        if limit is not None and limit < 1:
            raise errors.InvalidArgumentError(f"limit must be positive or None, not {limit}")
        request = pb.ScanRequest(prefix=encode_text(prefix), start=encode_text(start), end=encode_text(end), reverse=reverse, limit=limit, compress=compress)
        page, process_id = self._fetch_entries(request), os.getpid()
        with ThreadPoolExecutor(max_workers=1) as executor:
            while page.resume_key and (limit is None or len(page.entries) < request.limit):
                if limit is not None:
                    request.limit -= len(page.entries)
                if reverse:
                    request.end = page.resume_key
                else:
                    request.start = page.resume_key
                next_page = None
                # A forked child lacks the executor's thread, and an executor accepts no work once the main thread has ended.
                if os.getpid() == process_id:
                    with contextlib.suppress(RuntimeError):
                        next_page = executor.submit(self._fetch_entries, request)
                        fork_guard.add_prefetch(next_page)
                yield page.entries[:]
                page = next_page.result() if next_page and os.getpid() == process_id else self._fetch_entries(request)
        yield page.entries[:]


class Snapshot(Scanner):
    """Reads a named snapshot. A read outside its prefix, or after its deletion, raises InvalidArgumentError and never NotFoundError."""

    def __init__(self, transport: Transport, timeout: float, name: str, snapshot_id: int) -> None:
        self._transport, self._timeout, self._name, self._id = transport, timeout, name, snapshot_id

    def get(self, key: bytes | str) -> bytes:
        """Returns the value that key had at the snapshot's instant, or raises NotFoundError."""
        request = pb.SnapshotGetRequest(snapshot=self._name, snapshot_id=self._id, key=encode_text(key))
        response: pb.GetResponse = self._transport.call_method("SnapshotGet", request, self._timeout, is_write=False)
        return response.value

    def _fetch_page(self, request: pb.ScanRequest) -> pb.ScanResponse:
        snapshot_request = pb.SnapshotScanRequest(snapshot=self._name, snapshot_id=self._id, scan=request)
        response: pb.ScanResponse = self._transport.call_method("SnapshotScan", snapshot_request, self._timeout, is_write=False)
        return response
