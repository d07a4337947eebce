import base64
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from cubelake import BadRequest
from cubelake.client.net.connection import PROBE_EVERY, Endpoint, Timeouts, proxy_for


def test_a_connection_asks_the_kernel_to_probe_a_quiet_gateway():
    """Only a probe reveals that a gateway lost power and came back; one machine cannot stage it."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        connection = Endpoint(url, ssl.create_default_context, Timeouts()).take()
        sock = connection.http.sock.sock
        assert sock.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL) == PROBE_EVERY
        connection.close()


def use_proxy(monkeypatch, url):
    monkeypatch.setenv("https_proxy", url)
    monkeypatch.setenv("no_proxy", "")


def test_a_proxy_is_given_its_user_and_password(monkeypatch):
    endpoint = Endpoint("https://gateway.invalid", ssl.create_default_context, Timeouts())
    with socket.create_server(("127.0.0.1", 0)) as proxy, ThreadPoolExecutor() as threads:
        use_proxy(monkeypatch, f"http://ana:p%40ss%20%C3%A9@127.0.0.1:{proxy.getsockname()[1]}")
        opening = threads.submit(endpoint.take)
        with proxy.accept()[0] as caller, caller.makefile("rb") as lines:
            head = list(iter(lambda: lines.readline().strip(), b""))
            caller.sendall(b"HTTP/1.1 407 No\r\n\r\n")
        assert "407" in str(opening.exception())
    assert b"Proxy-Authorization: Basic " + base64.b64encode("ana:p@ss é".encode()) in head


@pytest.mark.parametrize("password", ["top/secret", "12#secret", "[secret"])
def test_a_proxys_password_that_needs_quoting_is_refused_and_not_shown(monkeypatch, password):
    use_proxy(monkeypatch, f"http://ana:{password}@127.0.0.1:9")
    with pytest.raises(BadRequest, match="https_proxy") as refusal:
        proxy_for("gateway.invalid")
    assert "secret" not in str(refusal.value) and refusal.value.__context__ is None
