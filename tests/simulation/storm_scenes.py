"""A busy site whose machines are slow, paused or dead, or which is asked too much. See scenes.py.

Code takes no time in the simulator, so here each message costs a node's loop a few milliseconds.
"""

import contextlib
import functools
import itertools
import math
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import cubelake
from checks.simulation.machine.scheduler import current
from cubelake.gateway.coordinator import joint_points
from cubelake.gateway.reading import batches, site_reads
from cubelake.protocol.messages import MessageKind
from cubelake.transport.connection import Connection
from tests.lake import Simulation, decode
from tests.simulation.scenes import scene_in

SCENES = {}
scene = functools.partial(scene_in, SCENES)
RUNS = [Simulation(f"{number:04}", nside=16) for number in range(1, 7)]
DAYS, NODES, ANALYSTS = range(32), 13, 300
# Seconds of a node, to send each. A rebuilt read then costs 13 plain ones, and real ones 10 to 15.
A_REPLY, A_CALL, A_BYTE = 10e-3, 3e-3, 1e-7
# Evenly over the globe, so that each round of them gives every node the same work.
PLACES = [[math.degrees(math.asin((n + 0.5) / 60 - 1)), n * 137.5 % 360] for n in range(120)]


class Storm:
    def __init__(self, cluster, *, copies=False):
        """With `copies`, the runs have been popular for a while."""
        settings = {"seal_after": 600, "heartbeat": 1.0, "silence": 5.0}
        settings |= {} if copies else {"cached_share": 0}
        cluster.configure(sites=["orca"], gateways=2, nodes=NODES, settings=settings)
        cluster.start(*cluster.names())
        admin = cluster.connect()
        for run in RUNS:
            admin.ingest(run.steps(DAYS, ["2t"]))
        admin.seal()
        time.sleep(8)
        tokens = (admin.issue_token(f"analyst-{n}", "read")["token"] for n in range(ANALYSTS))
        self._analysts = list(map(admin.with_token, tokens))
        self._fields = [np.array([decode(run.field(day)) for day in DAYS]) for run in RUNS]
        self._cluster, self._rng = cluster, random.Random(1)
        self._places = itertools.cycle(self._rng.sample(PLACES, len(PLACES)))
        if copies:
            waits_of(self.offer(10, 2))
            time.sleep(8)
            assert admin.status()["second_copies"]["copied"] == 9 * len(RUNS)
        self.slowness, self.worked = dict.fromkeys(cluster.names(role="node"), 1), Counter()
        send = Connection.send

        def charged(connection, kind, call_id, head, body=(), *more, **named):
            if slowness := self.slowness.get(name := current().process.name):
                seconds = A_REPLY if kind is MessageKind.REPLY else A_CALL
                seconds += A_BYTE * sum(map(len, body))
                self.worked[name] += seconds
                time.sleep(seconds * slowness)
            send(connection, kind, call_id, head, body, *more, **named)

        Connection.send = charged
        with ThreadPoolExecutor(3) as threads:
            list(threads.map(self._ask, self._analysts, PLACES))
        # Points a second, at which the busiest node has no time left. It depends on the placement.
        self.capacity = len(PLACES) / max(self.worked.values())
        assert self.worked.total() / len(PLACES) < 0.055  # So costlier reads cannot lower the load.

    def strike_the_busiest(self, how):
        ((busiest, _),) = self.worked.most_common(1)
        if how == "slow":
            self.slowness[busiest] = 10
        else:
            (self._cluster.kill if how == "dead" else self._cluster.pause)(busiest)

    def offer(self, rate, seconds):
        """`rate` may be a function of time. Gives when each point was sent, and its wait if any."""
        start, asked = time.time(), []
        with ThreadPoolExecutor(1000) as threads:
            while time.time() < start + seconds:
                ask = threads.submit(
                    self._ask, self._rng.choice(self._analysts), next(self._places)
                )
                asked.append((time.time() - start, ask))
                time.sleep(self._rng.expovariate(rate(asked[-1][0]) if callable(rate) else rate))
        return [(sent, ask.result()) for sent, ask in asked]

    def ask_for_all(self, analyst):
        request = RUNS[0].request(DAYS, ["2t"], area="global", expver=f"1/to/{len(RUNS)}")
        return self._analysts[analyst].extract(request).series()

    def _ask(self, lake, place):
        began, feature = time.time(), {"type": "timeseries", "points": [place]}
        with contextlib.suppress(cubelake.Overloaded):
            request = RUNS[0].request(DAYS, ["2t"], feature=feature, expver=f"1/to/{len(RUNS)}")
            series = lake.extract(request).series()
            for own, fields in zip(series, self._fields, strict=True):
                assert own.values.tobytes() == fields[:, own.index].tobytes()
            return time.time() - began


