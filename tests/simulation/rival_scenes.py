"""`withdraw(site=)` while the other version's site is in maintenance. See scenes.py."""

import functools
import time

import pytest

from cubelake.errors import BadRequest, Unavailable
from cubelake.gateway.maintenance import absent_catalog
from tests.lake import PARAMS
from tests.simulation.maintenance_scenes import day, switched_off
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RIVAL, RUN, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def saved_apart(cluster, at_kestrel, at_orca, account="no digests"):
    if account == "no digests":
        absent_catalog.MOST_DIGESTS = 0  # as for a site with too many fields
    kestrel, orca, _ = start(cluster)
    for site in "orca", "lynx":
        cluster.links.cut("kestrel", site)
    kestrel.ingest(at_kestrel, "kestrel", project="-")
    orca.ingest(at_orca, "orca", project="-")
    for site in "orca", "lynx":
        cluster.links.heal("kestrel", site)
    time.sleep(10)
    return kestrel, orca


@scene("one field of equal steps", "a step of which one field differs")
def the_choice_waits_for_bytes_that_no_checksum_tells(cluster, how):
    are_equal = how == "one field of equal steps"
    theirs = RUN.field(0, PARAMS[0]) + (RUN if are_equal else RIVAL).field(0, PARAMS[1])
    kestrel, orca = saved_apart(cluster, theirs, RUN.steps([0]))
    named = RUN.request([0], PARAMS[:1] if are_equal else PARAMS)
    refusal = pytest.raises(Unavailable, match="cannot tell whether kestrel has other bytes")
    with switched_off(cluster, kestrel), refusal:
        orca.withdraw(named, "a stray job", site="orca")
    if are_equal:
        with pytest.raises(BadRequest, match="no other site has other bytes"):
            orca.withdraw(named, "a stray job", site="orca")
    else:
        (hidden,) = orca.withdraw(named, "a stray job", site="orca").hidden
        assert (hidden.site, hidden.fields) == ("orca", 1)


@scene()
def digests_show_that_one_field_of_equal_steps_has_no_rival(cluster):
    kestrel, orca = saved_apart(cluster, RUN.steps([0]), RUN.steps([0]), "digests")
    with switched_off(cluster, kestrel), pytest.raises(BadRequest, match="no other site has"):
        orca.withdraw(RUN.request([0], PARAMS[:1]), "a stray job", site="orca")


@scene()
def digests_show_which_field_of_a_step_differs(cluster):
    theirs = RUN.field(0, PARAMS[0]) + RIVAL.field(0, PARAMS[1])
    kestrel, orca = saved_apart(cluster, theirs, RUN.steps([0]), "digests")
    with switched_off(cluster, kestrel):
        (hidden,) = orca.withdraw(RUN.request([0], PARAMS), "a stray job", site="orca").hidden
    assert (hidden.site, hidden.fields) == ("orca", 1)
    assert b"".join(orca.download(RUN.request([0], PARAMS[1:])).messages()) in theirs


@scene("digests", "no digests")
def a_checksum_shows_that_whole_steps_are_equal(cluster, how):
    kestrel, orca = saved_apart(cluster, RUN.steps([0]), RUN.steps([0]), how)
    with switched_off(cluster, kestrel), pytest.raises(BadRequest, match="no other site has"):
        orca.withdraw(day(0), "a stray job", site="orca")


@scene("digests", "no digests")
def a_checksum_shows_that_the_only_field_of_a_step_differs(cluster, how):
    kestrel, orca = saved_apart(cluster, RIVAL.field(0), RUN.field(0), how)
    with switched_off(cluster, kestrel):
        orca.withdraw(day(0), "a stray job", site="orca")
    RIVAL.check_readable(orca, [0], ["2t"])
