import os
import signal

import pytest
from conftest import start_cluster, wait_until

import tierkv


def count_connections(client):
    return sum(endpoint.is_connected for endpoint in client._transport._endpoints)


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
            with tierkv.Client(nodes[0]["address"], timeout=1) as isolated_client, pytest.raises(tierkv.UnavailableError):
                isolated_client.put("counter", "never sent")
        finally:
            if signal_number == signal.SIGSTOP:
                os.kill(nodes[0]["pid"], signal.SIGCONT)
