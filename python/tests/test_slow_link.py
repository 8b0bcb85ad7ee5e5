"""Large messages cross a link that buffers them for longer than the timeout of a ping."""

import contextlib
import queue
import random
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tierkv


@contextlib.contextmanager
def start_slow_proxy(address, bytes_per_second):
    """Yields an address whose data in each direction waits in an unlimited buffer, and passes at the given rate."""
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

    def start_forwarding(source, target):
        chunks = queue.SimpleQueue()
        sockets.callback(chunks.put, None)
        start_task(receive_chunks, source, chunks.put)
        start_task(send_chunks, chunks, target)

    def accept_connections():
        while True:
            client = sockets.enter_context(listener.accept()[0])
            node = sockets.enter_context(socket.create_connection((host, int(port))))
            start_forwarding(client, node)
            start_forwarding(node, client)

    with contextlib.ExitStack() as sockets:
        listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0)))
        start_task(accept_connections)
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def test_large_messages_cross_slow_link(endpoints, client):
    value = random.Random(1).randbytes(4_000_000)
    client.create_feed("slow", prefix="slow/read")
    client.put("slow/read", value)

    def run_call(call):
        # The value takes 10 s. Clients with the same address would share a connection.
        with contextlib.ExitStack() as proxies:
            addresses = [proxies.enter_context(start_slow_proxy(endpoint, 400_000)) for endpoint in endpoints.split(",")]
            with tierkv.Client(",".join(addresses), timeout=120) as slow_client:
                return call(slow_client)

    calls = [
        lambda slow_client: slow_client.put("slow/written", value),
        lambda slow_client: slow_client.get("slow/read"),
        lambda slow_client: next(batch.changes[0].value for batch in slow_client.read_feed("slow") if batch.changes),
    ]
    with ThreadPoolExecutor() as executor:
        _, read_value, changed_value = executor.map(run_call, calls)
    client.delete_feed("slow")
    assert client.get("slow/written") == read_value == changed_value == value


def test_close_ends_a_replaced_bulk_channel(client):
    endpoint = client._transport._endpoints[0]
    bulk_channel = endpoint.get_bulk_channel()
    endpoint.get_channel().bulk_channel = None
    client.close()
    with pytest.raises(ValueError, match="closed"):
        bulk_channel.methods["BatchGet"](b"")


@pytest.mark.xfail(raises=tierkv.OutcomeUnknownError, strict=True, reason="see docs/known-issues.md")
def test_smaller_put_crosses_slower_link(endpoints):
    with start_slow_proxy(endpoints.split(",")[0], 15_000) as address, tierkv.Client(address, timeout=120) as client:
        client.put(b"slow/small", b"value")
        client.put(b"slow/medium", random.Random(1).randbytes(500_000))
