"""A gateway is paused while it writes to the SQLite catalog that it shares with another."""

import fcntl
import itertools
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from tests.lake import Simulation, eventually

FIRST, SECOND = "kestrel-gateway-1", "kestrel-gateway-2"
RUN = Simulation()


def is_locked(cluster):
    with open(f"{cluster.config.sites['kestrel'].sqlite}-wal", "rb") as log:
        try:
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def pause_with_the_lock(cluster):
    """The first gateway is idle, so a lock that is held at a thousand looks is the second's."""
    for _ in range(100_000):
        if is_locked(cluster):
            cluster.pause(SECOND)
            eventually(lambda: cluster.processes.is_paused(SECOND))
            if all(is_locked(cluster) for _ in range(1000)):
                return True
            cluster.resume(SECOND)
    return False


def test_a_gateway_that_is_paused_in_a_commit_does_not_stop_its_sibling(make_cluster, ask):
    cluster, done = make_cluster(gateways=2), Event()

    def keep_issuing():
        issued = []
        for subject in map("user{}".format, itertools.count()):
            wish = {"subject": subject, "role": "read"}
            if ask(cluster, SECOND, "POST", "/v1/admin/tokens", wish).status == 200:
                issued.append(subject)
            if done.is_set():
                return issued

    with ThreadPoolExecutor() as pool:
        issuing = pool.submit(keep_issuing)
        try:
            eventually(lambda: pause_with_the_lock(cluster))
            saved = ask(cluster, FIRST, "POST", "/v1/ingest", RUN.steps([0]))
        finally:
            done.set()
            cluster.resume(SECOND)
    assert saved.status == 200, saved.content
    cluster.kill(FIRST)
    lake = cluster.connect()
    RUN.check_readable(lake, [0])
    assert {token["subject"] for token in lake.tokens()["tokens"]} >= set(issuing.result())
