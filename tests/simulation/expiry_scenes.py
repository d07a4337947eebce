"""When steps expire, and what a long request keeps of them. See scenes.py."""

import functools
import time

from tests.lake import PARAMS, Simulation
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
RUN, DAYS, DEADLINE = Simulation(nside=256), range(24), 200.0


def download_around(cluster, fault, pause=3, **shape):
    """The client stalls. The fault comes before the steps expire, and it goes on long after."""
    orca, lynx = start(cluster, ("orca", "lynx"), settings={"request_deadline": DEADLINE}, **shape)
    expiry, stalls = orca.ingest(RUN.steps(DAYS), expires="20s").steps[-1].expires, []

    def stall(done, total):
        if done and not stalls:
            stalls.append(done)
            time.sleep(pause)
            fault()
            time.sleep(max(0, expiry + 20 - time.time()))
            later = orca.download(RUN.request(DAYS, site="orca"), partial=True)
            assert {one.reason for one in later.missing} == {"expired"}
            assert stored(cluster)

    return lynx.download(RUN.request(DAYS), partial=True, progress=stall)


def stored(cluster):
    """Copies and shards. A request that resumes finds its fields in either."""
    folder = cluster.data(*cluster.names("orca", "node"))
    return [*folder.glob("v*/volumes/*.data"), *folder.glob("v*/volumes/*.shard")]


@scene("restart", "other gateway", "long cut")
def it_outlasts_a_fault_and_then_frees_the_bytes(cluster, how):
    def fault():
        if how == "long cut":
            cluster.links.cut("orca", "lynx")
            time.sleep(70)
            cluster.links.heal("orca", "lynx")
        for name in cluster.names("orca", "gateway") if how != "long cut" else ():
            cluster.kill(name)
            time.sleep(20 if how == "other gateway" else 0)
            cluster.start(name)
        time.sleep(5)

    answer = download_around(cluster, fault, gateways=1 + (how == "other gateway"))
    assert not answer.missing, answer.missing
    assert sorted(map(bytes, answer.messages())) == sorted(
        RUN.field(day, param) for day in DAYS for param in PARAMS
    )
    time.sleep(15)
    assert not stored(cluster)


@scene()
def it_outlasts_a_restart_as_soon_as_its_answer_has_begun(cluster):
    def fault():
        (gateway,) = cluster.names("orca", "gateway")
        cluster.kill(gateway)
        cluster.start(gateway)

    answer = download_around(cluster, fault, pause=0)
    assert not answer.missing, answer.missing
    assert len(list(answer.messages())) == len(DAYS) * len(PARAMS)


@scene()
def a_request_for_lasting_steps_of_a_rolling_run_writes_nothing(cluster):
    (orca,) = start(cluster, ("orca",), settings={"request_deadline": DEADLINE, "sealing": False})
    orca.ingest(RUN.steps(DAYS[:1]), expires="150s")
    orca.ingest(RUN.steps(DAYS[1:]), expires="1d")

    def entries_for(days):
        time.sleep(1)
        before = orca.status()["catalog"]["index"]
        for _ in range(5):
            orca.download(RUN.request(days))
        return orca.status()["catalog"]["index"] - before

    assert entries_for(DAYS) >= 5 > entries_for(DAYS[1:])


@scene()
def the_bytes_of_a_request_that_never_resumes_are_freed(cluster):
    def fault():
        cluster.links.cut("orca", "lynx")

    assert {one.reason for one in download_around(cluster, fault).missing} == {"unreachable"}
    time.sleep(DEADLINE)
    assert not stored(cluster)
