"""One order of several sites' logs, for random histories, cuts, clocks and resumptions."""

import contextlib
import itertools
import math
import random
from dataclasses import dataclass

import pytest

from cubelake.catalog.records import AddFacts, Expire, NoteRivals
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.errors import BadRequest, Conflict, TooLarge
from cubelake.gateway.subscriptions.calls import Entry, Followed, SiteSource
from cubelake.gateway.subscriptions.merging import Silence, merge
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import Log
from cubelake.gateway.subscriptions.sources import SourceReader
from cubelake.model.moments import DAY, Moments
from cubelake.runs.attempts import claims_in
from cubelake.runs.record import FieldSelection, RunRecord, Withdrawal, news_since
from tests.gateway.holders import Holder, agree
from tests.simulations.older_readers import read_copies_as_format_4
from tests.simulations.paper import NAME, RUN, VARIABLES, date


class Site(Holder):
    def log(self, position, limit):
        heard = position.bookmarks.get(self.name, {}).get(NAME, Bookmark())
        source = SourceReader(self.view, Followed(NAME), in_full=True).read(NAME, heard, limit)
        return Log(self.name, source, "", source.last)


class Subscriber:
    """It keeps nothing between calls but the text of its position."""

    def __init__(self):
        self.position, self.events = Position().text(), []

    def poll(self, sites, silent=(), limit=1000, most=1000):
        """Returns whether it moved."""
        position, before = Position.parse(self.position), self.position
        holder = any(site.name in position.bookmarks for site in silent)
        logs = [
            s.log(position, limit) for s in sites if s not in silent and s.view.last_change(NAME)
        ]
        for event in filter(None, merge(logs, position, Silence(silent, holder)) if logs else ()):
            self.events.append(event)
            if not (most := most - 1):
                break
        self.position = position.text()
        if self.position == before and any(log.is_short for log in logs):
            return self.poll(sites, silent, 2 * limit, most)
        return self.position != before

    def catch_up(self, sites, limit=1000):
        while self.poll(sites, limit=limit):
            pass
        return [(event.kind, event.key["date"], event.site) for event in self.events]


@dataclass
class Writer:
    """One job that moves, restarts, backfills and withdraws, whoever is cut off."""

    dice: random.Random
    sites: list

    def __post_init__(self):
        self.live, self.holes, self.withdrawn, self.events = {}, {}, {}, []
        self.site, self.first, self.now, self.cut = self.sites[0], 100, 1000.0, set()

    def reaches(self, site):
        return [s for s in self.sites if s is site or not {s, site} & self.cut]

    def change(self):
        dice, self.now = self.dice, self.now + 1
        if dice.random() < 0.2:
            self.cut = set(dice.sample(self.sites, dice.choice([0, 1, 1, 3])))
        if dice.random() < 0.4:
            self.site = dice.choice(self.sites)
        for other in self.reaches(self.site):
            self.site.hear(other)
        days, kind = sorted(self.live), dice.choice("sssrrwwupf" if len(self.live) > 2 else "s")
        if kind == "w":
            day = dice.choice(days[1:])
            self.live[day].withdraw([day], self.now)
            self.holes[day] = self.withdrawn[day] = self.forget(day)
        elif kind == "u" and self.withdrawn:
            self.reinstate(*self.withdrawn.popitem())
        elif kind == "p":
            self.first -= 1
            self.save("backfill", self.first, self.site)
        elif kind == "f" and self.holes:
            self.save("backfill", *self.holes.popitem())
        elif kind == "r":
            start = dice.choice(days[-5:])
            for day in days[days.index(start) :]:
                self.forget(day)
            self.save("step", start, self.site, restart=True)
        else:  # A job that may have missed a restart passes `supersede`.
            day = max(days, default=self.first - 1) + 1
            self.save("step", day, self.site, restart=self.is_unheard())
        self.holes = {day: site for day, site in self.holes.items() if day < max(self.live)}
        for other in self.reaches(self.site):
            other.hear(self.site)

    def save(self, kind, day, site, restart=False):
        ahead = (at for later, at in self.live.items() if later > day and at is not site)
        behind = any(at in self.reaches(site) for at in ahead)
        if kind == "backfill" and any(
            (
                claims_in(news_since(other.record, site.record.seen).claims)["first"] <= day * DAY
            ).any()
            for other in self.sites
        ):
            for other in self.sites:  # Or it would count as the old job's, and be superseded.
                site.hear(other)
        site.save(day, self.now, restart=restart, behind=behind)
        self.withdrawn = {
            own: at
            for own, at in self.withdrawn.items()
            if own < day or (own > day and not restart)
        }
        self.live[day] = site
        self.events.append((kind, date(day), site.name))

    def reinstate(self, day, site):
        site.reinstate([day], self.now)
        self.holes.pop(day, None)
        self.live[day] = site
        self.events.append(("backfill", date(day), site.name))

    def is_unheard(self):
        return any(site.record.claims != self.site.record.claims for site in self.sites)

    def forget(self, day):
        site = self.live.pop(day)
        self.events.append(("withdrawn", date(day), site.name))
        return site


