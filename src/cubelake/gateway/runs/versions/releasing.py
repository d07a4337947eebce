"""`release`: other sites verify and keep their copies, and one site then frees its own.

See catalog/rules/releasing.py for why releases that race never free the last copy.
"""

import asyncio
import functools
import itertools
from collections import defaultdict
from operator import attrgetter

from cubelake.catalog.records import Correction, Keep, NoteSameBytes, Release
from cubelake.catalog.runs import same_bytes
from cubelake.errors import BadRequest, Conflict, Forbidden, NotFound, Unavailable
from cubelake.gateway.replication.grid_files import DigestGridFile
from cubelake.gateway.runs.access import require_owner
from cubelake.gateway.runs.amending import Target, described
from cubelake.gateway.runs.calls import Place, Tell
from cubelake.gateway.runs.selecting import selections_of
from cubelake.gateway.runs.spreading import Spreader
from cubelake.gateway.runs.versions import table
from cubelake.gateway.runs.versions.calls import DigestFields, LogMove
from cubelake.gateway.runs.versions.gathering import DIGESTS_A_CALL, Gathered, Gatherer
from cubelake.gateway.runs.versions.table import Copy, Row, live
from cubelake.membership.nodes import Nodes
from cubelake.protocol.api import Released
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import all_of, answers_from
from cubelake.security.tokens import Identity

TRIES = 8
BYTES_A_CALL = 256 << 20  # that a site reads to verify them, unless one field has more
LEAST_READ_RATE = 20e6  # bytes a second
Pair = tuple[Copy, Copy]  # one that is released, and the one that is kept in its place


class Releaser:
    def __init__(self, nodes: Nodes, gatherer: Gatherer, spreader: Spreader) -> None:
        self._nodes, self._gatherer, self._spreader = nodes, gatherer, spreader

    async def release(
        self, target: Target, caller: Identity | None, done: Released, *, dry_run: bool
    ) -> None:
        """Keeps `done` up to date. Nothing is released unless all of it is."""
        if len(sites := self._gatherer.sites_named(target)) != 1:
            raise BadRequest("a release frees one site's copy: name that with `site`")
        (done.site,), verifier = sites, Verifier(self._gatherer, done)
        for tries in range(1, TRIES + 1):
            found = await self._gatherer.gather(target.steps, {done.site: None}, needs_all=False)
            named = [one for row in found.rows for one in row.named]
            if not any(one.expires or one.holding.state == "released" for one in named):
                raise NotFound(f"{done.site} has no live {described(target.steps)}")
            await require_owner(self._spreader, found.runs, caller, is_local=True)
            target.permit(done.site)
            pairs = await verifier.find_keepers(found)
            for site in sorted({kept.site for own, kept in pairs if kept.expires < own.expires}):
                _permit_extension(target, site)
            began = runtime().monotonic()
            if dry_run or not pairs or await self._hand_over(done.site, found, pairs):
                done.simulations = sorted({one.holding.source for one in named})
                _finish(done, pairs)
                return
            # Two releases that rely on each other both come here, and one must get ahead.
            took = runtime().monotonic() - began
            await asyncio.sleep(took * runtime().random.uniform(0, 4 * 2**tries))
        raise Unavailable("nothing was released, since those fields kept changing: try again")

    async def _hand_over(self, site: str, found: Gathered, pairs: list[Pair]) -> bool:
        by_keeper, calls = defaultdict[str, list[Copy]](list), []
        for own, kept in pairs:
            by_keeper[kept.site].append(kept._replace(expires=own.expires))
        for keeper, copies in by_keeper.items():
            keep = Keep(
                table.selections_of(copies), found.found_at[keeper], table.expiries_of(copies)
            )
            keep.correction = _unconfirmed(found, [one for one in pairs if one[1].site == keeper])
            calls.append(self._gatherer.ask(keeper, LogMove(keep)))
        notes = _notes(pairs)
        calls += (self._gatherer.ask(keeper, LogMove(note)) for keeper, note in notes)
        if not all(await all_of(calls)):
            return False
        for keeper in by_keeper:  # Its readers must go on hearing of a rival that is silent.
            if rivals := [note for note in found.rivals if note.site != keeper]:
                await self._gatherer.ask(keeper, Tell(rivals=rivals))
        released = [own for own, _ in pairs]
        fields = table.selections_of(released)
        release = Release(
            fields, found.selected_at[site], self._nodes.now(), table.expiries_of(released)
        )
        return await self._gatherer.ask(site, LogMove(release))


