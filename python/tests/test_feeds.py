import os
import signal

import pytest
from conftest import run_command, start_cluster, wait_until

import tierkv
from tierkv import ChangeKind


def read_changes(client, name, **options):
    batches = list(client.read_feed(name, **options))
    return [change for batch in batches for change in batch.changes], batches[-1].cursor


def test_feed_has_each_change_once(client):
    client.create_feed("calls", prefix="feed/")
    client.put("feed/a", "1")
    client.put("feed/a", b"\xff" * (4 << 20))
    client.delete("feed/a")
    client.delete_prefix("feed/b")
    changes, cursor = read_changes(client, "calls")
    assert [(change.kind, change.key, len(change.value), change.start) for change in changes] == [
        (ChangeKind.PUT, b"feed/a", 1, b""),
        (ChangeKind.PUT, b"feed/a", 4 << 20, b""),
        (ChangeKind.DELETE, b"feed/a", 0, b""),
        (ChangeKind.SPAN_DELETED, b"", 0, b"feed/b"),
    ]
    assert changes[0].sequence < changes[1].sequence < changes[2].sequence
    client.put("feed/c", "2")
    assert [change.key for change in read_changes(client, "calls", cursor=cursor)[0]] == [b"feed/c"]
    assert [(feed.name, feed.prefix, feed.is_active) for feed in client.list_feeds()] == [("calls", b"feed/", True)]

    for options in ({"cursor": cursor[:-2]}, {"cursor": cursor, "part_count": 2}, {"part_index": -1}, {"snapshot": "missing"}):
        with pytest.raises(tierkv.InvalidArgumentError):
            read_changes(client, "calls", **options)
    client.delete_feed("calls")
    with pytest.raises(tierkv.NotFoundError):
        client.delete_feed("calls")


def test_feed_continues_on_another_node_and_reports_a_gap(tmp_path):
    with start_cluster(tmp_path) as nodes:
        endpoints = ",".join(node["address"] for node in nodes)
        with tierkv.Client(endpoints) as client:
            client.create_feed("all")
            # The calls take turns among the nodes, so one of these streams loses its node.
            streams = [client.read_feed("all", follow=True) for _ in nodes]
            for stream in streams:
                next(stream)
            client.put("a", "1")
            os.kill(nodes[0]["pid"], signal.SIGKILL)
            run_command("put", "b", "2", "--endpoints", endpoints)
            for stream in streams:
                keys = set()
                wait_until(lambda stream=stream, keys=keys: keys.update(change.key for change in next(stream).changes) or keys == {b"a", b"b"})
                stream.close()

            run_command("range", "tier", "--endpoints", endpoints)
            run_command("config", "set", "feed_retention", "1s", "--endpoints", endpoints)
            with pytest.raises(tierkv.FeedGapError):
                wait_until(lambda: not read_changes(client, "all"))
