"""A rolling window is sealed once and merged once, at an even pace."""

import math
import time

import pytest
from msgspec.structs import replace

from cubelake.gateway.upkeep.sealing import pacing, plan
from cubelake.gateway.upkeep.sealing.assigning import Round
from cubelake.gateway.upkeep.sealing.backlog import Backlog
from cubelake.gateway.upkeep.sealing.merging import Merger
from cubelake.gateway.upkeep.sealing.plan import Decay
from cubelake.gateway.upkeep.sealing.sealer import HURRY_LASTS
from cubelake.host.process import Failures
from tests.gateway.placement.paper_site import VOLUME, PaperSite
from tests.gateway.sealing.test_depth import DAYS, RUN, SMALL_VOLUMES
from tests.gateway.sealing.test_on_a_cluster import check_all
from tests.gateway.sealing.test_stripes_in_parts import FullSite
from tests.lake import eventually, total
from tests.skipping import BRIEF, BRIEF_SECONDS, SkippingCluster


def test_an_expiring_stripe_is_rewritten_only_as_the_last_room_runs_out():
    def taken(room_left):
        terms = {"site_is_full": room_left <= 1, "room_left": room_left}
        return [
            dead
            for dead in (0.01, 0.5, 0.9)
            if plan.is_worth_rewriting(Decay(dead, 1 << 35, 1e5, 1e6, True), 20, 3600, **terms)
        ]

    assert taken(100) == taken(0.9) == taken(0.3) == []
    assert (taken(0.2), taken(0.1), taken(0)) == ([0.9], [0.5, 0.9], [0.01, 0.5, 0.9])


def test_a_stripe_is_rewritten_only_once_its_steps_have_stopped_expiring(make_cluster):
    cluster = make_cluster(SkippingCluster, nodes=4, settings=SMALL_VOLUMES)
    lake, kept = cluster.connect(), DAYS[160:]
    for days, expires in (DAYS[:96], BRIEF), (DAYS[96:160], f"{2 * BRIEF_SECONDS}s"), (kept, "9d"):
        lake.ingest(RUN.steps(days), expires=expires)
    lake.seal()
    time.sleep(HURRY_LASTS)
    merged = total(lake, "merged_bytes")
    cluster.expire_brief_steps()
    time.sleep(3)  # in which nothing must happen
    cluster.expire_brief_steps()
    eventually(lambda: total(lake, "merged_bytes") > merged)
    assert total(lake, "merged_bytes") == merged + len(RUN.steps(kept))
    check_all(lake, RUN, kept)


def test_a_run_that_is_slow_to_fill_a_layer_has_not_ended(monkeypatch):
    site = FullSite(stripes=1)
    settings, view = replace(site.settings, abandon_after=-1.0), site.view
    site.seal([site.closed_volume()], site.names, 4, VOLUME, 32)
    site.seal([site.closed_volume()], site.names, 4, VOLUME, 32)
    number = site.open(site.names[:3])
    site.state.put_volume(number, replace(view.volumes[number], spans=(("run", 0, 0),)))
    monkeypatch.setattr(type(view), "first_variable", lambda *_: 0)
    (merger := Merger(site.backlog, settings)).take_over(view)

    def merges():
        look = Round(site.view, site.nodes, site.backlog, settings, cubes=True)
        merger.assign_jobs(look, is_hurried=False)
        return len(look.assigned)

    assert merges() == 0
    site.close(number)
    assert merges() == 1


@pytest.mark.parametrize(("ingest", "rate"), [(4e9, 6e9), (0, 3.5e9)])
def test_the_merges_of_a_run_begin_a_little_faster_than_the_site_ingests(ingest, rate):
    pace, begun, lane = pacing.SitePace(), [], 400e9
    for now in range(0, 20_000, 2):
        pace.observe(now, dict.fromkeys("abcdefg", now * ingest / 7), 100 * 200e6)
        while now >= 6000 and len(begun) < 64 and pace.allows(by_copying=True):
            pace.note_begun(lane, by_copying=True)
            begun.append(now)
            assert pace.allows(by_copying=False)
    assert len(set(begun)) == 64
    assert math.isclose(63 * lane / (begun[-1] - begun[0]), rate, rel_tol=0.01)


def test_lanes_that_fall_due_together_wait_their_turns_unless_they_are_hurried():
    site = PaperSite(14)
    backlog, lanes = Backlog(site, Failures()), []
    backlog.pace.observe(0, dict.fromkeys(site.nodes.all, 0), 200e6)
    for lane in range(4):
        site.close(number := site.open(list(site.nodes.all)[3 * lane :][:3]))
        site.state.put_volume(number, replace(site.view.volumes[number], fields=32, bytes=VOLUME))
        lanes.append([backlog.unit(number, (number,))])
    look = Round(site.view, site.nodes, backlog, site.settings, cubes=True)
    for family, units in enumerate(lanes):
        look.is_hurried = family == 3
        look.assign(family, units)
    assert [job.family for job in look.assigned] == [0, 3]
    look.is_hurried, look.has_room = False, None  # That takes 6 ms at 720 disks, so it comes last.
    look.assign(1, lanes[1], off_flash=True)
    assert len(look.waiting) == 3
