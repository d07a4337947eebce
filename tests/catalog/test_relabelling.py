"""Fields change variable, and nothing else about them changes."""

from random import Random

import pytest

from cubelake.catalog import applying as rules
from cubelake.catalog import records as r
from cubelake.catalog.state.indexed import State
from cubelake.gateway.ingest.committing.steps import appends_for
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.model.field import Variable
from cubelake.model.slices import expand
from cubelake.query import parse_request

STEPS, OLD, ALL = 30, range(4), range(7)


def variable(number):
    return Variable({"param": "167", "gridspec": f"g{number}"}, ("date", "time"))


def moment(sequence):
    return 86400 * sequence, 0


def stored(random):
    """A state with gaps, expired steps and a reclaimed volume, and each field's address."""
    state, addresses, depths = State(), {}, {}
    rules.apply(state, r.Define([variable(number) for number in ALL], []))
    for _ in range(3):
        rules.apply(state, r.Open(["node"], "gateway", 1))
    for sequence in range(1, STEPS + 1):
        volume, fields = 1 + (sequence - 1) // 10, []
        for number in (n for n in OLD if n < 2 or random.random() < 0.6):
            depths[volume, number] = depths.get((volume, number), -1) + 1
            addresses[number, sequence] = address = volume, number, depths[volume, number]
            fields.append(UploadedField(number, "s", moment(sequence), address, 1, None))
        appends = appends_for({("s", sequence): fields}, sequence)
        assert rules.apply(state, r.Commit(appends, [], {volume: len(fields)}))
    for record in (r.Expire(12), r.Close([1, 2, 3]), r.Drop(1), r.Upgrade(2)):
        assert rules.apply(state, record)
    return state, addresses


@pytest.mark.parametrize("seed", range(30))
def test_every_field_is_found_at_its_address_under_its_new_variable(seed):
    random = Random(seed)
    state, addresses = stored(random)
    changes = []
    for number in random.sample(OLD, random.randint(1, 3)):
        firsts = sorted(random.sample(range(1, STEPS), random.randint(1, 3)))
        becomes = [random.choice([number, 4, 5, 6]) for _ in firsts]
        changes.append(r.Relabelling(number, firsts, becomes))
        for sequence in range(1, STEPS + 1):
            target = becomes[max(sum(first <= sequence for first in firsts) - 1, 0)]
            if (number, sequence) in addresses and (target, sequence) not in addresses:
                addresses[target, sequence] = addresses.pop((number, sequence))
    record = r.Relabel("s", (0, STEPS), None, changes)
    assert rules.apply(state, record) and not rules.apply(state, record)

    live = {key: address for key, address in addresses.items() if key[1] > 12}
    for held in (state, State(packed=state.pack())):
        saved = {(n, s): held.locate(n, moment(s)) for n in ALL for s in range(1, STEPS + 1)}
        assert {key: own.address for key, own in saved.items() if own and own.address} == live
        assert held.searchable.match(parse_request({})) == sorted({n for n, _ in addresses})
        kept = [place for v in (2, 3) for place in expand(held.contents(v)[0]).addresses()]
        assert sorted(kept) == sorted(live.values())
        rules.apply(held, r.Expire(STEPS))
        assert held.tables.streams["s"].live_fields == 0 and not held.tables.unread
