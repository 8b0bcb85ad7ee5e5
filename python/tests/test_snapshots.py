import itertools
import json
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pyarrow.parquet
import pytest
from conftest import BINARY, run_command, start_cluster, wait_until

import tierkv


def test_snapshot_reads_one_instant(client):
    expected = [(f"snapshot/{index:05}".encode(), b"old") for index in range(12_000)]
    for rows in itertools.batched(expected, 6000):
        client.batch_write(itertools.starmap(tierkv.Put, rows))
    info = client.create_snapshot("calls", ttl=timedelta(hours=1), prefix="snapshot/")
    client.delete_prefix("snapshot/")
    assert (info.prefix, [listed.name for listed in client.list_snapshots()]) == (b"snapshot/", ["calls"])
    assert info.expire_time - info.create_time >= timedelta(hours=1)

    snapshot = client.open_snapshot("calls")
    assert snapshot.get("snapshot/00001") == b"old"
    assert list(snapshot.scan()) == expected
    assert snapshot.scan_arrow("snapshot/0", reverse=True, limit=1).read_all().to_pylist() == [{"key": b"snapshot/09999", "value": b"old"}]
    with pytest.raises(tierkv.NotFoundError):
        snapshot.get("snapshot/missing")

    client.delete_snapshot("calls")
    with pytest.raises(tierkv.NotFoundError):
        client.delete_snapshot("calls")
    client.create_snapshot("calls", ttl=timedelta(hours=1), prefix="snapshot/")
    for call in (
        lambda: snapshot.get("snapshot/00001"),
        lambda: list(snapshot.scan()),
        lambda: client.open_snapshot("calls").get("other"),
        lambda: client.open_snapshot("other"),
        lambda: client.create_snapshot("calls", ttl=timedelta(hours=1)),
        lambda: client.create_snapshot("other", ttl=timedelta(hours=-1)),
    ):
        with pytest.raises(tierkv.InvalidArgumentError):
            call()


METER_COUNT, DAY_COUNT, READING_WH = 40, 25, 1000


def build_reading(meter, month, day, wh):
    return tierkv.Put(f"m/0042/{meter:08}/h/2027{month:02}{day + 1:02}000000", json.dumps({"wh": wh}))


def run_corrections(client, stop_event, done_counts):
    """Raises each meter's first reading by 1 Wh in turn, and moves 10 Wh between two others atomically."""
    for step in itertools.count():
        if stop_event.is_set():
            return
        round_number, meter = step // METER_COUNT + 1, step % METER_COUNT
        changes = (round_number, 10 * round_number, -10 * round_number)
        client.write_atomically(build_reading(meter, 1, day, READING_WH + change) for day, change in enumerate(changes))
        done_counts.append(step + 1)


def test_example_bills_the_same_after_compaction_collection_and_restart(tmp_path):
    def run_example(nodes, name, *flags):
        endpoints = ",".join(node["address"] for node in nodes)
        environment = {**os.environ, "TIERKV_ENDPOINTS": endpoints, "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}
        command = [sys.executable, Path(__file__).parents[2] / "examples/python/bill.py", "bill", "0042", "2027-01", tmp_path / name, *flags]
        return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()

    with start_cluster(tmp_path / "cluster") as nodes, tierkv.Client([node["address"] for node in nodes], timeout=120) as client:
        endpoint_flags = ("--endpoints", nodes[0]["address"])
        run_command("key-group", "set", "--prefix", "m/", "--components", "3", *endpoint_flags)
        run_command("range", "split", *(f"m/0042/{meter:08}/" for meter in range(5, METER_COUNT, 5)), *endpoint_flags)
        client.batch_write(build_reading(*reading, READING_WH) for reading in itertools.product(range(METER_COUNT), (1, 2), range(DAY_COUNT)))
        run_command("range", "tier", *endpoint_flags)
        stop_event, done_counts = threading.Event(), []
        with ThreadPoolExecutor() as executor:
            corrections = executor.submit(run_corrections, client, stop_event, done_counts)
            try:
                wait_until(lambda: len(done_counts) > METER_COUNT)
                count_before = len(done_counts)
                bill = run_example(nodes, "first")
            finally:
                stop_event.set()
            corrections.result()

        # At any one instant, a prefix of the corrections has been applied, each adding 1 Wh.
        base_wh, reading_count = DAY_COUNT * READING_WH, METER_COUNT * DAY_COUNT
        step_count = int(bill[-1].split(",")[2]) - METER_COUNT * base_wh
        assert count_before <= step_count <= len(done_counts)
        rows = [f"{meter:08},{DAY_COUNT},{base_wh + len(range(meter, step_count, METER_COUNT))}" for meter in range(METER_COUNT)]
        assert bill == ["meter,readings,wh", *rows, f",{reading_count},{METER_COUNT * base_wh + step_count}"]
        assert pyarrow.parquet.read_table(tmp_path / "first").num_rows == reading_count

        client.delete_prefix("m/0042/0000001")
        run_command("range", "tier", "--evict", *endpoint_flags)
        run_command("range", "compact", *endpoint_flags)
        collection = subprocess.run([BINARY, "gc", "run", "--grace", "0s", *endpoint_flags], capture_output=True, text=True)
        assert (collection.returncode, '"bill"' in collection.stderr) == (1, True)

    with start_cluster(tmp_path / "cluster") as nodes:
        bucket_endpoint = json.loads((tmp_path / "cluster/cluster.json").read_text())["object_store"]["endpoint"]
        bucket_flags = f"--direct --s3-endpoint {bucket_endpoint} --s3-bucket tierkv --s3-path-style --s3-access-key dev --s3-secret-key dev"
        assert run_example(nodes, "second") == bill
        assert run_example(nodes, "direct", *bucket_flags.split()) == bill


@pytest.mark.parametrize(("key_count", "value_size"), [(3, 2**21), (10_000, 1)])
def test_reverse_scan_ends_at_the_key_that_equals_the_prefix(client, key_count, value_size):
    keys = [b"reverse/", *(b"reverse/%05d" % index for index in range(1, key_count))]
    client.delete_prefix("reverse/")
    client.batch_write(tierkv.Put(key, bytes(value_size)) for key in keys)
    client.create_snapshot("reverse", ttl=timedelta(hours=1), prefix="reverse/")
    actual = [key for key, _ in client.open_snapshot("reverse").scan(reverse=True)]
    client.delete_snapshot("reverse")
    assert actual == keys[::-1]
