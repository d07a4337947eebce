"""A site's account: its catalog, without all that says where its bytes lie or who may call it."""

import asyncio
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from cubelake.catalog import records as r
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.migrations.replaying import foresee, migrate
from cubelake.catalog.rules.backlogs import carry_out
from cubelake.catalog.runs.recording import take_news
from cubelake.catalog.state import checkpoints
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.rows import Account, Maintenance
from cubelake.catalog.state.tables import Tables
from cubelake.catalog.view import View
from cubelake.runs.record import RunRecord, in_turns, is_news, news_since, news_until, older_stamps


async def pack_account(catalog: Replica, digests: bytes) -> bytes:
    return await asyncio.to_thread(_pack, replace(catalog.state.snapshot(), digests=digests))


def _pack(snapshot: Tables) -> bytes:
    storage = replace(snapshot, volumes={}, staged={}, given_up={}, discarded={}, disks={})
    storage = replace(storage, backlogs={})
    return checkpoints.pack(
        replace(storage, tokens={}, kept_digests={}, accounts={}, maintenance=Maintenance())
    )


class OpenAccount:
    """What the site will hold once it has applied the changes that were made without it.

    They are applied by the catalog's own rules, but only in this gateway's memory. So the entries
    and the numbers of changes after `closed_at` mean nothing anywhere else.
    """

    def __init__(self, account: Account, generation: int) -> None:
        terms = account.in_force
        assert terms
        self._site, self._state = terms.site, State(generation, 0, b"".join(account.pieces))
        state, tables = self._state, self._state.tables
        state.index, tables.eras = max(terms.closed_at, tables.packed_at), terms.eras
        migrate(state)  # The site may have closed under an earlier release.
        self.view, self.closed_at = View(state), state.mark(terms.closed_at)
        self.last_changes = {name: row.last for name, row in tables.simulations.items()}
        self.is_altered = False  # whether any field has been hidden or shown since it closed

    async def learn(
        self, record: RunRecord, judge: Callable[[RunRecord], Awaitable[r.Learn]]
    ) -> None:
        """Takes another site's copy of a run's record. `judge` finds what a restart spares."""
        if (own := self.view.record(record.run)).lacks(older := older_stamps(record)):
            self._state.index += 1
            foresee(self._state, news_until(record, own.seen, older))
            self._note_changes()
        own = self.view.record(record.run)
        if is_news(own, news := news_since(record, own.seen)):
            # Only the site itself can answer an order that came late. See late_withdrawals.py.
            now = ((self._site, self._state.index),)
            orders = {
                site: tuple(replace(order, as_of=now, eras=()) for order in given)
                for site, given in news.orders.items()
            }
            for piece in in_turns(replace(news, orders=orders), own.seen):
                judged = await judge(piece)
                self._state.index += 1
                take_news(self._state, judged)
                self._note_changes()
            self.is_altered |= own.schedule != self.view.record(own.run).schedule and bool(
                self.view.streams_of_run(own.run.name)
            )

    def apply(self, records: list[r.Deferrable]) -> None:
        self._state.index += 1
        carry_out(self._state, records)
        self._note_changes()

    def _note_changes(self) -> None:
        self.is_altered |= any(
            self.view.last_change(stream.source) != self.last_changes.get(stream.source)
            or stream.hidings_made_by(self._state.index)
            for stream in self.view.streams_changed_since(self._state.index - 1)
        )