def story(seed):
    """The writer, and what was heard: live with all sites, live through cuts, and afterwards."""
    dice = random.Random(seed)
    sites = [Site(name) for name in ("kestrel", "orca", "lynx")]
    writer, seeing, hindered, late = Writer(dice, sites), Subscriber(), Subscriber(), Subscriber()
    for _ in range(dice.choice([8, 15, 30])):
        writer.change()
        limit, most = dice.choice([1, 2, 1000]), dice.choice([1, 3, 1000])
        if dice.random() < 0.5:
            seeing.poll(sites, (), limit, most)
        else:
            hindered.poll(sites, dice.sample(sites, dice.choice([0, 1, 1, 2])), limit, most)
    agree(sites)
    limit = dice.choice([3, 1000])
    return writer, [one.catch_up(sites, limit) for one in (seeing, hindered, late)]


def picture(events):
    """What a subscriber has in the end. Each day comes once before each withdrawal."""
    standing = {}
    for kind, day, site in events:
        if kind == "withdrawn":
            assert standing.pop(day) == site
        else:
            assert day not in standing
            assert (kind == "step") == all(other < day for other in standing)
            standing[day] = site
    return standing


def of_day(events, day):
    return [(kind == "withdrawn", site) for kind, own, site in events if own == day]


@pytest.mark.parametrize("seed", range(40))
def test_every_subscriber_hears_every_change_in_order_whichever_sites_are_silent(seed):
    writer, (seeing, hindered, late) = story(seed)
    for events in seeing, hindered, late:
        assert picture(events) == {date(day): site.name for day, site in writer.live.items()}
    for day in writer.live:
        made = [kind for kind, own, _ in writer.events if own == date(day)][-1]
        for events in seeing, hindered, late:
            told = [kind for kind, own, _ in events if own == date(day)][-1]
            assert told in ("step", made)
    for day in {day for _, day, _ in writer.events}:
        for events in seeing, hindered, late:
            assert of_day(events, day) == of_day(writer.events, day)


@pytest.mark.parametrize("seed", range(40))
def test_rival_writers_mirrors_and_wrong_clocks_lose_no_step_that_can_be_read(seed):
    dice, days, subscriber = random.Random(seed), range(1, 7), Subscriber()
    sites = [Site(name, dice.uniform(-20, 20)) for name in ("kestrel", "orca", "lynx")]
    for now in range(100, 140):
        site, day, act = dice.choice(sites), dice.choice(days), dice.choice("ssswuarhhpp")
        if act == "r":
            site.save(day, now, restart=True, attempt=now)
        elif act == "s" and not site.holds(day):
            with contextlib.suppress(Conflict):  # A higher attempt may have had the step.
                site.save(day, now)
        elif act == "w":
            site.withdraw([day], now)
        elif act == "u":
            site.reinstate([day], now)
        elif act == "a":
            site.save(day, now, attempt=now)
        elif act == "h":
            site.hear(dice.choice(sites))
        elif act == "p":
            silent = dice.sample(sites, dice.choice([0, 0, 1, 2]))
            subscriber.poll(sites, silent, dice.choice([1, 1000]), dice.choice([1, 1000]))
    agree(sites)
    held = {date(day) for day in days for site in sites if site.holds(day)}
    for one in subscriber, Subscriber():
        last = {day: kind for kind, day, _ in one.catch_up(sites, dice.choice([2, 1000]))}
        assert {day for day in last if last[day] != "withdrawn"} == held


