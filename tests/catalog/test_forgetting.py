"""Streams that expired long ago leave the catalog, and their sequences stay taken."""

import pytest

from cubelake.catalog import records
from cubelake.catalog.applying import apply
from cubelake.catalog.rules import forgetting
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.gateway.federation.heard import Heard
from cubelake.gateway.federation.summarizing import Summarize, Summary
from cubelake.gateway.ingest.committing.steps import appends_for
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.gateway.upkeep.catalog.chores import remembered
from cubelake.model.field import Variable
from cubelake.protocol.api import StreamListing
from cubelake.query import parse_request
from cubelake.runs import spent
from cubelake.runs.attempts import claims_in
from tests.simulations import paper
from tests.simulations.test_long_histories import lines_run


def variable(name):
    return Variable({"expver": name, "param": "167", "gridspec": "o8"}, ("date",))


def write(state, name, day, expires):
    apply(state, records.Define([variable(name)], []))
    volume = apply(state, records.Open(["a"], "gateway", 1))
    number = state.numbers[variable(name).identity]
    field = UploadedField(number, name, (day * 86400, 0), (volume, 0, 0), 1, None)
    step = name, 1
    assert apply(state, records.Commit(appends_for({step: [field]}, expires), [], {volume: 1}))
    state.index += 1
    return volume


def test_only_the_latest_spent_streams_are_kept(monkeypatch):
    monkeypatch.setattr(forgetting, "SPENT_KEPT", 2)
    monkeypatch.setattr(forgetting, "FORGOTTEN_AT_ONCE", 3)
    state = State()
    apply(state, records.Upgrade(2))
    write(state, "live", 0, 99.0)
    for number in range(10):
        volume = write(state, f"s{number}", 0, 1.0)
        for record in records.Expire(2.0), records.Close([volume]), records.Drop(volume):
            assert apply(state, record)
    apply(state, records.Forget([*forgetting.due(state), "live"]))

    for kept in state, State(0, state.index, state.pack()):
        assert list(kept.tables.streams) == ["live", "s8", "s9"]
        assert len(kept.numbers) == 3
        write(kept, "s0", 5, 99.0)
        changes = View(kept).changes("s0", Bookmark().unheard(View(kept).last_change("s0")))
        assert [(c.number, c.moment) for c in changes] == [(1, None), (2, (5 * 86400, 0))]


def test_other_gateways_drop_a_forgotten_stream_once():
    def summary(index, listed, traces):
        streams = [StreamListing(n, {}, {}, {}, {}, 0, 0, 0, 0, 0, None, None) for n in listed]
        return Summary(1, index, False, streams, dict.fromkeys(listed, b""), forgotten=traces)

    heard, trace = Heard(), forgetting.name_hash("a").to_bytes(8, "little") + bytes(8)
    heard.take(Summarize(0, 0), summary(1, "ab", b""))
    heard.take(Summarize(1, 1), summary(2, "", trace))
    assert list(heard.streams) == ["b"]
    heard.take(Summarize(1, 2, 16), summary(3, "a", b""))
    heard.take(Summarize(1, 1), summary(3, "", trace))  # a slower call, begun earlier
    assert list(heard.streams) == ["b", "a"]


def test_a_snapshot_knows_what_it_had_of_the_streams_that_were_forgotten():
    state = State()
    apply(state, records.Upgrade(3))
    state.index = before = 1
    state.index += 1
    volume, then = write(state, "gone", 3, 1.0), state.index - 1
    for record in records.Expire(2.0), records.Close([volume]), records.Drop(volume):
        assert apply(state, record)
    apply(state, records.Forget(["gone"]))

    def lapsed(entry, **keys):
        view = View(State(0, state.index, state.pack())).narrowed(as_of=entry)
        return [key["expver"] for key in view.forgotten_since(parse_request(keys))]

    for keys in {"expver": "all"}, {"param": "2t", "date": "19700104"}, {"source": "gone"}:
        assert lapsed(then, **keys) == ["gone"]
        assert lapsed(before, **keys) == lapsed(state.index, **keys) == []
    for keys in {"expver": "other"}, {"date": "19700105"}, {"source": "other"}, {"model": "icon"}:
        assert lapsed(then, **keys) == []


