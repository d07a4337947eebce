"""Random commits, expiry and reclaiming, beside a dictionary with an entry for each field."""

import random

import numpy as np
import pytest

from cubelake.catalog import records
from cubelake.catalog.applying import apply_entry
from cubelake.catalog.entries import encode_entry
from cubelake.catalog.state import checkpoints
from cubelake.catalog.state.indexed import State
from cubelake.catalog.summaries.listing import list_streams, tally
from cubelake.catalog.view import View
from cubelake.gateway.ingest.committing.steps import appends_for
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.gateway.reading.planning.plan import Planner
from cubelake.model.field import GridSpec, Variable
from cubelake.model.moments import Moments, time_key
from cubelake.model.slices import expand
from cubelake.node.calls import digest_volumes
from cubelake.query import parse_request

DAY = 86400
VARIABLES = [Variable({"param": str(n), "gridspec": "g"}, ("date", "time")) for n in (1, 2, 3)]


class Site:
    def __init__(self):
        self.state, self.volume, self.next_position = State(), 0, {}
        self.columns = [0, 1, 2]
        self.apply(records.Upgrade(2))
        self.apply(records.Define(VARIABLES, [GridSpec("g", "healpix", 12)]))

    def apply(self, record):
        return apply_entry(self.state, encode_entry([record]))[0]

    def roll(self):
        self.apply(records.Close([self.volume]))
        self.volume, self.next_position = self.apply(records.Open(["n"], "g", 0)), {}

    def commit(self, steps, expires, stream="s"):
        """Steps are (base, variables). Returns each field's address, or None if refused."""
        known = self.state.tables.streams.get(stream)
        numbered, addresses = {}, {}
        for sequence, (base, variables) in enumerate(steps, (known.last if known else 0) + 1):
            for variable in variables:
                position = self.next_position[variable] = self.next_position.get(variable, -1) + 1
                address = addresses[variable, base] = (
                    self.volume,
                    self.columns[variable],
                    position,
                )
                field = UploadedField(variable, stream, (base, 0), address, 100, None)
                numbered.setdefault((stream, sequence), []).append(field)
        sizes = {self.volume: 100 * len(addresses)}
        return (
            addresses
            if self.apply(records.Commit(appends_for(numbered, expires), [], sizes))
            else None
        )

    def plan(self, request):
        plan = Planner(View(self.state), "site", parse_request(request), 10**6).plan()
        fields = expand(plan.slices.get("g", np.zeros((0, 6), int)))
        addresses = fields.addresses()
        assert fields.row.tolist() == list(range(len(fields)))
        live, expired = {}, set()
        for series in plan.site_result.series:
            variable = VARIABLES.index(series.variable)
            delivered = Moments.unpack(plan.site_result.timelines[series.timeline]).base.tolist()
            for row, base in enumerate(delivered, series.row):
                live[variable, base] = addresses[row]
            gone = Moments.unpack(plan.site_result.timelines[series.expired]).base.tolist()
            expired |= {(variable, base) for base in gone}
        return live, expired


def date(base):
    return time_key(("date",), base, 0)["date"]