def side_by_side(seed, version):
    """Attempts write one run at any sites, which hear of each other at random.

    From format 6 on, each restarts a step before it saves it, since only that hides others unseen.
    Returns the site of each step that is left, and the events of a live and of a late subscriber.
    """
    dice, subscriber = random.Random(seed), Subscriber()
    sites = [
        Site(name, dice.uniform(-5, 5), version=version) for name in ("kestrel", "orca", "lynx")
    ]
    jobs = {n: (dice.choice(sites), itertools.count(dice.randrange(3))) for n in range(1, 5)}
    for now in range(100, 150):
        act, attempt = dice.choice("sssssshhhhhhhpppppwu"), dice.choice(list(jobs))
        site, days = jobs[attempt]
        if act == "s":
            terms = {"restart": dice.random() < 0.1, "sees_others": dice.random() < 0.8}
            with contextlib.suppress(Conflict):
                day = next(days)
                if version >= 6:
                    site.restart(day, now, attempt, onwards=False)
                site.save(day, now, attempt=attempt, **terms)
        elif act in "wu":
            (site.withdraw if act == "w" else site.reinstate)([dice.randrange(4)], now)
        elif act == "h":
            for other in dice.sample(sites, dice.choice([1, 3, 3])):
                other.hear(site)
        else:
            silent = dice.sample(sites, dice.choice([0, 0, 0, 1]))
            subscriber.poll(sites, silent, dice.choice([1, 2, 1000]), dice.choice([1, 1000]))
    agree(sites)
    heard = [one.catch_up(sites, dice.choice([2, 1000])) for one in (subscriber, Subscriber())]
    return {date(day): s.name for day in range(30) for s in sites if s.holds(day)}, heard


HIDDEN_TOGETHER = 77, 110, 208, 352, 355, 368, 401, 410, 436, 913  # by one attempt, at two sites


@pytest.mark.parametrize("version", [5, 6])
@pytest.mark.parametrize("seed", [*range(60), *HIDDEN_TOGETHER])
def test_of_jobs_side_by_side_each_step_is_told_once_and_withdrawn_before_its_winner(seed, version):
    left, heard = side_by_side(seed, version)
    for events in heard:
        assert picture(events) == left


@pytest.mark.xfail(strict=True, reason="journal/bugs/1880-a-gone-rival-is-never-announced.md")
def test_a_lower_attempt_is_told_to_one_who_has_the_higher():
    sites = orca, lynx = [Site("orca"), Site("lynx")]
    subscriber = Subscriber()
    lynx.save(1, 10, restart=True, attempt=2)
    subscriber.catch_up([lynx])
    orca.save(1, 11, attempt=1)
    agree(sites)
    assert (False, "orca") in of_day(subscriber.catch_up(sites), date(1))


@pytest.mark.xfail(strict=True, reason="journal/bugs/1952-late-subscriber-may-miss-versions.md")
def test_a_withdrawn_rival_keeps_its_turn_among_its_sites_steps():
    sites = orca, lynx = Site("orca"), Site("lynx")
    lynx.save(1, 10)
    orca.save(2, 20)
    orca.save(1, 30)
    orca.withdraw([1], 40)
    agree(sites)
    events = Subscriber().catch_up(sites)
    assert [day for _, day, site in events if site == "orca"] == [date(2), date(1), date(1)]


