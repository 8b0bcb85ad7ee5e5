import math
import os
import signal

import pytest
from conftest import start_cluster, wait_until

import tierkv


def count_connections(client):
    return sum(endpoint.is_connected() for endpoint in client._transport._endpoints)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_calls_avoid_a_failed_node(tmp_path, signal_number):
    with start_cluster(tmp_path) as nodes, tierkv.Client([node["address"] for node in nodes], timeout=120) as client:
        wait_until(lambda: count_connections(client) == 3)
        client.put("counter", "0")
        os.kill(nodes[0]["pid"], signal_number)
        try:
            assert [client.get("counter") for _ in nodes] == [b"0"] * 3
            wait_until(lambda: count_connections(client) == 2)
            for count in range(10):
                client.put("counter", str(count + 1), if_value=str(count))
            assert client.get("counter") == b"10"
            for _ in nodes:
                with tierkv.Client([node["address"] for node in nodes], timeout=120) as new_client:
                    assert new_client._transport._select_endpoint(math.inf).address != nodes[0]["address"]
            with tierkv.Client(nodes[0]["address"], timeout=1) as isolated_client, pytest.raises(tierkv.UnavailableError):
                isolated_client.put("counter", "never sent")
        finally:
            if signal_number == signal.SIGSTOP:
                os.kill(nodes[0]["pid"], signal.SIGCONT)


def test_call_reconnects_every_idle_channel(endpoints, monkeypatch):
    monkeypatch.setattr("tierkv._endpoint._CHANNEL_OPTIONS", [*tierkv._endpoint._CHANNEL_OPTIONS, ("grpc.client_idle_timeout_ms", 1000)])
    with tierkv.Client(endpoints, timeout=120) as client:

        def list_idle_flags():
            return [endpoint.get_channel().channel._channel.check_connectivity_state(False) == 0 for endpoint in client._transport._endpoints]

        client.batch_get([])
        wait_until(lambda: all(list_idle_flags()))
        wait_until(lambda: client.batch_get([]) == [] and not any(list_idle_flags()))


def test_calls_stay_in_one_cluster(tmp_path, endpoints, client, monkeypatch):
    # A slow endpoint must not be left out of the comparison.
    monkeypatch.setattr("tierkv._transport._COMPARISON_SECONDS", 30)
    with start_cluster(tmp_path) as nodes, tierkv.Client(nodes[0]["address"], timeout=120) as other_client:
        other_client.put("other", "1")
        with tierkv.Client(f"{endpoints},{nodes[0]['address']}", timeout=120) as mixed_client, pytest.raises(tierkv.InvalidArgumentError, match="in cluster"):
            mixed_client.put("mixed/first", "1")
        client.put("mixed/first", "2", if_exists=False)
        # A node of another cluster takes over an address of the running client.
        client._transport._endpoints[0] = other_client._transport._endpoints[0]
        for index in range(6):
            client.put(f"mixed/{index}", "1")
        assert (len(list(client.scan("mixed/"))), list(other_client.scan("mixed/"))) == (7, [])


def test_client_learns_the_other_nodes(tmp_path):
    with start_cluster(tmp_path) as nodes, tierkv.Client(nodes[0]["address"], timeout=120) as client:
        client.put("key", "1")
        wait_until(lambda: client.get("key") and (client._transport._spare_addresses or len(client._transport._endpoints) > 1))
        os.kill(nodes[0]["pid"], signal.SIGKILL)
        assert client.get("key") == b"1"
        client.put("key", "2", if_value="1")