class Verifier:
    """Has other sites read their copies. It remembers the sound ones from one try to the next."""

    def __init__(self, gatherer: Gatherer, done: Released) -> None:
        self._gatherer, self._done = gatherer, done
        self._sound: set[tuple[str, Place]] = set()

    async def find_keepers(self, found: Gathered) -> list[Pair]:
        """Pairs each named field that can be read with a sound copy at another site, or raises."""
        silent, pairs = set(self._gatherer.sites) - found.found_at.keys(), []
        waiting = {own: _others(row, own) for row in found.rows for own in live(row.named, "shown")}
        await self._drop_misplaced(found, waiting)
        while waiting:
            if lone := [own for own, others in waiting.items() if not others]:
                raise _refusal(lone[0], silent)
            tried = [(own, others.pop()) for own, others in waiting.items()]
            await self._verify([kept for _, kept in tried], silent)
            for own, kept in tried:
                if self._sound.issuperset((kept.site, place) for place in kept.places):
                    pairs.append((own, kept))
                    del waiting[own]
        return pairs

    async def _drop_misplaced(self, found: Gathered, keepers: dict[Copy, list[Copy]]) -> None:
        """A copy is of no use at a site that cannot place its cells as the releasing site does."""
        for run, grid in found.grids:
            own = [one for one in keepers if one.holding.run.name == run and keepers[one]]
            sites = sorted({copy.site for one in own for copy in (one, *keepers[one])})
            ask = functools.partial(self._gatherer.ask, call=DigestGridFile(grid, [run]))
            if not (own and (digest := await ask(own[0].site))):
                continue
            digests = await answers_from(sites, ask)
            for one in own:
                alike = [copy for copy in keepers[one] if digests.get(copy.site) == digest]
                if not alike:
                    raise _misplaced(one, keepers[one][0].site, grid.name, {*sites} - {*digests})
                keepers[one] = alike

    async def _verify(self, copies: list[Copy], silent: set[str]) -> None:
        """Adds the sites that fail to `silent`."""
        unread = defaultdict[str, list[Place]](list)
        for one in copies:
            unread[one.site] += (at for at in one.places if (one.site, at) not in self._sound)
        self._done.left = sum(map(len, unread.values()))
        size = max(1, *(one.holding.field_bytes for one in copies))
        most = max(1, min(DIGESTS_A_CALL, BYTES_A_CALL // size))
        for site, places in unread.items():
            places.sort(key=attrgetter("stream", "variable"))  # as they are sealed
            for some in (places[at : at + most] for at in range(0, len(places), most)):
                call, seconds = DigestFields(some, verify=True), len(some) * size / LEAST_READ_RATE
                try:
                    digests = await self._gatherer.ask(site, call, 2.0 + seconds)
                except Unavailable:
                    silent.add(site)
                    break
                self._sound.update((site, at) for at in itertools.compress(some, digests))
                self._done.verified, self._done.left = len(self._sound), self._done.left - len(some)


def _others(row: Row, own: Copy) -> list[Copy]:
    """Returns the other sites' copies of its bytes. The one that lasts longest comes last."""
    others = (one for one in live(row.copies, "shown") if one.site != own.site)
    alike = (one for one in others if one.holding.run == own.holding.run and row.are_same(one, own))
    return sorted(alike, key=attrgetter("expires", "site"))


def _unconfirmed(found: Gathered, pairs: list[Pair]) -> Correction | None:
    """The kept copies of corrections and held steps, which have yet to learn their whole expiry."""
    listed = [one for correction in found.corrections for one in correction.fields]
    places = [
        there
        for own, kept in (pairs if listed else ())
        for here, there in zip(own.places, kept.places, strict=True)
        if any(map(here.is_in, listed))
    ]
    if not places:
        return None
    return Correction(runtime().random.getrandbits(63), selections_of(places), (), 0.0)


def _notes(pairs: list[Pair]) -> list[tuple[str, NoteSameBytes]]:
    """Tells keepers of other versions that the bytes are equal, which none can find out later."""
    equal = defaultdict[tuple[str, str], list[same_bytes.Pair]](list)
    for own, kept in pairs:
        for code in kept.codes if own.version != kept.version else ():
            pair = same_bytes.hash_for(code), kept.version, own.version
            equal[kept.site, kept.holding.source].append(pair)
    return [
        (site, NoteSameBytes(name, same_bytes.grouped(own))) for (site, name), own in equal.items()
    ]


def _permit_extension(target: Target, site: str) -> None:
    try:
        target.permit(site)
    except Forbidden as error:
        raise Forbidden(
            f"nothing was released, since {site}'s copy expires sooner, and {error}. Ask a writer"
            " there to `extend` it"
        ) from None


def _misplaced(own: Copy, keeper: str, grid: str, silent: set[str]) -> Conflict | Unavailable:
    if silent:
        return _refusal(own, silent)
    return Conflict(
        f"nothing was released, since {keeper} does not have {own.site}'s grid file for {grid}."
        " Use `copy` again, or give both sites the same one with `cubelake ingest --grid FILE`"
    )


def _refusal(lone: Copy, silent: set[str]) -> Conflict | Unavailable:
    if silent:
        return Unavailable(
            f"nothing was released, since only {', '.join(sorted(silent))} may have another sound"
            f" copy of {lone}, and cannot be asked: try again later"
        )
    return Conflict(
        f"nothing was released, since no site but {lone.site} has a sound copy of every field in"
        f" {lone}. Use `copy` first, or `withdraw` with `free` if it is no longer wanted"
    )


def _finish(done: Released, pairs: list[Pair]) -> None:
    done.released = table.summarize(own for own, _ in pairs)
    done.steps = sum(one.steps for one in done.released)
    done.fields = sum(one.fields for one in done.released)
    done.kept_at, done.left, done.finished = sorted({kept.site for _, kept in pairs}), 0, True