def test_a_step_that_fills_a_gap_waits_for_an_earlier_one_though_a_clock_is_ahead():
    sites = kestrel, orca, lynx = Site("kestrel"), Site("orca", 45), Site("lynx", 45)
    orca.save(1, 10)
    orca.withdraw([1], 11)
    orca.save(2, 12)
    lynx.save(4, 13)
    lynx.withdraw([4], 14)
    lynx.save(5, 15)
    agree(sites)
    subscriber = Subscriber()
    subscriber.poll(sites, most=1)
    kestrel.save(3, 16, behind=True)
    agree(sites)
    days = [day for _, day, _ in subscriber.catch_up(sites)]
    assert days.index(date(2)) < days.index(date(3))


def test_two_restarts_during_one_cut():
    sites = orca, lynx = Site("orca"), Site("lynx")
    for day in 1, 2, 3:
        orca.save(day, day)
    subscriber = Subscriber()
    subscriber.catch_up(sites)
    lynx.save(2, 10, restart=True)
    lynx.save(3, 11)
    orca.save(3, 12, restart=True)
    assert len(subscriber.catch_up(sites)) == 3
    orca.hear(lynx)
    lynx.hear(orca)
    assert subscriber.catch_up(sites, limit=1)[3:] == [
        ("withdrawn", date(2), "orca"),
        ("withdrawn", date(3), "orca"),
        ("step", date(2), "lynx"),
        ("step", date(3), "lynx"),
        ("withdrawn", date(3), "lynx"),
        ("step", date(3), "orca"),
    ]


def test_a_member_that_restarts_at_another_site_is_no_copy():
    sites = orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1)
    lynx.save(1, 2, restart=True, members=(0,))
    orca.hear(lynx)
    for limit in 1, 9:
        events = Subscriber().catch_up(sites, limit)
        assert [kind for kind, *_ in events] == ["step", "withdrawn", "backfill"]


def test_a_second_site_does_not_begin_the_run_again_while_a_third_is_silent():
    orca, lynx, subscriber = Site("orca"), Site("lynx"), Subscriber()
    lynx.save(1, 1)
    orca.save(2, 2)
    subscriber.catch_up([orca, lynx])
    lynx.save(4, 10)
    position = Position.parse(subscriber.position)
    logs = [site.log(position, 9) for site in (orca, lynx)]
    assert not list(merge(logs, position, Silence(["kestrel"], lacked_until=5.0)))


def test_a_long_run_from_before_an_outage_is_told_without_the_site_that_had_none_of_it():
    orca, position = Site("orca"), Position()
    for day in range(1, 100):
        orca.save(day, day)
    silence = Silence(["lynx"], lacked_until=90.5)
    assert len(list(merge([orca.log(position, 1000)], position, silence))) == 90


def test_a_step_that_was_saved_and_withdrawn_behind_a_cut_is_told_in_its_place():
    sites = orca, lynx = Site("orca"), Site("lynx")
    for day in 1, 2, 3:
        orca.save(day, day)
    subscriber = Subscriber()
    subscriber.catch_up([orca])
    lynx.save(4, 4)
    lynx.withdraw([4], 5)
    orca.save(4, 6)
    subscriber.poll(sites, [lynx])
    assert [(kind, site) for kind, _, site in subscriber.catch_up(sites)[3:]] == [
        ("step", "lynx"),
        ("withdrawn", "lynx"),
        ("step", "orca"),
    ]


def test_a_run_that_leaves_a_silent_site_waits_for_what_was_last_done_there():
    sites = orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1)
    orca.save(2, 2)
    subscriber = Subscriber()
    subscriber.catch_up(sites)
    orca.withdraw([2], 3)
    orca.save(2, 4)
    lynx.save(3, 5)
    subscriber.poll(sites, [orca])
    assert [kind for kind, *_ in subscriber.catch_up(sites)[2:]] == ["withdrawn", "step", "step"]


def test_a_site_with_every_third_step_does_not_leap_over_a_silent_one():
    sites = orca, lynx, kestrel = Site("orca"), Site("lynx"), Site("kestrel")
    for day, site in enumerate([orca, orca, lynx, lynx, orca], 1):
        site.save(day, day)
    subscriber = Subscriber()
    subscriber.catch_up(sites)
    for day, site in enumerate([kestrel, kestrel, orca], 6):
        site.save(day, day)
    subscriber.poll(sites, [kestrel])
    assert [event[:2] for event in subscriber.catch_up(sites)] == [
        ("step", date(day)) for day in range(1, 9)
    ]


