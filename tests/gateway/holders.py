"""Real catalogs that copy and release fields, and obey orders for the whole lake."""

import itertools
from collections import defaultdict

from cubelake.catalog import records
from cubelake.catalog.runs import same_bytes
from cubelake.gateway.subscriptions.naming import hash_of
from cubelake.model.moments import DAY
from cubelake.runs.orders import Order, fields_of
from cubelake.runs.record import FieldSelection, RunRecord
from tests.simulations import paper
from tests.simulations.paper import NAME, RUN


class Holder(paper.Site):
    _copies = None

    def __init__(self, *facts, **named):
        super().__init__(*facts, **named)
        self.apply(records.BeginEra(1))

    def apply(self, record):
        if self._copies and isinstance(record, records.Commit):
            (append,), is_traced = record.appends, self.view.format >= 5
            copies = (records.CopiedFields(append.after + 1, *one) for one in self._copies)
            append.copies, record.copied = list(copies) * is_traced, not is_traced
        return super().apply(record)

    def version(self, day, member):
        saved = self.holds(day, member)
        return saved.stream.version(member, saved.sequence) if self.view.format >= 5 else None

    def save_copy(self, day, now, versions, **terms):
        """Takes the version of each member."""
        members = defaultdict(set)
        for member, version in versions.items():
            members[version].add(member)
        self._copies = [(frozenset(own), version) for version, own in members.items()]
        self.save(day, now, members=sorted(versions), **terms)
        self._copies = None

    def copy_from(self, source, day, now, **terms):
        self.save_copy(day, now, {n: source.version(day, n) for n in (0, 1)}, **terms)

    def release(self, day, now, members=(0, 1)):
        saved = {member: self.holds(day, member) for member in members}
        fields = (
            FieldSelection(one.stream.name, ((one.sequence, one.sequence),), frozenset([member]))
            for member, one in saved.items()
        )
        steps = [
            records.Lengthen(s.stream.name, s.sequence, s.sequence, 1e9) for s in saved.values()
        ]
        assert self.apply(records.Release(tuple(fields), str(self.view.mark()), now, steps))

    def give(self, kind, versions, now):
        """Takes an order for the whole lake. `versions` are by member and day."""
        named = ((self.view.variable(n), (day * DAY, 0), v) for (n, day), v in versions)
        rank = 1 + max((one.rank for own in self.record.orders.values() for one in own), default=0)
        order = Order(kind, fields_of(named), "wrong", rank=rank)
        if order.fields:
            facts = RunRecord(RUN, orders={self.name: (order,)})
            self.apply(records.AddFacts(facts, self.name, now + self.skew))

    def step(self, day):
        """Returns the versions of its fields, as `give` takes them."""
        return [((member, day), self.version(day, member)) for member in (0, 1)]

    def find_equal(self, other, day, members=(0, 1)):
        pairs = (
            (hash_of(self.view.variable(n)), self.version(day, n), other.version(day, n))
            for n in members
        )
        self.apply(records.NoteSameBytes(NAME, same_bytes.grouped(pairs)))


def agree(sites):
    """A site that hears of an upload may state what it found, which is news again."""
    for _ in range(2):
        if any(site.record.seen != sites[0].record.seen for site in sites):
            for site, other in itertools.product(sites, sites):
                site.hear(other)
    assert all(site.record.seen == sites[0].record.seen for site in sites), "not in two exchanges"
