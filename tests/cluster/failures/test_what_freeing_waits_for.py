"""What freeing waits for, as a user meets it on real processes."""

import contextlib
import http.client
import json
import os
import socket
import sqlite3
import threading
import time
from pathlib import Path

import numpy as np

import cubelake
from tests.as_a_user import attempt, day, grib, lake


def test_a_snapshot_is_dropped_after_a_stall_of_the_catalog():
    def large(expver):
        return [
            grib(day(i), expver=expver, ni=720, nj=361, packing="grid_simple") for i in range(100)
        ]

    def begin_download(c):
        """Of run 0001. It goes on only as it is read."""
        (gateway,) = c.config.sites["orca"].gateways
        (connection := http.client.HTTPConnection(gateway.host, gateway.port)).connect()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        body = json.dumps({"request": {"expver": "0001", "param": 167, "date": "all"}})
        connection.request(
            "POST",
            "/v1/download",
            body,
            {"Authorization": f"Bearer {c.token}", "Content-Type": "application/json"},
        )
        answer = connection.getresponse()
        assert answer.status == 200 and answer.read(1 << 20)
        return (connection, answer)

    def megabytes(c):
        with contextlib.suppress(FileNotFoundError):
            return (
                sum(path.stat().st_blocks for path in c.data("orca-node-1").glob("v*/volumes/*"))
                * 512
                // 10**6
            )
        return megabytes(c)

    with lake(sites=["orca"], nodes=1, copies=1, gateways=1, settings={"sealing": False}) as c:
        c.connect().ingest(large("0001"), expires="600s")
        _connection, answer = begin_download(c)
        with contextlib.closing(
            sqlite3.connect(c.config.sites["orca"].sqlite, isolation_level=None)
        ) as store:
            store.execute("BEGIN IMMEDIATE")
            (
                model := threading.Thread(
                    target=attempt, args=[lambda: c.connect().ingest(grib(day(0), expver="0003"))]
                )
            ).start()
            time.sleep(1)
            answer.read()
            time.sleep(49)
        model.join()
        before = megabytes(c)
        expiry = c.connect().ingest(large("0002"), expires="5s").steps[-1].expires
        while (kept := (megabytes(c) - before)) > 10 and time.time() < expiry + 45:
            time.sleep(1)
        waited = time.time() - expiry
    assert not kept > 10, f"the later run takes {kept} MB, {waited:.0f} s after its expiry"


def test_deleted_shards_are_closed():
    def deleted_and_open(c):
        found = {}
        for name in c.names(role="node"):
            for link in Path(f"/proc/{c.pid(name)}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if (path := os.readlink(link)).endswith("(deleted)") and path.startswith(
                        str(c.data(name))
                    ):
                        found[path] = link.stat().st_blocks * 512
        return found

    class HangUp(Exception):
        pass

    over, runs = (threading.Event(), [])
    with lake(sites=["orca"], nodes=6, gateways=1, settings={"seal_after": 0.5}) as c:

        def analyst(seed):
            own, dice = (
                c.connect(timeouts=cubelake.Timeouts(retry=1)),
                np.random.default_rng(seed),
            )

            def watch(done, total):
                if done and dice.random() < 0.5:
                    raise HangUp

            while not over.wait(0.02):
                request = {
                    "expver": runs[-dice.integers(1, 3) % len(runs)],
                    "param": 167,
                    "date": "all",
                }
                with contextlib.suppress(HangUp, cubelake.CubelakeError):
                    if seed % 3 == 0:
                        own.download(request, progress=watch)
                    elif seed % 3 == 1:
                        own.extract(
                            request | {"area": [60, 0, dice.integers(-60, 50).item(), 90]},
                            progress=watch,
                        )
                    else:
                        own.extract(request | {"area": "global"}, reduce="area-mean")

        L, analysts = (
            c.connect(),
            [threading.Thread(target=analyst, args=[seed]) for seed in range(9)],
        )
        fields = [grib(day(i), ni=720, nj=361) for i in range(40)]
        try:
            for n in range(10):
                expiry = (
                    L.ingest(fields, set={"expver": f"{n + 1:04}"}, expires="10s").steps[-1].expires
                )
                runs.append(f"{n + 1:04}")
                if not n:
                    [one.start() for one in analysts]
                time.sleep(3)
                c.pause("orca-node-2")
                time.sleep(2)
                c.resume("orca-node-2")
                if n in (4, 9):
                    c.kill("orca-node-3")
                    c.start("orca-node-3")
        finally:
            over.set()
        [one.join() for one in analysts]
        time.sleep(max(0, expiry + 15 - time.time()))
        while (held := deleted_and_open(c)) and time.time() < expiry + 60:
            time.sleep(1)
        waited = time.time() - expiry
    assert not held, (
        f"{len(held)} deleted files with {sum(held.values()) / 1000000.0:.1f} MB are open,"
        f" {waited:.0f} s after the last expiry"
    )