def test_two_catalogs_that_number_variables_differently_are_not_confused():
    orca, lynx = Site("orca"), Site("lynx", variables=VARIABLES[::-1])
    for site in orca, lynx:
        site.save(1, 1, members=[0])
    assert [kind for kind, *_ in Subscriber().catch_up([orca, lynx])] == ["step", "backfill"]


def heard_in_each_order(*sites):
    agree(sites)
    return [Subscriber().catch_up(order) for order in itertools.permutations(sites)]


def test_a_step_is_withdrawn_before_its_replacement_whatever_a_third_site_holds():
    orca, lynx, kestrel = Site("orca"), Site("lynx"), Site("kestrel")
    orca.save(5, 1)
    lynx.save(5, 10, restart=True)
    kestrel.hear(lynx)
    kestrel.save(2, 12, behind=True)
    for events in heard_in_each_order(orca, lynx, kestrel):
        assert events == [
            ("step", date(5), "orca"),
            ("withdrawn", date(5), "orca"),
            ("step", date(5), "lynx"),
            ("backfill", date(2), "kestrel"),
        ]


def test_a_backfill_saved_behind_a_cut_lets_no_later_step_ahead():
    orca, lynx, kestrel = Site("orca"), Site("lynx"), Site("kestrel")
    orca.save(5, 1)
    orca.save(6, 2)
    lynx.save(4, 3, behind=True)
    lynx.save(7, 4)
    kestrel.save(3, 5)
    for events in heard_in_each_order(orca, lynx, kestrel):
        assert [day for kind, day, _ in events if kind == "step"] == [*map(date, (3, 5, 6, 7))]


def test_a_day_that_is_withdrawn_at_two_sites_in_turn_is_told_in_turn():
    orca, lynx = Site("orca"), Site("lynx")
    orca.save(4, 1)
    orca.save(5, 2)
    orca.withdraw([4, 5], 3)
    lynx.save(4, 4)
    lynx.withdraw([4], 5)
    for events in heard_in_each_order(orca, lynx):
        assert [site for *_, site in events] == ["orca"] * 4 + ["lynx"] * 2


def test_a_step_saved_later_does_not_vouch_for_the_first_one():
    sites = orca, lynx = Site("orca"), Site("lynx")
    lynx.save(1, 1)
    for now, day in enumerate([3, 4, 2], 2):
        orca.save(day, now)
    subscriber = Subscriber()
    subscriber.poll(sites, [lynx])
    assert subscriber.catch_up(sites)[0] == ("step", date(1), "lynx")


def test_a_restart_that_is_heard_after_a_step_of_its_own_attempt_still_comes_first():
    orca, lynx = Site("orca"), Site("lynx")
    for day in 1, 2:
        orca.save(day, day, attempt=1)
    lynx.save(2, 3, attempt=2, restart=True)
    orca.save(3, 4, attempt=2)
    for events in heard_in_each_order(orca, lynx):
        assert events[2:] == [
            ("withdrawn", date(2), "orca"),
            ("step", date(2), "lynx"),
            ("step", date(3), "orca"),
        ]


def test_two_attempts_that_replace_each_others_steps_at_once_are_each_withdrawn_first():
    orca, lynx = Site("orca", version=5), Site("lynx", version=5)
    orca.save(0, 1, attempt=3)
    orca.save(3, 2, attempt=1)
    lynx.hear(orca)
    lynx.save(2, 3, attempt=2)
    orca.save(2, 4, attempt=3)
    lynx.save(3, 4, attempt=2)
    for events in heard_in_each_order(orca, lynx):
        assert picture(events) == {date(0): "orca", date(2): "orca", date(3): "lynx"}