def test_a_snapshot_passes_over_the_streams_that_it_never_had():
    state, request, lines = State(), parse_request({"expver": "all"}), []
    apply(state, records.Upgrade(3))
    for names in range(2), range(2, 200):
        for name in map(str, names):
            volume, then = write(state, name, 3, 1.0), state.index - 1
            for record in records.Expire(2.0), records.Close([volume]), records.Drop(volume):
                assert apply(state, record)
            apply(state, records.Forget([name]))
        view = View(state).narrowed(as_of=then)
        assert [key["expver"] for key in view.forgotten_since(request)] == [name]
        lines.append(lines_run(lambda view=view: list(view.forgotten_since(request))))
    assert lines[0] == lines[1]


def test_a_stream_stays_while_another_site_has_live_steps_of_its_simulation(monkeypatch):
    monkeypatch.setattr(forgetting, "SPENT_KEPT", 1)
    monkeypatch.setattr(forgetting, "FORGOTTEN_AT_ONCE", 1)
    apply(state := State(), records.Upgrade(4))
    for number in range(4):
        volume = write(state, f"s{number}", 0, 1.0)
        for record in records.Expire(2.0), records.Close([volume]), records.Drop(volume):
            assert apply(state, record)
    assert forgetting.due(state, {"s1"}) == ["s0", "s2"]


@pytest.mark.parametrize(("version", "kept"), [(3, ["gone", "live"]), (4, ["live"])])
def test_a_selectors_cursor_keeps_nothing_of_a_forgotten_simulation(version, kept):
    apply(state := State(), records.Upgrade(version))
    volume, _ = write(state, "gone", 0, 1.0), write(state, "live", 0, 99.0)
    for stream, name in ("gone", "files\nhash"), ("live", "files\nhash"), ("gone", "by name"):
        apply(state, records.MoveCursor(stream, name, 1, "ana"))
    for record in records.Expire(2.0), records.Close([volume]), records.Drop(volume):
        assert apply(state, record)
    apply(state, records.Forget(["gone"]))
    assert View(state).streams_with_cursor("ana", "files\nhash") == kept
    assert View(state).streams_with_cursor("ana", "by name") == ["gone"]


def forget_all(site):
    site.apply(records.Expire(2e9))
    for volume in list(site.state.tables.volumes):
        site.apply(records.Drop(volume))
    site.apply(records.Forget(list(site.state.tables.streams)))
    assert not site.state.tables.streams


def drop_spent(*sites):
    """Each site does what its upkeep would."""
    for site in sites:
        known = [remembered(one.view, paper.RUN) for one in sites]
        if facts := spent.giving_up(site.record, site.name, known):
            site.apply(records.AddFacts(facts, site.name, 0.0))


def test_claims_go_once_all_the_sites_of_a_run_have_heard_of_them_and_forgotten_it():
    orca, lynx = paper.Site("orca"), paper.Site("lynx")

    def numbers():
        for _ in range(3):
            drop_spent(orca, lynx)
            orca.hear(lynx), lynx.hear(orca)
        assert orca.record == lynx.record
        return set(claims_in(orca.record.claims)["number"].tolist())

    for attempt, site in enumerate([orca, lynx, orca, lynx], 1):
        site.save(1, attempt, attempt=attempt)
        numbers()
    forget_all(orca)
    assert numbers() == {1, 2, 3, 4}
    forget_all(lynx)
    assert numbers() == {4} and not orca.record.scopes


def test_claims_stay_if_a_site_forgot_the_run_before_it_heard_of_them():
    orca, lynx = paper.Site("orca"), paper.Site("lynx")
    orca.save(1, 1, attempt=1)
    forget_all(orca)
    lynx.hear(orca)
    lynx.save(1, 2, attempt=2)
    lynx.save(1, 3, attempt=3)
    forget_all(lynx)
    drop_spent(orca, lynx)
    assert {2, 3} <= set(claims_in(lynx.record.claims)["number"].tolist())


def test_a_forgotten_simulation_leaves_only_its_highest_attempt_at_every_site():
    site = paper.Site("orca")
    site.save(1, 1, attempt=1)
    site.save(1, 2, attempt=2)
    (other := paper.Site("lynx")).hear(site)
    before = other.record
    forget_all(site)
    drop_spent(site, other)
    other.hear(site)
    site.apply(records.Learn(before))
    assert site.record == other.record and not site.record.scopes
    assert claims_in(site.record.claims)["number"].tolist() == [2]