@pytest.mark.parametrize("seed", range(36))
def test_plans_follow_the_model(seed):
    dice, site = random.Random(seed), Site()
    site.roll()
    live, expiry, expired, base, now = {}, {}, set(), 0, 1
    for _ in range(40):
        steps = []
        for _ in range(dice.randint(1, 6)):
            base += dice.choice([DAY // 2] * 6 + [DAY, 3 * DAY])
            steps.append(
                (base, [v for v in range(3) if v == 0 or base % DAY or dice.random() < v / 2])
            )
        expires = now + dice.choice([3, 3, 10, 100])
        snapshot, packed = site.state.snapshot(), site.state.pack()
        added = site.commit(steps, expires)
        live |= added
        expiry |= dict.fromkeys(added, expires)
        if dice.random() < 0.2:
            site.roll()
            if seed % 2:  # as when another gateway takes the stream over
                dice.shuffle(site.columns)
        if dice.random() < 0.1:
            site.next_position[0] = site.next_position.get(0, -1) + 2  # an aborted upload
        now += 1
        site.apply(records.Expire(now))
        expired |= {key for key in live if expiry[key] <= now}
        live = {key: address for key, address in live.items() if key not in expired}
        state = site.state
        assert state.tables.streams["s"].volumes_with_expired_steps() == {
            number for number in state.tables.volumes if len(state.contents(number)[1])
        }
        assert [when for when, _ in state.live_streams.above(0)] == [min(map(expiry.get, live))]
        assert state.holdings("n") == digest_volumes(state.tables.volumes)
        for number in list(site.state.tables.volumes):
            kept = set(expand(site.state.contents(number)[0]).addresses())
            assert kept == {address for address in live.values() if address[0] == number}
            assert site.apply(records.Drop(number)) == (not kept and number != site.volume)
        assert checkpoints.pack(snapshot) == packed
        if seed % 3:
            site.state = State(0, site.state.index, site.state.pack())

        first, by = dice.randrange(base // DAY + 1), dice.choice([1, 1, 2, 5])
        days = range(first, first + dice.randrange(1, 60), by)
        times = dice.choice([[0], [0, 12]])
        asked = {day * DAY + hour * 3600 for day in days for hour in times}
        dates = f"{date(days[0] * DAY)}/to/{date(days[-1] * DAY)}/by/{by}"
        assert site.plan({"date": dates, "time": times}) == (
            {key: address for key, address in live.items() if key[1] in asked},
            {key for key in expired if key[1] in asked},
        )
        stream = site.state.tables.streams["s"]
        assert list_streams("s", stream.last, [tally(stream)], ({}, {})).fields == len(live)
        for key in dice.sample(sorted(expiry), min(5, len(expiry))):
            saved = site.state.locate(key[0], (key[1], 0))
            assert (saved and saved.address) == live.get(key)


def test_the_commit_itself_refuses_a_key_that_another_stream_holds():
    site = Site()
    site.roll()
    assert site.commit([(DAY, [0]), (3 * DAY, [0])], 10)
    assert site.commit([(2 * DAY, [0]), (3 * DAY, [0, 1])], 10, stream="other") is None
    assert site.commit([(2 * DAY, [0]), (3 * DAY, [1])], 10, stream="other")


def test_a_plan_is_of_the_state_in_which_its_planner_was_made():
    site = Site()
    site.roll()
    site.commit([(DAY, [0, 1]), (2 * DAY, [0, 1])], 10)
    late, early = (Planner(View(site.state), "site", parse_request({}), 100) for _ in range(2))
    expected = early.plan()
    site.commit([(3 * DAY, [0, 2])], 20)
    site.apply(records.Expire(10))
    found = late.plan()
    assert found.site_result == expected.site_result and found.site_result.rows == {"g": 4}
    assert (found.slices["g"] == expected.slices["g"]).all()


def test_runs_of_a_forecast_share_their_schema_through_a_checkpoint():
    site = Site()
    for run in range(3):
        site.roll()
        site.commit([(run * DAY, [0, 1, 2])], 10, stream=f"run{run}")
    state = State(0, 0, site.state.pack())
    assert len({stream.schema for stream in state.tables.streams.values()}) == 1
    assert [len(stream.tracks) for stream in state.streams_of[2]] == [1, 1, 1]
    assert state.locate(2, (DAY, 0)).address == (2, 2, 0)


def test_a_surplus_copy_hides_no_missing_one():
    site = Site()
    for nodes in ("abcd", "ab", "bce"):
        site.apply(records.Open(list(nodes), "g", 0))
    assert View(site.state).missing_copies(set("abcde"), 3) == 1
    assert View(site.state).missing_copies(set("acde"), 3) == 3


def test_a_digest_follows_a_volume_that_moves():
    site = Site()
    number = site.apply(records.Open(["a", "b"], "g", 0))
    placed, mark = site.state.index, digest_volumes([number])
    assert [*map(site.state.holdings, "abc")] == [mark, mark, 0]
    site.apply(records.Close([number]))
    assert site.apply(records.Place(number, placed, ["b", "c"]))
    assert [*map(site.state.holdings, "abc")] == [0, mark, mark]


def test_a_closed_volume_takes_no_commit():
    site = Site()
    site.roll()
    site.apply(records.Close([site.volume]))
    assert site.commit([(DAY, [0])], 10) is None


def test_a_rolling_window_does_not_grow():
    site, sizes = Site(), []
    for day in range(1, 1201):
        if day % 20 == 1:
            site.roll()
        site.commit([(day * DAY, [0, 1, 2])], day + 50)
        site.apply(records.Expire(day))
        for number in View(site.state).shrunk_since(0):
            site.apply(records.Drop(number))
        sizes.append(len(site.state.pack()))
    assert np.max(sizes[-200:]) <= 1.05 * np.max(sizes[400:600])