@pytest.mark.parametrize("order", [1, -1])
def test_no_step_passes_for_a_copy_before_its_sites_know_whose_it_is(order):
    sites = orca, lynx = Site("orca", version=5), Site("lynx", version=5)
    orca.save(1, 1, attempt=2)
    lynx.hear(orca)
    orca.save(2, 2, attempt=2, sees_others=True)
    lynx.save(2, 2, attempt=0)
    subscriber = Subscriber()
    subscriber.catch_up(sites[::order])
    lynx.hear(orca)
    orca.hear(lynx)
    assert picture(subscriber.catch_up(sites)) == {date(1): "orca", date(2): "orca"}


def test_subscribers_wait_while_two_running_attempts_may_have_saved_the_same_step():
    sites = orca, lynx = Site("orca", version=5), Site("lynx", version=5)
    orca.save(0, 1, attempt=3)
    lynx.hear(orca)
    lynx.save(1, 2, attempt=2)
    orca.hear(lynx)
    lynx.save(2, 3, attempt=2, sees_others=True)
    orca.save(2, 3, attempt=3, sees_others=True)
    live = Subscriber()
    assert live.catch_up(sites) == [("step", date(0), "orca"), ("step", date(1), "lynx")]
    for events in *heard_in_each_order(orca, lynx), live.catch_up(sites):
        assert picture(events)[date(2)] == "orca"


def test_a_step_that_was_reinstated_since_is_first_told_where_it_was_saved():
    orca, lynx = Site("orca"), Site("lynx")
    orca.save(3, 1)
    orca.withdraw([3], 2)
    lynx.save(2, 3)
    orca.reinstate([3], 4)
    for events in heard_in_each_order(orca, lynx):
        assert [(kind, site) for kind, _, site in events] == [
            ("step", "orca"),
            ("withdrawn", "orca"),
            ("step", "lynx"),
            ("step", "orca"),
        ]


@pytest.mark.parametrize("restart", [False, True])
def test_the_last_live_copy_of_a_step_is_withdrawn_though_the_expired_original_is_not(restart):
    sites = orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1, attempt=1)
    lynx.hear(orca)
    lynx.copy_from(orca, 1, 2, attempt=1)
    orca.hear(lynx)
    (live := Subscriber()).catch_up(sites)
    orca.apply(Expire(2e9))
    orca.save(1, 3, attempt=2, restart=True) if restart else lynx.withdraw([1], 3)
    for events in *heard_in_each_order(*sites), live.catch_up(sites):
        assert [kind for kind, *_ in events] == ["step", "withdrawn", *["step"] * restart]


def test_a_forgotten_step_is_told_by_its_copy_alone():
    orca, lynx, position = Site("orca"), Site("lynx"), Position()
    orca.save(1, 1)
    lynx.hear(orca)
    lynx.copy_from(orca, 1, 2)
    forgotten = SiteSource(
        NAME, NAME, Bookmark(), 2, [Entry(n, "step", {}, None, True) for n in (1, 2)]
    )
    logs = [Log("orca", forgotten, "", 2), lynx.log(position, 9)]
    events = filter(None, merge(logs, position, Silence()))
    assert [event.key.get("date") for event in events] == [None, date(1)]


@pytest.mark.parametrize("saved_again", [False, True])
def test_a_move_is_no_news_though_no_clock_orders_it_but_a_copy_of_other_bytes_is(saved_again):
    sites = orca, lynx = Site("orca"), Site("lynx")
    days = range(1, 40)
    for day in days:
        orca.save(day, 0)
    if saved_again:
        orca.withdraw(days, 0)
    for day in days if saved_again else ():
        orca.save(day, 0)
    for day in days:
        lynx.copy_from(orca, day, 0)
        orca.release(day, 0)
    for events in *heard_in_each_order(*sites), Subscriber().catch_up(sites, 2):
        assert len(events) == 39 * (1 + 2 * saved_again)
        assert picture(events) == {date(day): "lynx" for day in days}


def test_a_copy_that_lands_just_after_its_original_was_withdrawn_is_never_told():
    sites = orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1)
    versions = {member: version for (member, _), version in orca.step(1)}
    orca.withdraw([1], 2)
    (live := Subscriber()).catch_up([orca])
    lynx.save_copy(1, 3, versions)
    live.catch_up(sites)  # Lynx has yet to hear the order.
    for events in *heard_in_each_order(*sites), live.catch_up(sites):
        assert [kind for kind, *_ in events] == ["step", "withdrawn"]


