"""A subscriber whose selector fits many runs hears the same, and pays only for its events."""

import asyncio
import contextlib
import random
import sys
from collections import defaultdict
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from cubelake.catalog.records import MoveCursor
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.config import Settings
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.gateway.subscriptions import choosing
from cubelake.gateway.subscriptions.calls import Followed, Look
from cubelake.gateway.subscriptions.choosing import Heads
from cubelake.gateway.subscriptions.follower import Follower
from cubelake.gateway.subscriptions.poller import Lookout
from cubelake.gateway.subscriptions.position import Position, Trail
from cubelake.model.field import Variable
from cubelake.protocol.positions import LINK
from cubelake.query import parse_request
from cubelake.runs.record import RunName
from cubelake.transport.call import reply_decoder
from tests.gateway import holders
from tests.simulations import paper
from tests.simulations.test_between_sites import Routes

FOLLOWED = Followed(request=parse_request({"param": "167"}))


class Lake(Routes):
    """Each run has one variable, with the run's number."""

    def __init__(self, runs, names=("orca", "lynx")):
        keys = ({"expver": f"{n:04}", "param": "167", "gridspec": "g"} for n in range(runs))
        variables = [Variable(key, ("date",)) for key in keys]
        self.holders = [holders.Holder(name, variables=variables) for name in names]
        self.now, self.sources, self.silent = 0, 0, set()
        self.heads = [Heads() for _ in names]

    @contextlib.contextmanager
    def changing(self, run):
        names = {"NAME": f"{run:04}", "RUN": RunName(f"{run:04}")}
        self.now += 1
        with mock.patch.multiple(paper, **names), mock.patch.multiple(holders, **names):
            yield self.now
            holders.agree(self.holders)

    def save(self, site, run, day):
        with self.changing(run) as now:
            self.holders[site].save(day, now, members=[run], attempt=1)

    async def ask(self, site, call, expected=0.0):
        if site in self.silent:
            raise Unavailable(site)
        reply = await super().ask(site, call)
        self.sources += len(reply.sources) if isinstance(call, Look) else 0
        return reply_decoder(type(call)).decode(msgspec.msgpack.encode(reply))

    def poll(self, after, most=1000, cursor=None, site=None):
        with mock.patch("cubelake.gateway.subscriptions.logs.Heads", iter(self.heads).__next__):
            super().__init__(self.holders)  # Its turnstiles serve only one event loop.
        reader = SimpleNamespace(subject="ana", sees=None)
        summaries = mock.Mock(last_known=mock.AsyncMock(return_value=[]), last_heard=lambda _: 0.0)
        lookout = Lookout(self.holders[0], self, Settings(), summaries, FOLLOWED, reader, site)
        start = Position.parse(after) if isinstance(after, str) else after
        return asyncio.run(Follower(lookout).poll(start, cursor, 0.0, most))

    def catch_up(self, after=0, **terms):
        events = []
        while (batch := self.poll(after, **terms)).events:
            events, after = events + batch.events, batch.position
        assert not batch.notice
        return events, batch.position


def filled(runs):
    lake = Lake(runs)
    for run in range(runs):
        lake.save(run % 2, run, 1)
    return lake


def test_the_cost_of_an_event_does_not_grow_with_the_runs():
    events, end = (lake := filled(600)).catch_up()
    assert sorted(event.stream for event in events) == [f"{run:04}" for run in range(600)]
    assert lake.sources <= 3 * 600
    assert sum(len(event.position) for event in events) < 400 * 600
    lake.sources = 0
    lake.save(0, 76, 2)
    (event,), _ = lake.catch_up(end)
    assert (event.stream, event.sequence) == ("0076", 601) and lake.sources <= 3


def lines_of_a_live_event(runs):
    def count(frame, event, argument):
        nonlocal lines
        lines += "cubelake" in frame.f_globals.get("__name__", "")
        return count

    _, end = (lake := filled(runs)).catch_up()
    end, lines = lake.poll(Position.parse(end).text()).position, 0
    lake.save(0, 76, 2)
    before = sys.gettrace()
    sys.settrace(count)
    try:
        (event,), _ = lake.catch_up(end)
    finally:
        sys.settrace(before)
    assert event.stream == "0076"
    return lines


def test_a_live_event_runs_no_more_lines_among_more_runs():
    assert 0 < lines_of_a_live_event(900) < lines_of_a_live_event(300) + 300


