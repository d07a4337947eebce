"""Named cursors belong to their subject, and are bounded."""

import pytest

import cubelake
from cubelake.catalog.applying import apply
from cubelake.catalog.records import MoveCursor, Upgrade
from cubelake.catalog.runs import cursors
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.query import parse_request
from tests.as_a_user import grib
from tests.lake import Simulation


def heard(lake):
    events = list(lake.subscribe("cursors", site="orca", cursor="files", timeout=0))
    for event in events:
        event.ack()
    return len(events)


def test_two_analysts_with_one_name_each_hear_every_step(shared_cluster):
    admin = shared_cluster.connect("orca")
    admin.ingest(Simulation("cur1").steps(range(3)), stream="cursors")
    ana, ben = (
        admin.with_token(admin.call("POST", "/v1/admin/tokens", order)["token"])
        for order in ({"subject": name, "role": "read"} for name in ("ana", "ben"))
    )
    assert [heard(ana), heard(ben), heard(ana)] == [3, 3, 0]
    ana.call("DELETE", "/v1/cursors?site=orca&stream=cursors&name=files")
    assert [heard(ana), heard(ben)] == [3, 0]
    nowhere = {"site": "orca", "stream": "x" * 60_000, "name": "files", "sequence": 0}
    with pytest.raises(cubelake.NotFound):
        ana.call("PUT", "/v1/cursors", nowhere)


def days_heard(lake, selector):
    events = list(lake.subscribe(selector, cursor="means", timeout=0))
    for event in events:
        event.ack()
    return [int(event.key["date"]) % 100 for event in events]


def test_a_cursor_keeps_its_place_whichever_sites_a_call_leaves_out(make_cluster):
    cluster, run = make_cluster(sites=["orca", "lynx"], nodes=1, copies=1), {"expver": "0001"}
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    orca.ingest([grib(20000101), grib(20000102)])
    lynx.copy(run, "lynx")
    assert days_heard(lynx, run) == [1, 2]
    cluster.stop(*cluster.names("orca"))
    lynx.ingest([grib(20000103)])
    assert days_heard(lynx, run | {"site": "lynx"}) == [3]
    with pytest.raises(cubelake.Unavailable):  # Orca's part would outlive the deletion.
        lynx.call("DELETE", "/v1/cursors?selector=expver=0001,site=lynx&name=other")
    cluster.start(*cluster.names("orca"))
    assert days_heard(lynx, run) == []
    lynx.call("DELETE", "/v1/cursors?selector=expver=0001,site=lynx&name=means")
    assert days_heard(lynx, run) == [1, 2, 3]


def test_a_cursor_that_was_stored_with_its_sites_keeps_its_place():
    followed, state = Followed(None, parse_request({"expver": "0001", "site": "lynx"})), State()
    apply(state, Upgrade(6))
    apply(state, MoveCursor("run", "means\n366d5ba4632949cd", 4, "ana"))
    names = followed.stored_cursor_names("means")
    assert View(state).cursor("ana", "run", *names).bookmark.after == 4
    apply(state, MoveCursor("run", followed.cursor_name("means"), 6, "ana"))
    assert View(state).cursor("ana", "run", *names).bookmark.after == 6


def test_a_cursor_of_format_1_is_where_each_subject_starts():
    state = State()
    for record in MoveCursor("run", "files", 4), MoveCursor("junk", "x", 0), Upgrade(2):
        apply(state, record)
    apply(state, MoveCursor("run", "files", 6, "ana"))
    tables = State(packed=state.pack()).tables
    kept = [cursors.position(tables, who, "run", "files") for who in ("ana", "ben")]
    assert [one.bookmark.after for one in kept] == [6, 4]
    assert list(tables.cursors) == ["run"]


def test_a_subject_at_the_limit_moves_its_cursors_and_adds_none():
    state = State()
    assert all(apply(state, MoveCursor("run", f"{n}", 1, "ana")) for n in range(1000))
    assert not apply(state, MoveCursor("run", "more", 1, "ana"))
    assert apply(state, MoveCursor("run", "7", 2, "ana"))
    assert apply(state, MoveCursor("run", "more", 1, "ben"))


def test_a_cursor_keeps_the_events_of_a_change_until_it_has_passed_that():
    state = State()
    apply(state, Upgrade(4))

    def begun_after(sequence, *begun):
        apply(state, MoveCursor("run", "files", sequence, "ana", begun=begun))
        return cursors.position(State(packed=state.pack()).tables, "ana", "run", "files").begun

    assert begun_after(1, (2, 70), (2, 71)) == begun_after(1, (2, 70)) == ((2, 70), (2, 71))
    assert begun_after(2) == begun_after(1, (2, 70)) == ()


def test_a_cursor_keeps_the_withdrawals_that_were_told_ahead():
    state = State()
    apply(state, Upgrade(2))
    for after, ahead, events in (3, ((7, 8),), 9), (2, (), 2), (4, ((6, 6),), 10):
        apply(state, MoveCursor("run", "files", after, "ana", ahead, events))
    kept = cursors.position(State(packed=state.pack()).tables, "ana", "run", "files")
    assert (kept.bookmark, kept.sequence) == ((4, ((6, 8),)), 10)