def test_a_late_copy_of_a_corrected_step_does_not_overtake_its_reinstatement():
    orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1)
    orca.withdraw([1], 2)
    orca.reinstate([1], 3)
    orca.save(1, 4, members=[0], replace=True)
    lynx.hear(orca)
    lynx.copy_from(orca, 1, 5)
    lynx.apply(Expire(2e9))
    for events in heard_in_each_order(orca, lynx):
        assert [e[0] for e in events] == ["step", "withdrawn", "step", "withdrawn", "backfill"]


@pytest.mark.parametrize("loser", [0, 1])
def test_rivals_both_come_and_the_one_that_remains_comes_again(loser):
    sites = Site("orca"), Site("lynx")
    for now, site in enumerate(sites, 1):
        site.save(1, now)
    agree(sites)
    (live := Subscriber()).catch_up(sites)
    sites[loser].withdraw([1], 3)
    agree(sites)
    lost, left = sites[loser].name, sites[1 - loser].name
    assert [event[::2] for event in live.catch_up(sites)] == [
        ("step", "orca"),
        ("backfill", "lynx"),
        ("withdrawn", lost),
        ("backfill", left),
    ]
    late = [event[::2] for event in Subscriber().catch_up(sites)]
    assert late == [("step", lost), ("withdrawn", lost), ("step", left)]


@pytest.mark.parametrize("limit", [1, 1000])
def test_a_subscriber_that_stopped_within_a_change_hears_the_rest_of_it_first(limit):
    sites = orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1)
    lynx.save(1, 2)
    agree(sites)
    (subscriber := Subscriber()).catch_up(sites)
    lynx.give("superseded", orca.step(1), 3)
    agree(sites)
    subscriber.poll(sites, most=1)
    lynx.withdraw([1], 4)
    agree(sites)
    kinds = [kind for kind, *_ in subscriber.catch_up(sites, limit)]
    assert kinds == ["step", "backfill", "withdrawn", "backfill", "withdrawn"]


def test_a_version_that_stays_only_as_an_unheard_copy_comes_again_after_its_rival():
    sites = orca, lynx = Site("orca"), Site("lynx")
    lynx.save(1, 1, members=[0])
    orca.save(1, 2, members=[1])
    orca.save_copy(1, 3, {0: lynx.version(1, 0)})
    lynx.release(1, 4, [0])
    lynx.save(1, 5)  # behind a cut
    lynx.withdraw([1], 6)
    agree(sites)
    (late := Subscriber()).catch_up(sites)
    last = {n: event.kind for event in late.events for n in event.key["number"].split("/")}
    assert "withdrawn" not in (last["1"], last["2"])


def test_the_same_bytes_that_were_saved_behind_a_cut_come_once_though_the_first_have_expired():
    orca, lynx = Site("orca"), Site("lynx")
    orca.save(1, 1, members=[0])
    lynx.save(1, 2)
    lynx.find_equal(orca, 1, [0])
    orca.apply(Expire(2e9))
    agree([orca, lynx])
    (late := Subscriber()).catch_up([orca, lynx])
    told = [(event.key["number"], event.site, event.expired) for event in late.events]
    assert told == [("1", "lynx", False), ("2", "lynx", False)]


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_move_of_format_4_is_no_news_though_its_step_was_once_noted_as_rivalled(
    upgraded, monkeypatch
):
    read_copies_as_format_4(monkeypatch)
    sites = orca, lynx = Site("orca", version=4), Site("lynx", version=4)

    def hide(kind, now):
        saved = orca.holds(1)
        fields = (FieldSelection(saved.stream.name, ((saved.sequence,) * 2,), frozenset([0, 1])),)
        order = Withdrawal(kind, "orca", str(orca.view.mark()), fields, "")
        orca.apply(AddFacts(RunRecord(RUN, withdrawals={"orca": (order,)}), "orca", now))

    orca.save(1, 1)
    hide("superseded", 2)
    orca.save(1, 2)
    lynx.copy_from(orca, 1, 3)
    (live := Subscriber()).catch_up([orca])
    orca.apply(NoteRivals(NAME, "lynx", Moments.of([(DAY, 0)]).pack()))
    hide("withdrawn", 4)
    agree(sites)
    for site in sites if upgraded else ():
        site.upgrade()
    for events in *heard_in_each_order(*sites), live.catch_up(sites):
        assert [kind for kind, *_ in events] == ["step", "withdrawn", "step"]


