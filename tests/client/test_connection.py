import socket
import ssl

from cubelake.client.net.connection import PROBE_EVERY, Endpoint, Timeouts


def test_a_connection_asks_the_kernel_to_probe_a_quiet_gateway():
    """Only a probe reveals that a gateway lost power and came back; one machine cannot stage it."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        connection = Endpoint(url, ssl.create_default_context, Timeouts()).take()
        sock = connection.http.sock.sock
        assert sock.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        assert sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL) == PROBE_EVERY
        connection.close()