def waits_of(points):
    waits = [wait for _, wait in points]
    assert None not in waits, f"{waits.count(None)} of {len(waits)} points were refused"
    return waits


@scene()
def a_healthy_site_at_70_percent_refuses_nothing(cluster):
    storm = Storm(cluster)
    storm.worked.clear()
    assert max(waits_of(storm.offer(0.7 * storm.capacity, 6))) < 0.5
    assert 0.6 < max(storm.worked.values()) / 6 < 0.8


@scene("dead", "paused", "slow")
def a_site_at_40_percent_refuses_nothing_while_its_busiest_machine_is(cluster, how):
    storm = Storm(cluster)
    waits_of(storm.offer(0.4 * storm.capacity, 2))
    storm.strike_the_busiest(how)
    assert max(waits_of(storm.offer(0.4 * storm.capacity, 8))) < 2


@scene("dead", "paused", "slow")
def with_second_copies_a_site_at_70_percent_at_most_doubles_its_p99_while_one_is(cluster, how):
    storm = Storm(cluster, copies=True)
    healthy = np.percentile(waits_of(storm.offer(0.7 * storm.capacity, 3)), 99)
    storm.strike_the_busiest(how)
    struck = np.percentile(waits_of(storm.offer(0.7 * storm.capacity, 6)), 99)
    assert struck <= 2 * healthy


@scene()
def a_starved_gateway_passes_its_requests_to_a_sibling(cluster):
    """Its half of the requests would take it three times the time that it has."""
    storm = Storm(cluster)
    waits_of(storm.offer(50, 2))
    storm.slowness[cluster.names(role="gateway")[1]] = 5
    assert max(waits_of(storm.offer(50, 6))[-150:]) < 1


@scene()
def gateways_whose_loops_are_full_refuse_the_excess_and_keep_the_rest_quick(cluster):
    storm, gateways = Storm(cluster), cluster.names(role="gateway")
    storm.slowness = dict.fromkeys(gateways, 2)  # So no machine is the reason.
    joint_points.MOST_FIELDS = 0  # Or a crowd's points would cost less.
    answered = len(waits_of(storm.offer(40, 4)))
    capacity = answered / (2 * np.mean([storm.worked[name] for name in gateways]))
    points = storm.offer(lambda at: (2 if at < 8 else 0.7) * capacity, 12)
    assert sum(4 <= sent + wait < 8 for sent, wait in points if wait) >= 0.9 * 4 * capacity
    assert np.median([wait for sent, wait in points if wait and 4 < sent < 8]) < 1
    waits_of([one for one in points if one[0] >= 10])


@scene()
def long_answers_that_already_run_leave_a_crowd_its_points(cluster):
    """Forty analysts' maps are under way, each of dozens of batches, when the crowd comes."""
    storm, batches.BATCH_BYTES = Storm(cluster), 16 << 10
    with ThreadPoolExecutor(40) as threads:
        maps = [threads.submit(storm.ask_for_all, number) for number in range(40)]
        time.sleep(0.5)
        waits = waits_of(storm.offer(0.5 * storm.capacity, 4))
        assert not all(one.done() for one in maps)
        assert max(waits) < 2
    assert all(one.result() for one in maps)


@scene()
def areas_that_the_site_cannot_read_in_time_are_refused_and_do_not_pile_up(cluster):
    storm = Storm(cluster)

    def ask(analyst):
        began = time.time()
        with contextlib.suppress(cubelake.Overloaded):
            return storm.ask_for_all(analyst) and time.time() - began

    site_reads.LEAST_BUSY_RATE = 1.0  # No turn lapses, as beside a crowd's points.
    batches.Batches.fit_one_reply = False  # as for a basin of many years
    with ThreadPoolExecutor(200) as threads:
        asked = [time.sleep(0.03) or threads.submit(ask, number) for number in range(300)]
    waits = [wait for one in asked[200:] if (wait := one.result())]
    assert len(waits) > 20 and np.median(waits) < 2


@scene("with copies", "without")
def an_overload_keeps_90_percent_of_the_capacity_and_is_over_in_two_seconds(cluster, how):
    storm = Storm(cluster, copies=how == "with copies")
    points = storm.offer(lambda at: (2 if at < 6 else 0.7) * storm.capacity, 10)
    ends = [sent + wait for sent, wait in points if wait]
    assert sum(2 <= end < 6 for end in ends) >= 0.9 * 4 * storm.capacity
    assert np.percentile(waits_of([one for one in points if one[0] >= 8]), 99) < 0.5
