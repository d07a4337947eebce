"""The link proxy as a real process, between plain sockets."""

import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from cubelake.errors import BadRequest, Unavailable
from cubelake.local.ports import HOST


class Link:
    """Sites a and b, where a plain listener stands in for b's gateway."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.listener = socket.create_server(
            (HOST, cluster.config.sites["b"].gateways[0].peer_port)
        )
        self.listener.settimeout(30)
        self.sockets = [self.listener]
        cluster.processes.spawn("a-node-1", ["timeit", "import signal; signal.pause()"])
        cluster.links.set("a", "b", delay=0.0)

    def dial(self):
        host, port = self.cluster.config.routes["a>b-gateway-1"].split(":")
        self.sockets.append(socket.create_connection((host, int(port)), 30))
        return self.sockets[-1]

    def accept(self):
        self.sockets.append(self.listener.accept()[0])
        self.sockets[-1].settimeout(30)
        return self.sockets[-1]

    def connect(self):
        return self.dial(), self.accept()


@pytest.fixture
def link(make_cluster):
    link = Link(make_cluster(sites=["a", "b"], start=False))
    yield link
    for end in link.sockets:
        end.close()


def hears_nothing(end):
    end.settimeout(0.3)
    with pytest.raises(TimeoutError):
        end.recv(1)
    end.settimeout(30)
    return True


def send_and_close(end, content):
    end.sendall(content)
    end.shutdown(socket.SHUT_WR)


def fill(end):
    """Sends until the link pushes back, or 256 MiB have gone."""
    end.settimeout(0.5)
    sent = 0
    with pytest.raises(TimeoutError):
        while sent < 256 << 20:
            sent += end.send(bytes(1 << 20))
    return sent


def test_a_bad_link_keeps_every_byte_in_order_both_ways(link):
    link.cluster.links.set("a", "b", delay=0.01, loss=0.02, rate=1e9, window=256 << 10)
    caller, target = link.connect()
    there, back = (random.Random(seed).randbytes(3_000_000 + seed) for seed in (1, 2))
    with ThreadPoolExecutor() as pool:
        pool.submit(send_and_close, caller, there)
        pool.submit(send_and_close, target, back)
        heard = [pool.submit(end.makefile("rb").read) for end in (target, caller)]
    assert [each.result() for each in heard] == [there, back]
    assert link.cluster.links.carried("a", "b") == {"a": len(there), "b": len(back)}


def test_a_cut_is_silent_even_about_closing_and_loses_nothing(link):
    caller, target = link.connect()
    link.cluster.links.cut("a", "b")
    send_and_close(caller, b"ping")
    send_and_close(target, b"pong")
    assert hears_nothing(caller) and hears_nothing(target)
    link.cluster.links.heal("b", "a")
    assert (target.makefile("rb").read(), caller.makefile("rb").read()) == (b"ping", b"pong")


def test_a_one_way_cut_lets_one_window_come_back(link):
    link.cluster.links.set("a", "b", window=10_000)
    caller, target = link.connect()
    link.cluster.links.cut("a", "b", one_way=True)
    caller.sendall(b"ping")
    target.sendall(bytes(15_000))
    assert len(caller.makefile("rb", buffering=1).read(10_000)) == 10_000
    assert hears_nothing(target) and hears_nothing(caller)  # no acknowledgement gets across
    link.cluster.links.heal("a", "b")
    assert target.recv(4) == b"ping" and caller.recv(1)


def test_a_cut_pushes_back_on_the_sender(link):
    caller, target = link.connect()
    link.cluster.links.cut("a", "b")
    sent = fill(caller)
    caller.shutdown(socket.SHUT_WR)
    link.cluster.links.heal("a", "b")
    assert len(target.makefile("rb").read()) == sent


def test_no_connection_is_made_across_a_cut(link):
    link.cluster.links.cut("a", "b")
    with link.dial() as impatient:
        impatient.sendall(b"stale")
    patient = link.dial()
    patient.sendall(b"fresh")
    assert hears_nothing(patient)
    link.cluster.links.heal("a", "b")
    assert link.accept().recv(5) == b"fresh"


def test_a_dead_target_ends_the_connection(link):
    link.listener.close()
    assert link.dial().recv(1) == b""


def test_a_restarted_proxy_keeps_its_ports_and_its_cut(link):
    cluster = link.cluster
    cluster.links.cut("a", "b")
    routes = cluster.config.routes
    cluster.processes.end(["a-b-link"])
    cluster.links.restore({})
    assert cluster.config.routes == routes
    assert hears_nothing(link.dial())


def test_a_link_can_change_while_every_server_is_killed(make_cluster):
    cluster = make_cluster(sites=["a", "b"], nodes=1, copies=1)
    cluster.links.cut("a", "b")
    cluster.kill(*cluster.names())
    assert not cluster.links.heal("a", "b").cut_from
    cluster.down()
    with pytest.raises(Unavailable, match="not running"):
        cluster.links.cut("a", "b")


def test_bad_changes_are_refused_and_set_no_route(make_cluster):
    cluster = make_cluster(sites=["a", "b"], start=False)
    with pytest.raises(BadRequest, match="two of a, b"):
        cluster.links.cut("a", "c")
    with pytest.raises(BadRequest, match="loss"):
        cluster.links.set("a", "b", loss=1.0)
    with pytest.raises(Unavailable, match="not running"):
        cluster.links.cut("a", "b")
    cluster.links.heal("a", "b")
    assert not cluster.config.routes and not cluster.links.specs()
