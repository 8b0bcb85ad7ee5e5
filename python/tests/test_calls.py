from concurrent.futures import ThreadPoolExecutor

import pytest

import tierkv
from tierkv import Delete, Put


def test_single_keys(client):
    client.put("single/ä", b"")
    assert client.get("single/ä".encode()) == b""
    client.put("single/ä", b"\x00\xff", if_value=b"")
    for condition in ({"if_exists": False}, {"if_value": b""}, {"if_newer": 1}):
        with pytest.raises(tierkv.ConditionFailedError):
            client.put("single/ä", b"\x00", **condition)
    with pytest.raises(tierkv.ConditionFailedError):
        client.delete("single/ä", if_value="other")
    client.delete("single/ä", if_value=b"\x00\xff")
    with pytest.raises(tierkv.NotFoundError):
        client.get("single/ä")


def test_threads_share_a_counter(client):
    def increment_counter(_):
        while True:
            value = client.get("counter")
            if client.batch_write([Put("counter", str(int(value) + 1), if_value=value)]) == [True]:
                return

    client.put("counter", "0")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(increment_counter, range(40)))
    assert client.get("counter") == b"40"


def test_batch_get_continues_past_the_response_limit(client):
    values = {f"large/{index}": bytes([index]) * (4 << 20) for index in range(10)}
    for key, value in values.items():
        client.put(key, value)
    assert client.batch_get([*values, "large/missing"]) == [*values.values(), None]


def test_scans_cross_pages_and_ranges(client):
    rows = [(b"scan/%05d" % index, b"%01000d" % index) for index in range(4000)]
    assert all(client.batch_write(Put(*row) for row in rows))
    assert list(client.scan("scan/")) == rows
    assert list(client.scan("scan/", reverse=True, limit=3500)) == rows[:499:-1]
    assert list(client.scan("scan/", limit=1000)) == rows[:1000]
    assert list(client.scan(start="scan/00990", end="scan/01010")) == rows[990:1010]
    assert client.scan_arrow("scan/").read_all().to_pylist() == [{"key": key, "value": value} for key, value in rows]
    client.delete_range("scan/00001", "scan/03999")
    assert list(client.scan("scan/")) == [rows[0], rows[-1]]
    client.delete_prefix("scan/")
    assert client.scan_arrow("scan/").read_all().shape == (0, 2)


def test_atomic_write_skips_late_states_and_fails_as_a_whole(client):
    assert client.write_atomically([Put("m/a/1/h/2", "2"), Put("m/a/1/state", "2", if_newer=1)]) == []
    assert client.write_atomically([Put("m/a/1/h/1", "1"), Put("m/a/1/state", "1", if_newer=1)]) == [1]
    with pytest.raises(tierkv.BatchError) as failure:
        client.batch_write_atomically([[Delete("m/a/1/h/1"), Put("m/a/1/state", "3", if_exists=False)], [Put("m/a/2/state", "1")]])
    assert [type(result) for result in failure.value.results] == [tierkv.ConditionFailedError, list]
    assert dict(client.scan("m/a/")) == {b"m/a/1/h/1": b"1", b"m/a/1/h/2": b"2", b"m/a/1/state": b"2", b"m/a/2/state": b"1"}


@pytest.mark.parametrize(
    "call",
    [
        lambda client: client.put("", "value"),
        lambda client: client.put("invalid/1", bytes(5 << 20)),
        lambda client: client.put("invalid/1", bytes(50 << 20)),
        lambda client: client.put("invalid/1", "short", if_newer=8),
        lambda client: client.put("invalid/1", "value", if_newer=0),
        lambda client: client.put("invalid/1", "value", if_newer=True),
        lambda client: client.put("invalid/1", "value", if_value=client.batch_get(["invalid/1"])[0]),
        lambda client: client.delete("invalid/1", if_value=None),
        lambda client: client.put("invalid/1", "value", if_newer=1, if_exists=False),
        lambda client: client.batch_write([Put("invalid/1", "1"), Delete("invalid/1")]),
        lambda client: client.batch_write(Put(f"invalid/{index}", "") for index in range(10001)),
        lambda client: client.write_atomically([Put("invalid/1", ""), Put("invalid/2", "")]),
        lambda client: client.delete_prefix(""),
        lambda client: list(client.scan(limit=0)),
        lambda client: client.with_timeout(0),
        lambda _: tierkv.Client([]),
        lambda _: tierkv.Client("127.0.0.1:1", token="secret"),
    ],
)
def test_invalid_call_has_no_effect(client, call):
    with pytest.raises(tierkv.InvalidArgumentError):
        call(client)
    assert list(client.scan("invalid/")) == []


def test_compressed_scan_returns_the_same_rows(client):
    rows = [(b"compressed/%05d" % index, b"value" * 100) for index in range(5000)]
    client.batch_write(tierkv.Put(key, value) for key, value in rows)
    assert list(client.scan("compressed/", compress=True)) == rows
    assert list(client.scan("compressed/", compress=True, reverse=True, limit=3000)) == rows[:1999:-1]
