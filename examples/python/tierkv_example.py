"""Uses tierkv from Python through gRPC. README.md in this directory shows how to generate the two imported modules."""

from __future__ import annotations

import argparse
import concurrent.futures
import pathlib
from collections.abc import Iterator, Mapping
from typing import Any

import grpc

from tierkv.v1 import tierkv_pb2 as pb
from tierkv.v1 import tierkv_pb2_grpc

TIMEOUT_SECONDS = 30
# A batch get returns up to 32 MiB of values; gRPC's default limit is 4 MiB.
# The default reconnect backoff grows to 120 s, which a rolling restart outruns.
CHANNEL_OPTIONS = [("grpc.max_receive_message_length", 36 << 20), ("grpc.max_reconnect_backoff_ms", 1000)]


class Client:
    """A thin client. The node routes and retries each call.

    A write that fails with INVALID_ARGUMENT, FAILED_PRECONDITION or ABORTED had no effect.
    After any other grpc.RpcError its outcome is unknown, unless the status has the detail NO_EFFECT (docs/api.md).
    """

    def __init__(self, channel: grpc.Channel, token: str | None = None) -> None:
        self._service = tierkv_pb2_grpc.KVStub(channel)
        self._options: dict[str, Any] = {"timeout": TIMEOUT_SECONDS, "metadata": [("authorization", f"Bearer {token}")] if token else []}

    def get_value(self, key: bytes) -> bytes | None:
        """Returns the value of key, or None."""
        try:
            return self._service.Get(pb.GetRequest(key=key), **self._options).value
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.NOT_FOUND:
                return None
            raise

    def swap_value(self, key: bytes, expected: bytes | None, value: bytes) -> bool:
        """Sets key to value if it has the expected value, where None means no value. Returns whether it did."""
        condition = pb.Condition(exists=False) if expected is None else pb.Condition(equals=expected)
        try:
            self._service.Put(pb.PutRequest(key=key, value=value, condition=condition), **self._options)
        except grpc.RpcError as error:
            if error.code() == grpc.StatusCode.FAILED_PRECONDITION:
                return False
            raise
        return True

    def put_values(self, values: Mapping[bytes, bytes]) -> dict[bytes, pb.Result]:
        """Writes a dict of at most 10,000 keys, not atomically. Returns the pb.Result of each key that failed."""
        writes = [pb.Write(put=pb.PutRequest(key=key, value=value)) for key, value in values.items()]
        results = self._service.BatchWrite(pb.BatchWriteRequest(writes=writes), **self._options).results
        return {key: result for key, result in zip(values, results) if result.code != 0}

    def scan_prefix(self, prefix: bytes, reverse: bool = False) -> Iterator[tuple[bytes, bytes]]:
        """Yields (key, value) pairs, and fetches one page at a time."""
        request = pb.ScanRequest(prefix=prefix, reverse=reverse)
        while True:
            page = self._service.Scan(request, **self._options)
            yield from ((entry.key, entry.value) for entry in page.entries)
            if not page.resume_key:
                return
            if reverse:
                request.end = page.resume_key
            else:
                request.start = page.resume_key

    def delete_prefix(self, prefix: bytes) -> None:
        """Removes all keys that start with prefix."""
        self._service.DeleteRange(pb.DeleteRangeRequest(prefix=prefix), **self._options)


def increment_counter(client: Client, key: bytes) -> None:
    """Adds one to a decimal counter, whatever other clients do meanwhile."""
    while True:
        current = client.get_value(key)
        if client.swap_value(key, current, b"%d" % (int(current or 0) + 1)):
            return


def run_example(client: Client) -> None:
    """Writes, reads and removes keys under example/."""
    for day in range(3):
        readings = {b"example/meter/%d/%04d" % (day, index): b"%d" % index for index in range(5000)}
        if failures := client.put_values(readings):
            raise RuntimeError(f"{len(failures)} puts failed, the first with {next(iter(failures.values()))}")
    print("readings:", sum(1 for _ in client.scan_prefix(b"example/meter/")))
    print("newest:", next(client.scan_prefix(b"example/meter/", reverse=True))[0].decode())

    with concurrent.futures.ThreadPoolExecutor(max_workers=8) as pool:
        list(pool.map(lambda _: increment_counter(client, b"example/counter"), range(100)))
    print("counter:", int(client.get_value(b"example/counter") or 0))

    client.delete_prefix(b"example/")
    print("remaining:", sum(1 for _ in client.scan_prefix(b"example/")))


def main() -> None:
    parser = argparse.ArgumentParser(description=run_example.__doc__)
    parser.add_argument("address", help="HOST:PORT of any node")
    parser.add_argument("--tls-ca", type=pathlib.Path, help="certificate of the cluster's authority; turns on TLS")
    parser.add_argument("--token-file", type=pathlib.Path, help="file that holds a user's token; needs --tls-ca")
    arguments = parser.parse_args()
    if arguments.token_file and not arguments.tls_ca:
        parser.error("--token-file needs --tls-ca")
    if arguments.tls_ca:
        channel = grpc.secure_channel(arguments.address, grpc.ssl_channel_credentials(arguments.tls_ca.read_bytes()), CHANNEL_OPTIONS)
    else:
        channel = grpc.insecure_channel(arguments.address, CHANNEL_OPTIONS)
    with channel:
        run_example(Client(channel, arguments.token_file and arguments.token_file.read_text().strip()))


if __name__ == "__main__":
    main()