def test_a_position_is_written_whole_if_a_link_cannot_say_what_has_moved():
    dice = random.Random(0)
    text = Position(9, {"orca": {f"{dice.random()}": Bookmark(1) for _ in range(200)}}).text()
    for turn in range(1, 120):
        position = Position.parse(text)
        assert position.linked_text() == text
        own = position.bookmarks["orca"]
        own[name := dice.choice(list(own))] = Bookmark(turn + 1)
        position.begin("lynx", "a", ((turn, 7),) * (turn % 2))
        if drops := turn % 50 == 0:
            del own[name]
        assert Position.parse(text) == Position._parsed(text) != position
        text = position.linked_text()
        assert Position.parse(text) == Position._parsed(text) == position
        assert not (drops and LINK in text) and len(text) < 1.55 * len(position.text())


def change(lake, dice, runs):
    (site, other), run, day = dice.sample(lake.holders, 2), dice.choice(runs), dice.randrange(4)
    act = dice.choice(["save", "save", "copy", "withdraw", "reinstate"])
    with lake.changing(run) as now:
        if act == "save" and not any(one.holds(day, run) for one in lake.holders):
            site.save(day, now, members=[run])
        elif act == "copy" and other.holds(day, run) and not site.holds(day, run):
            site.save_copy(day, now, {run: other.version(day, run)})
        elif act in ("withdraw", "reinstate"):
            getattr(site, act)([day], now)


def hear(lake, dice, after, heard):
    """It resumes from any event of each batch."""
    while (batch := lake.poll(after, dice.choice([3, 1000]))).events:
        for event in batch.events[: dice.randint(1, 40)]:
            heard[event.stream].append((event.kind, event.key, event.site, event.expired))
            after = after + event.position if event.position.startswith(LINK) else event.position
            assert event.sequence == sum(map(len, heard.values()))
    return batch.position


@pytest.mark.parametrize("seed", range(4))
def test_each_run_is_told_as_if_no_site_had_left_any_out(seed, monkeypatch):
    monkeypatch.setattr("cubelake.gateway.subscriptions.position.SHORT", 0)
    dice, lake = random.Random(seed), Lake(24, ("orca", "lynx", "kestrel"))
    heard, ends = {2: defaultdict(list), 99: defaultdict(list)}, {2: 0, 99: 0}
    for _ in range(4):
        runs = dice.sample(range(24), dice.choice([2, 12]))
        for _ in range(40):
            change(lake, dice, runs)
        for few, own in heard.items():
            monkeypatch.setattr(choosing, "FEW", few)
            ends[few] = hear(lake, dice, ends[few], own)
        assert heard[2] == heard[99]
        for kept, site in zip(lake.heads, lake.holders, strict=True):
            assert kept.of(site.view, FOLLOWED, None) == Heads().of(site.view, FOLLOWED, None)


def test_a_cursor_is_taken_up_in_the_runs_that_are_left_out():
    lake = filled(100)
    for run in range(98):
        move = MoveCursor(f"{run:04}", FOLLOWED.cursor_name("mine"), 1, "ana", events=run + 1)
        lake.holders[run % 2].apply(move)
    events, end = lake.catch_up(cursor="mine")
    assert [(event.stream, event.sequence) for event in events] == [("0098", 99), ("0099", 100)]
    assert not lake.poll(end).events


def test_a_silent_site_is_waited_for_if_it_has_written_a_run_that_is_left_out():
    lake = Lake(50)
    for run in range(50):
        lake.save(0, run, 1)
    _, end = lake.catch_up()
    lake.silent = {"lynx"}
    assert not lake.poll(end, site="orca").events
    lake.save(1, 7, 2)
    with pytest.raises(Unavailable, match="lynx"):
        lake.poll(end, site="orca")


def test_a_restored_site_and_a_sequence_are_refused_among_many_runs():
    lake, restored = filled(100), filled(100)
    lake.save(0, 0, 2)
    _, end = lake.catch_up()
    with pytest.raises(Conflict, match="past the head"):
        restored.poll(end)
    with pytest.raises(BadRequest, match="several simulations"):
        lake.poll(101)


def test_links_give_the_position_as_it_was_and_add_at_most_half():
    dice, text, links = random.Random(0), "", 0
    position = Position(0, {"orca": {f"{dice.random()}": Bookmark(1) for _ in range(200)}})
    trail = Trail(position)
    for position.sequence in range(1, 100):
        trail.moved.add(place := (dice.choice(["orca", "lynx"]), dice.choice("abc")))
        position.marks[place[0]] = f"{position.sequence}.1"
        if dice.random() < 0.5:
            position.begin(*place, ((position.sequence, 7),))
        else:
            position.bookmarks.setdefault(place[0], {})[place[1]] = Bookmark(position.sequence)
            position.begin(*place, ())
        links += (is_link := (added := trail.text()).startswith(LINK))
        text = text + added if is_link else added
        assert Position.parse(text) == position and len(text) < 1.55 * len(position.text())
        with pytest.raises(BadRequest):
            Position.parse(text[:-3])
    assert links > 80
