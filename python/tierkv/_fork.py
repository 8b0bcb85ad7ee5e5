"""Stops gRPC before a fork. In a child that has inherited its running state, the library hangs or aborts."""

import concurrent.futures
import contextlib
import os
import threading
import time
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

from tierkv import errors

# gRPC's threads end about a second after its last channel.
_SHUTDOWN_TIMEOUT_SECONDS = 5
# If they did not at the last fork, another library may still use gRPC, so the next one waits only this long.
_REPEATED_SHUTDOWN_TIMEOUT_SECONDS = 2
# With no call since that fork, the wait has already passed.
_RECHECK_TIMEOUT_SECONDS = 0.05
_MIN_STARTED_CPU_TICKS = 3
_GRPC_THREAD_NAMES = ("event_engine", "lifeguard", "grpc_", "default-executo", "resolver-execut")


class ChannelOwner(Protocol):
    def close_channel(self) -> None:
        """The next call opens another channel."""


def _may_be_grpc_thread(stat: str) -> bool:
    """Takes the content of a native thread's stat file."""
    name, _, rest = stat.partition("(")[2].rpartition(") ")
    if name.startswith(_GRPC_THREAD_NAMES):
        return True
    # A new thread has its creator's name until it has run. gRPC's name themselves before they sleep or compute.
    fields = rest.split()
    state, cpu_ticks = fields[0], int(fields[11]) + int(fields[12])
    return state != "S" and cpu_ticks < _MIN_STARTED_CPU_TICKS


def _list_threads_without_grpc() -> set[str] | None:
    """Returns the IDs of the process's threads, or None if one may be gRPC's, or if the system does not list them."""
    python_ids = {str(thread.native_id) for thread in threading.enumerate()} | {str(threading.get_native_id())}
    try:
        thread_ids = set(os.listdir("/proc/self/task"))
        if any(_may_be_grpc_thread(Path("/proc/self/task", thread_id, "stat").read_text(errors="replace")) for thread_id in thread_ids - python_ids):
            return None
        # A listing omits threads if another one ends meanwhile.
        return thread_ids if f"\nThreads:\t{len(thread_ids)}\n" in Path("/proc/self/status").read_text(errors="replace") else None
    except OSError:
        return None


class _ForkGuard:
    """Lets a child use gRPC only if the library was stopped at the fork. It delays no call."""

    def __init__(self) -> None:
        self.owners: weakref.WeakSet[ChannelOwner] = weakref.WeakSet()
        self._prefetches: weakref.WeakSet[concurrent.futures.Future[Any]] = weakref.WeakSet()
        self.has_inherited_grpc = False
        self._lock = threading.RLock()
        self._call_count = self._started_count = 0
        self._may_be_running = False
        # This is _started_count at the last shutdown, if that timed out.
        self._failed_started_count: int | None = None

    def add_owner(self, owner: ChannelOwner) -> None:
        with self._lock:
            self.owners.add(owner)

    def add_prefetch(self, prefetch: "concurrent.futures.Future[Any]") -> None:
        """A fork waits for prefetch, since the program does not know of that call."""
        with self._lock:
            self._prefetches.add(prefetch)

    @contextlib.contextmanager
    def track_call(self) -> Iterator[None]:
        """Surrounds every use of a channel."""
        if self.has_inherited_grpc:
            raise errors.InvalidArgumentError(
                "this process was forked while gRPC was in use by a call, a feed or another library, and gRPC cannot run in it; "
                'start workers with multiprocessing.get_context("spawn"), or before those calls'
            )
        with self._lock:
            self._call_count += 1
            self._started_count += 1
            self._may_be_running = True
        try:
            yield
        finally:
            with self._lock:
                self._call_count -= 1

    def prepare_fork(self) -> None:
        """Returns with the lock held."""
        with self._lock:
            prefetches = list(self._prefetches)
        concurrent.futures.wait(prefetches, _SHUTDOWN_TIMEOUT_SECONDS)
        self._lock.acquire()
        if not self._may_be_running or self._call_count or self.has_inherited_grpc:
            return
        for owner in self.owners:
            owner.close_channel()
        started_count, deadline = self._started_count, time.monotonic() + self._get_shutdown_timeout()
        thread_ids = None
        while self._started_count == started_count:
            previous_ids, thread_ids = thread_ids, _list_threads_without_grpc()
            if thread_ids and previous_ids and thread_ids <= previous_ids:
                self._may_be_running = False
                self._failed_started_count = None
                return
            if time.monotonic() > deadline:
                self._failed_started_count = started_count
                return
            self._lock.release()
            try:
                time.sleep(0.01)
            finally:
                self._lock.acquire()

    def _get_shutdown_timeout(self) -> float:
        if self._failed_started_count is None:
            return _SHUTDOWN_TIMEOUT_SECONDS
        return _RECHECK_TIMEOUT_SECONDS if self._failed_started_count == self._started_count else _REPEATED_SHUTDOWN_TIMEOUT_SECONDS

    def resume_parent(self) -> None:
        self._lock.release()

    def resume_child(self) -> None:
        self._lock, self._prefetches = threading.RLock(), weakref.WeakSet()
        self.has_inherited_grpc |= self._may_be_running


fork_guard = _ForkGuard()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=fork_guard.prepare_fork, after_in_parent=fork_guard.resume_parent, after_in_child=fork_guard.resume_child)
