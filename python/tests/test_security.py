import shutil
import socket
from pathlib import Path

import pytest
from conftest import run_command, start_process

import tierkv


def find_free_addresses():
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        return [f"127.0.0.1:{listener.getsockname()[1]}" for listener in (first, second)]


@pytest.fixture
def secure_node(tmp_path, monkeypatch):
    """Yields the address of a node with TLS, and the token of the user ingest."""
    monkeypatch.chdir(tmp_path)
    bucket_address, address = find_free_addresses()
    for subject in ("ca", "node a --hosts 127.0.0.1", "user root", "user ingest"):
        run_command("cert", "create", *subject.split())
    node_command = f"""node --data-dir node --address {address} --resp-address off --http-address off
        --tls-ca certs/ca.crt --tls-cert certs/node-a.crt --tls-key certs/node-a.key
        --s3-endpoint http://{bucket_address} --s3-bucket tierkv --s3-path-style --s3-access-key dev --s3-secret-key dev"""
    root_flags = f"--endpoints {address} --tls-ca certs/ca.crt --tls-cert certs/user-root.crt --tls-key certs/user-root.key".split()
    with start_process("s3sim", "serve", "--data-dir", "bucket", "--address", bucket_address), start_process(*node_command.split()):
        for command in ("init --set replicas=1", "user create ingest", "user grant ingest read,write --prefix m/"):
            run_command(*command.split(), *root_flags)
        yield address, run_command("token", "create", "ingest", *root_flags)


def test_credentials_and_rights(secure_node):
    address, token = secure_node
    for credentials in ({"token": token}, {"certificate_file": "certs/user-ingest.crt", "key_file": "certs/user-ingest.key"}):
        with tierkv.Client(address, ca_file="certs/ca.crt", **credentials) as client:
            client.put("m/1", "value")
            assert client.get("m/1") == b"value"
            with pytest.raises(tierkv.PermissionDeniedError):
                client.put("other", "value")
    with tierkv.Client(address, ca_file="certs/ca.crt") as client, pytest.raises(tierkv.UnauthenticatedError):
        client.put("m/1", "other")
    with tierkv.Client(address, timeout=1) as client, pytest.raises(tierkv.UnavailableError):
        client.put("m/1", "other")


def test_environment_supplies_credentials_unless_an_argument_does(secure_node, monkeypatch):
    address, token = secure_node
    Path("token").write_text(f"\ufeff{token.strip()}\r\n")
    for variables in ({"TOKEN": token}, {"TOKEN_FILE": "token"}, {"TLS_CERT": "certs/user-ingest.crt", "TLS_KEY": "certs/user-ingest.key"}):
        with monkeypatch.context() as environment:
            for name, value in {"TLS_CA": "certs/ca.crt", **variables}.items():
                environment.setenv(f"TIERKV_{name}", value)
            with tierkv.Client(address, timeout=120) as client:
                client.put("m/1", "value")
            with tierkv.Client(address, ca_file="certs/ca.crt") as client, pytest.raises(tierkv.UnauthenticatedError):
                client.put("m/1", "other")


def test_client_rereads_its_tls_files(secure_node):
    address, token = secure_node
    run_command("cert", "create", "ca", "--dir", "other")
    with tierkv.Client(address, ca_file="other/ca.crt", token=token, timeout=120) as client:
        with pytest.raises(tierkv.UnavailableError):
            client.with_timeout(0.5).put("m/1", "value")
        shutil.copyfile("certs/ca.crt", "other/ca.crt")
        client.put("m/1", "value", if_exists=False)


@pytest.mark.parametrize("content", [b"", bytes(256)], ids=["empty", "zero_filled"])
def test_empty_tls_file_is_refused_at_first_and_ignored_later(secure_node, content):
    address, _ = secure_node
    files = {"ca_file": "certs/ca.crt", "certificate_file": "certs/user-ingest.crt", "key_file": "certs/user-ingest.key"}
    with tierkv.Client(address, timeout=120, **files) as client:
        Path(files["key_file"]).write_bytes(content)
        assert not client._transport._endpoints[0].reload_tls_files()
        client.put("m/1", "value")
    with pytest.raises(tierkv.InvalidArgumentError, match="key is empty"):
        tierkv.Client(address, **files)
