"""An upload whose project its site cannot establish is refused. See scenes.py."""

import functools
import time

import pytest

from cubelake.errors import Unavailable
from tests.lake import Simulation
from tests.simulation.cut_scenes import cut, heal
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RUN, start

WHOLE = {"expver": RUN.expver}
SCENES = {}
scene = functools.partial(scene_in, SCENES)


def start_with_a_project(cluster):
    lakes = start(cluster)
    time.sleep(5)
    lakes[0].ingest(Simulation("0009", nside=2).steps([0]), project="p")
    return lakes


def acting(lake, role, *projects):
    site = lake.status()["site"] if role == "write" else None
    return lake.with_token(lake.issue_token("ana", role, site, projects=projects)["token"])


def days(reader, **keys):
    """Returns the days that the reader gets, and whether the answer says that it is partial."""
    request = WHOLE | {"param": "2t", "date": "all"} | keys
    answer = reader.download(request, partial=True)
    return [day for day in range(9) if RUN.field(day) in answer.messages()], answer.partial


def refuse(writer, steps, **terms):
    with pytest.raises(Unavailable, match="Nothing was saved: name the `project`, or give '-'"):
        writer.ingest(RUN.steps(steps), **terms)


@scene("admin -", "admin p", "member -", "member p")
def a_refusal_changes_nothing_and_naming_the_project_saves_the_run(cluster, how):
    who, project = how.split()
    kestrel, _, lynx = start_with_a_project(cluster)
    writer = lynx if who == "admin" else acting(lynx, "write", "p", "q")
    outsider, keeper = acting(kestrel, "read"), acting(kestrel, "write", "p")
    keeper.mirror(WHOLE, "kestrel", "1y")
    cut(cluster, "orca")
    refuse(writer, [0, 1, 2], schedule="every=6h")
    assert not list(lynx.keys(WHOLE | {"site": "lynx/kestrel"}, partial=True))
    writer.ingest(RUN.steps([0, 1, 2]), project=project)
    near = {"site": "lynx/kestrel"}
    assert days(keeper, **near) == ([0, 1, 2], False)
    assert days(outsider, **near)[0] == ([0, 1, 2] if project == "-" else [])
    heal(cluster, "orca")
    writer.ingest(RUN.steps([3]))
    time.sleep(5)
    assert days(keeper, site="kestrel") == ([0, 1, 2, 3], False)
    assert days(outsider)[0] == ([0, 1, 2, 3] if project == "-" else [])
    dates = [event.key["date"] for event in keeper.subscribe(WHOLE, timeout=2)]
    assert dates == [f"1990010{day}" for day in (1, 2, 3, 4)]


@scene()
def a_member_adds_to_an_open_run_while_a_site_that_never_had_it_is_silent(cluster):
    kestrel, _, lynx = start_with_a_project(cluster)
    member, reader = acting(kestrel, "write", "p"), acting(kestrel, "read")
    acting(lynx, "write").ingest(RUN.steps([0, 1]))
    cut(cluster, "orca")
    member.ingest(RUN.steps([2, 3]))
    assert days(reader, site="lynx/kestrel") == ([0, 1, 2, 3], False)


@scene()
def an_open_run_goes_on_while_only_its_own_site_is_silent(cluster):
    kestrel, orca, lynx = start_with_a_project(cluster)
    first, second = acting(orca, "write", "p"), acting(lynx, "write", "p")
    cluster.links.cut("orca", "lynx")
    first.ingest(RUN.steps([0, 1]), project="-")
    time.sleep(5)
    second.ingest(RUN.steps([2, 3]))
    assert days(acting(kestrel, "read")) == ([0, 1, 2, 3], False)


@scene()
def an_outsiders_run_takes_no_step_of_a_project_that_a_silent_site_began(cluster):
    kestrel, orca, lynx = start_with_a_project(cluster)
    member, outsider = acting(lynx, "write", "p"), acting(kestrel, "write")
    cut(cluster, "orca")
    orca.ingest(RUN.steps([0]), project="p")
    outsider.ingest(RUN.steps([5]))
    time.sleep(5)
    refuse(member, [1])
    refuse(lynx, [1])
    assert days(outsider, site="lynx/kestrel")[0] == [5]


@scene()
def a_restart_reaches_a_site_that_was_silent_since_it_joined_the_run(cluster):
    kestrel, orca, lynx = start_with_a_project(cluster)
    cut(cluster, "orca")
    orca.ingest(RUN.steps([0]), attempt=1, project="p")
    refuse(lynx, [1], attempt=1)
    lynx.ingest(RUN.steps([1]), attempt=1, project="p")
    time.sleep(5)
    cluster.links.cut("kestrel", "lynx")
    heal(cluster, "lynx", "orca")
    RUN.restart(kestrel, 1, 2)
    heal(cluster, "kestrel")
    assert not lynx.download(RUN.request([1]), partial=True).messages()
