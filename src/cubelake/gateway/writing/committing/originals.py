"""Whether a copy may be committed: its originals must still stand. No I/O.

The fields were listed at their site, and this site has since learnt all that the record said there.
If they still stand when that site knows all that this one does, no attempt or order that is known
here has touched them. A later one hides them here too (see simulations/copies.py).
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from cubelake.catalog.records import Append, CopiedFields
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.simulations.calls import Key, Place, Run
from cubelake.gateway.simulations.comparing import Elsewhere
from cubelake.gateway.writing.fields import UploadedField, key_of
from cubelake.simulations.record import is_behind
from cubelake.simulations.versions import Version


class OriginalGone(Unavailable):
    """It has expired or been hidden since it was read, so the copy must be planned again."""


class Original(NamedTuple):
    site: str
    place: Place


def still_stand(
    view: View,
    runs: dict[Run, list[UploadedField]],
    originals: dict[UploadedField, Original],
    others: Elsewhere,
) -> bool:
    """Returns False if this site has learnt more since it asked. Raises if any field is gone."""
    for run, fields in runs.items():
        for one in fields:
            site, place = originals[one]
            if site in others.silent:
                raise Unavailable(f"{site} cannot be reached")
            if others.places.get((one.key, site)) != place:
                raise OriginalGone(f"{key_of(view, one)} went from {site} during the copy")
            digest = others.digests.get(one.key, {}).get(site)
            if digest and digest != one.digest:  # A lost field has one only if a checksum can tell.
                raise Conflict(
                    f"{site} holds other bytes for {key_of(view, one)} than this site: withdraw"
                    " one of the two, with `site`"
                )
        known = view.record(run.of_record).seen
        if any(is_behind(others.seen[run, site], known) for site in _sites(fields, originals)):
            return False
    return True


def _sites(fields: Sequence[UploadedField], originals: dict[UploadedField, Original]) -> set[str]:
    return {originals[one].site for one in fields}


def versions_kept(keys: Iterable[Key], others: Elsewhere) -> dict[Key, Version | None]:
    """Returns the version under which other sites serve each of these keys, if they tell it."""
    found = dict[Key, Version | None].fromkeys(keys)
    for (key, _), version in sorted(others.versions.items(), key=_preference, reverse=True):
        if key in found:
            found[key] = version
    return found


def _preference(held: tuple[object, Version]) -> tuple[bool, Version]:
    """Several sites may have saved the same bytes unseen by each other."""
    return held[1].origin.untraced, held[1]


def note_copies(
    appends: list[Append],
    steps: Mapping[tuple[str, int], list[UploadedField]],
    copies: Mapping[Key, Version | None],
) -> None:
    """Gives the new fields that are copies the versions of their originals."""
    for append in appends if copies else ():
        for sequence in range(append.after + 1, append.after + 1 + len(append.expires)):
            fields, by_version = steps[append.stream, sequence], defaultdict(list)
            for one in (one for one in fields if one.key in copies):
                by_version[copies[one.key]].append(one.variable)
            append.copies += [
                CopiedFields(sequence, frozenset(own) if len(own) < len(fields) else None, version)
                for version, own in by_version.items()
            ]
