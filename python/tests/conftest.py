"""Starts real clusters on loopback from the binary that $TEST_BINARY names."""

import contextlib
import json
import os
import subprocess
import time

import pytest

import tierkv

BINARY = os.environ["TEST_BINARY"]


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "the condition did not hold within 120 s"
        time.sleep(0.05)


def run_command(*arguments, **options):
    return subprocess.run([BINARY, *arguments], check=True, stdout=subprocess.PIPE, text=True, timeout=120, **options).stdout


@contextlib.contextmanager
def start_process(*arguments, **options):
    with subprocess.Popen([BINARY, *arguments], **options) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def start_cluster(directory):
    """Yields the nodes of cluster.json."""
    with start_process("dev", "--data-dir", directory, "--base-port", "0") as process:
        description = directory / "cluster.json"
        wait_until(lambda: description.exists() or process.poll() is not None)
        yield json.loads(description.read_text())["nodes"]


@pytest.fixture(scope="session")
def endpoints(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster")) as nodes:
        endpoints = ",".join(node["address"] for node in nodes)
        run_command("key-group", "set", "--prefix", "m/", "--components", "3", "--endpoints", endpoints)
        run_command("range", "split", "scan/01000", "--endpoints", endpoints)
        yield endpoints


@pytest.fixture
def client(endpoints):
    with tierkv.Client(endpoints, timeout=120) as client:
        yield client
