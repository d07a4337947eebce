"""A catalog that takes no change for a few seconds may be committing an upload's very keys."""

import contextlib
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import cubelake
from tests.cluster.simulations.test_attempts import versions


def test_two_sites_do_not_both_save_a_key_while_one_catalog_stalls(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1)
    lakes, runs, calls = [*map(cluster.connect, ["orca", "lynx"])], versions("0001"), []
    for day, lake in enumerate(lakes * 2):
        lake.ingest(runs[0].field(day))
    store = sqlite3.connect(cluster.config.sites["orca"].sqlite, isolation_level=None, timeout=60)
    with ThreadPoolExecutor(2) as threads, contextlib.closing(store):
        store.execute("BEGIN IMMEDIATE")  # It changes nothing, and stands for a slow disk.
        for lake, run, stall in zip(lakes, runs, (0.5, 2.5), strict=True):
            calls.append(threads.submit(lake.ingest, run.field(4)))
            time.sleep(stall)
    (refusal,) = filter(None, (call.exception() for call in calls))
    assert isinstance(refusal, cubelake.Conflict)
