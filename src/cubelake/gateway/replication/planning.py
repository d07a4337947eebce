"""Puts the sites' offers together, and cuts them into commits of whole steps. No I/O."""

from collections import defaultdict
from typing import NamedTuple

from cubelake.gateway.replication.calls import FIELDS_AN_OFFER, Offer
from cubelake.gateway.runs.calls import Place
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.model.field import GridSpec, Identity, Variable
from cubelake.model.moments import Moment, Moments
from cubelake.runs.versions import Version

COMMIT_BYTES, COMMIT_FIELDS = 128 << 20, 5000  # unless one step, or one sealed layer, has more
READ_BYTES = 32 << 20  # unless one field has more


class Wanted(NamedTuple):
    """A field, and where it is taken from."""

    moment: Moment
    variable: Variable
    identity: Identity
    grid: GridSpec
    site: str
    place: Place
    version: Version


def commits_of(offers: dict[str, Offer]) -> list[list[Wanted]]:
    """Takes offers of one simulation. A field that several sites have comes from the first.

    A commit is in the order of its steps, as a job would send it, if it fits in memory.
    """
    until = min((offer.until for offer in offers.values() if offer.until), default=None)
    steps: defaultdict[Moment, dict[Identity, Wanted]] = defaultdict(dict)
    for site, offer in offers.items():
        known = {
            n: (v, v.identity, offer.grids[v.key["gridspec"]]) for n, v in offer.variables.items()
        }
        for stream, numbers, sequences, moments, origin, logged in offer.steps:
            times, versions = Moments.unpack(moments).pairs(), (Version(origin, n) for n in logged)
            for sequence, moment, version in zip(sequences, times, versions, strict=True):
                for number in numbers if until is None or moment <= until else ():
                    place = Place(stream, sequence, number)
                    one = Wanted(moment, *known[number], site, place, version)
                    steps[moment].setdefault(one.identity, one)
    most = min(COMMIT_FIELDS, COMMIT_BYTES // field_bytes(offers))
    commits: list[list[Wanted]] = []
    for _, step in sorted(steps.items()):
        own = [*step.values()]
        if not commits or _is_full(commits[-1], own, most, offers[own[0].site].is_sealed):
            commits.append([])
        commits[-1] += own
    return [own if len(own) <= most else _by_variable(own) for own in commits]


def _is_full(commit: list[Wanted], step: list[Wanted], most: int, is_sealed: bool) -> bool:
    """One sealed field costs as much to read as its whole layer, so a commit ends with a layer."""
    layers = {
        (one.place.stream, (one.place.sequence - 1) // LAYER_ROWS) for one in (commit[-1], step[0])
    }
    count = len(commit) + len(step)
    return count > most and (not is_sealed or len(layers) > 1 or count > FIELDS_AN_OFFER)


def _by_variable(fields: list[Wanted]) -> list[Wanted]:
    return sorted(fields, key=lambda one: (one.site, one.place.variable))


def field_bytes(offers: dict[str, Offer]) -> int:
    return max(offer.field_bytes for offer in offers.values())


def reads_of(fields: list[Wanted], size: int) -> list[list[Wanted]]:
    """Keeps a variable's steps together, since sealed neighbours are read for the price of one."""
    by_site, most = defaultdict(list), max(1, READ_BYTES // size)
    for one in _by_variable(fields):
        by_site[one.site].append(one)
    return [own[at : at + most] for own in by_site.values() for at in range(0, len(own), most)]
