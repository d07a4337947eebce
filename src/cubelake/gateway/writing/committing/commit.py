"""Makes uploaded fields visible, unless this site or another holds other bytes for their keys."""

from collections import Counter
from collections.abc import Sequence

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Commit, Restart
from cubelake.catalog.simulations.hiding import supersedes
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.calls import Run
from cubelake.gateway.simulations.comparing import Comparer, Elsewhere, Key, restarts_of
from cubelake.gateway.writing.committing.owners import Owners
from cubelake.gateway.writing.committing.restarts import (
    check_continues,
    restart_for,
    superseded_copies,
)
from cubelake.gateway.writing.committing.restoring import Restorer
from cubelake.gateway.writing.committing.staged import abandon_later, first_steps
from cubelake.gateway.writing.committing.steps import (
    Step,
    appends_for,
    lengthenings,
    number_steps,
    receipts,
)
from cubelake.gateway.writing.fields import (
    WAY_ON,
    Sorting,
    Terms,
    UploadedField,
    by_run,
    digests_of,
    key_of,
    sort_out,
)
from cubelake.membership.nodes import Nodes
from cubelake.model.slices import VOLUME
from cubelake.protocol.api import Receipt

ATTEMPTS = 20


class Committer:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        reader: FieldReader,
        comparer: Comparer,
        restorer: Restorer,
    ) -> None:
        self._catalog, self._nodes, self._reader = catalog, nodes, reader
        self._comparer, self._restorer = comparer, restorer

    async def commit(
        self,
        fields: list[UploadedField],
        terms: Terms,
        owners: Owners,
        expires: float,
        completes: Sequence[tuple[str, float]] = (),
    ) -> Receipt | None:
        """Saves the fields as steps. None if someone else settled a step of `completes`."""
        restored = set[Step]()
        alone = not (terms.supersede or self._comparer.others or self._catalog.view.restarts)
        runs = {} if alone else by_run(self._catalog.view, fields)
        runs = {r._replace(project=owners.by_keys.get(r.name, "")): own for r, own in runs.items()}
        keys = {run: [one.key for one in own] for run, own in runs.items()}
        for _ in range(ATTEMPTS):
            elsewhere = await self._comparer.look_elsewhere(keys, ahead=terms.supersede)
            seen, restarts_seen = self._catalog.view.index, len(self._catalog.view.restarts)
            owners.check(self._catalog.view)
            sorting = await sort_out(self._catalog, self._reader, fields, terms)
            restarts = await self._settle_rivalry(runs, sorting, terms, elsewhere)
            replacing = self._replace(sorting, restarts)
            for sent, lost in sorting.lost:
                await self._restorer.restore(sent, lost.address)
                restored.add((lost.stream.name, lost.sequence))
            view = self._catalog.view
            unsaved = (one for one in sorting.new if one.key not in replacing)
            if view.index != seen and any(
                view.locate(*one.key) or view.saved_by(terms.upload, *one.key) for one in unsaved
            ):
                continue  # An earlier attempt was committed while digests were read.
            if any(s not in view.staged or view.staged[s].begun != at for s, at in completes):
                return None
            steps = number_steps(view, sorting.new, terms, replacing)
            sizes: Counter[int] = Counter()
            for one in sorting.new:
                sizes[one.address[VOLUME] if one.address else 0] += one.size
            if not completes and not sizes.keys() <= view.open_volumes:
                raise Unavailable("the upload's volume was closed; send the step again")
            replayed = Counter((saved.stream.name, saved.sequence) for _, saved in sorting.replayed)
            charges = owners.charge(view, self._nodes.site, sorting.new)
            record = Commit(
                appends_for(steps, expires),
                lengthenings(view, replayed, expires),
                dict(sizes),
                completes=next(iter(completes), None),
                also_completes=list(completes[1:]),
                restarts=restarts,
                ownership=owners.for_commit(steps, charges),
                behind=any(elsewhere.is_ahead(run, own) for run, own in keys.items()),
            )
            if view.format >= 2:
                record.restarts_seen, record.at = restarts_seen, self._nodes.now()
                record.upload = terms.upload if steps else 0
            if not (steps or record.lengthen or completes):
                if len((await self._catalog.sync()).restarts) != restarts_seen:
                    continue
            elif not await self._catalog.propose(record):
                continue
            counts = replayed + Counter({step: len(members) for step, members in steps.items()})
            counts.update(sorting.gone.values())
            told = receipts(self._catalog.view, counts, {*steps, *restored})
            if restarts and replacing and not completes:
                firsts = first_steps(sorting.new, owners)
                await abandon_later(self._catalog, dict.fromkeys(firsts, record.at))
            if restarts:
                await self._comparer.tell_others(restarts_of(self._catalog.view, set(runs)))
            saved_in = {step.stream for step in told if steps and step.status == "saved"}
            sides = sorted(saved_in - {one.stream for one in fields})
            size = sum(one.size for one in fields)
            return Receipt(self._nodes.site, told, sides, len(fields), size)
        raise Unavailable("other writers kept changing the stream; send the step again")

    async def _settle_rivalry(
        self,
        runs: dict[Run, list[UploadedField]],
        sorting: Sorting,
        terms: Terms,
        elsewhere: Elsewhere,
    ) -> list[Restart]:
        """The restarts that the upload makes. Conflict if it needs one without `supersede`."""
        view = self._catalog.view
        doubled = [one for one in sorting.new if one.key in elsewhere.digests]
        alike: set[Key] = {one.key for one, _ in sorting.replayed}
        alike.update(one.key for one in sorting.gone)
        for one, digest in zip(doubled, await digests_of(self._reader, doubled), strict=True):
            rivals = [site for site, held in elsewhere.digests[one.key].items() if held != digest]
            if not rivals:
                alike.add(one.key)
            elif not terms.supersede:
                raise Conflict(
                    f"{rivals[0]} holds different bytes for {key_of(view, one)}. {WAY_ON}"
                )
        restarts = []
        for run, own in runs.items():
            keys = [one.key for one in own]
            if terms.supersede:
                site, now = self._nodes.site, self._nodes.now()
                restarts.append(
                    restart_for(view, run, keys, alike, elsewhere, site, now, terms.files)
                )
            elif view.restarts_of(run.name, run.project):
                news = {one.key: one for one in own if one.key not in alike}
                await self._refuse_old_run(run, list(news.values()), elsewhere)
        return [restart for restart in restarts if restart]

    async def _refuse_old_run(
        self, run: Run, news: list[UploadedField], elsewhere: Elsewhere
    ) -> None:
        view = self._catalog.view
        if not news:
            return
        first = min(news, key=lambda one: one.moment)
        check_continues(view, run, first.key, elsewhere)
        copies = superseded_copies(view, run, [one.key for one in news])
        if copies and await self._reader.digests(copies) == await digests_of(self._reader, news):
            raise Conflict(
                f"these bytes for {key_of(view, first)} have been superseded."
                " If they belong to the new run too, pass `supersede`"
            )

    def _replace(self, sorting: Sorting, restarts: list[Restart]) -> set[Key]:
        """Counts all fields from a restart on as new, even unchanged ones. Returns their keys."""
        view = self._catalog.view
        sent = [*sorting.new, *sorting.differing, *(one for one, _ in sorting.replayed)]
        replacing = {
            one.key
            for restart in restarts
            for one in sent
            if supersedes(restart, view.variable(one.variable), one.moment)
        }
        again = [*sorting.differing, *(one for one, _ in sorting.replayed if one.key in replacing)]
        if stuck := [one for one in again if not (one.address and one.key in replacing)]:
            raise Conflict(f"{key_of(view, stuck[0])} is saved, and cannot be superseded this way")
        sorting.new += again
        sorting.replayed = [pair for pair in sorting.replayed if pair[0].key not in replacing]
        return replacing