@pytest.mark.parametrize(("last", "kind"), [(4, "step"), (6, "backfill")])
def test_a_reinstatement_at_two_sites_comes_in_the_order_of_its_steps(last, kind):
    sites = orca, lynx = Site("orca"), Site("lynx")
    for day in range(1, last + 1):
        sites[day % 2].save(day, day)
    for site in sites:
        site.withdraw(range(1, 5), 7)
    orca.reinstate(range(1, 5), 8)
    lynx.reinstate(range(1, 5), math.nextafter(8, 9))
    for events in heard_in_each_order(orca, lynx):
        assert [event[:2] for event in events[-4:]] == [(kind, date(d)) for d in range(1, 5)]


@pytest.mark.parametrize(("version", "skew"), [(5, 0), (5, 20), (5, -20), (4, 0)])
def test_a_reinstatement_comes_in_order_though_a_site_has_an_unheard_step_before_it(version, skew):
    sites = orca, lynx = Site("orca", skew, version=version), Site("lynx", version=version)
    orca.save(1, 101)
    lynx.save(2, 102)
    steps = orca.step(1) + lynx.step(2)
    for site in sites:
        site.withdraw([1, 2], 103)
    agree(sites)
    resumed = {limit: Subscriber() for limit in (1, 1000)}
    for subscriber in resumed.values():
        subscriber.catch_up(sites)
    orca.save(3, 104)
    if version < 5:
        for site in sites:
            site.reinstate([1, 2], 105)
    else:
        lynx.give("reinstated", steps, 105)
    agree(sites)
    for limit, subscriber in resumed.items():
        days = [day for _, day, _ in subscriber.catch_up(sites, limit)[4:]]
        assert days == [date(3), date(1), date(2)]


@pytest.mark.parametrize(("shared", "kept"), [(False, 32), (True, 40)])
def test_only_a_run_at_several_sites_keeps_the_time_of_every_change(shared, kept):
    orca, lynx = Site("orca"), Site("lynx")
    lynx.save(0, 1)
    if shared:
        orca.hear(lynx)
    for day in range(1, 41):
        orca.save(day, day)
    assert sum(bool(orca.view.stamps(NAME).of(number)[0]) for number in range(1, 41)) == kept


@pytest.mark.parametrize(
    "ahead",
    [((3, 3), (3, 3)), ((5, 6), (2, 3)), ((4, 3),), tuple((n, n) for n in range(2, 10**6, 9))],
    ids=["repeated", "unsorted", "backwards", "huge"],
)
def test_a_position_that_no_subscriber_can_reach_is_refused(ahead):
    with pytest.raises((BadRequest, TooLarge)):
        Position.parse(Position(0, {"orca": {NAME: Bookmark(0, ahead)}}).text())


def test_a_bookmark_is_the_set_of_the_numbers_added_to_it():
    dice, bookmark, heard = random.Random(1), Bookmark(), set()
    for number in dice.choices(range(1, 40), k=150):
        bookmark, heard = bookmark.adding(number), heard | {number}
        assert bookmark.is_in_order and heard == set(filter(bookmark.has, range(1, 42)))
        assert bookmark.unheard(41).tolist() == sorted(set(range(1, 42)) - heard)


def test_a_copy_is_not_announced_when_its_source_site_leaves():
    orca, lynx, subscriber = Site("orca"), Site("lynx"), Subscriber()
    orca.save(1, 1)
    subscriber.catch_up([orca, lynx])
    lynx.copy_from(orca, 1, 2)
    assert len(subscriber.catch_up([lynx])) == 1
    assert Subscriber().catch_up([lynx]) == [("step", date(1), "lynx")]
