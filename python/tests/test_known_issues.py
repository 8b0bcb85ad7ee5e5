"""Each test is expected to fail, and has a row in docs/known-issues.md."""

import contextlib
import queue
import random
import socket
import threading
import time

import pytest

import tierkv


@contextlib.contextmanager
def start_slow_proxy(address, bytes_per_second):
    """Yields an address whose requests wait in an unlimited buffer, and reach address at the given rate."""
    host, port = address.rsplit(":", 1)

    def start_task(function, *arguments):
        def run_until_closed():
            with contextlib.suppress(OSError):
                function(*arguments)

        threading.Thread(target=run_until_closed, daemon=True).start()

    def receive_chunks(source, handle_chunk):
        while chunk := source.recv(16384):
            handle_chunk(chunk)

    def send_chunks(chunks, target):
        for chunk in iter(chunks.get, None):
            time.sleep(len(chunk) / bytes_per_second)
            target.sendall(chunk)

    def accept_connections():
        while True:
            client = sockets.enter_context(listener.accept()[0])
            node, chunks = sockets.enter_context(socket.create_connection((host, int(port)))), queue.SimpleQueue()
            sockets.callback(chunks.put, None)
            start_task(receive_chunks, client, chunks.put)
            start_task(send_chunks, chunks, node)
            start_task(receive_chunks, node, client.sendall)

    with contextlib.ExitStack() as sockets:
        listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0)))
        start_task(accept_connections)
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.xfail(raises=tierkv.OutcomeUnknownError, strict=True)
def test_large_put_crosses_slow_link(endpoints):
    with start_slow_proxy(endpoints.split(",")[0], 125_000) as address, tierkv.Client(address, timeout=120) as client:
        client.put(b"slow/small", b"value")
        client.put(b"slow/large", random.Random(1).randbytes(4_000_000))
