"""Whether a copy may be committed, and which versions its fields keep. No I/O.

The fields were listed at their site, and this site has since learnt all that the record said there.
If they still stand when that site knows all that this one does, no attempt or order that is known
here has touched them. If they have expired there, the record itself must show that. An attempt or
order that comes later hides them here too.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from cubelake.catalog.records import Append, CopiedFields
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.ingest.fields import UploadedField, key_of
from cubelake.gateway.runs.calls import Key, Run
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.model.field import GRID_FILE_KEY
from cubelake.model.moments import Moments
from cubelake.runs.attempts import claims_in
from cubelake.runs.orders import Version, apart_from, fields_of, hidden
from cubelake.runs.record import RunRecord, given_between, is_behind


class OriginalGone(Unavailable):
    """It has been hidden since it was listed, so the copy must be planned again."""


class Original(NamedTuple):
    site: str
    version: Version
    records: list[RunRecord]  # as that site had them when it listed the field
    rivals: tuple[str, ...] = ()  # the sites that it knew to have other bytes for the step


def still_stand(
    view: View,
    runs: dict[Run, list[UploadedField]],
    originals: dict[UploadedField, Original],
    others: Elsewhere,
) -> bool:
    """Returns False if this site has learnt more since it asked. Raises if any field is hidden."""
    for run, fields in runs.items():
        standing, gone = set(), defaultdict(list)
        for one in fields:
            site, version, *_ = originals[one]
            _refuse_unasked_rivals(view, one, originals[one], others)
            if site in others.silent:
                raise Unavailable(f"{site} cannot be reached")
            if others.versions.get((one.key, site)) == version:
                _refuse_other_bytes(view, one, originals[one], others)
                standing.add(site)
            else:
                gone[site].append(one)
        for site, own in gone.items():
            if _may_be_hidden(view, run, {one: originals[one] for one in own}):
                raise OriginalGone(f"{key_of(view, own[0])} went from {site} during the copy")
        known = view.record(run.of_record).seen
        if any(is_behind(others.seen[run, site], known) for site in standing):
            return False
    return True


def lack_hidings(view: View, others: Elsewhere) -> bool:
    """Whether any site answered before it knew of a change that may hide or show its versions."""
    records = ((view.record(run.of_record), seen) for (run, _), seen in others.seen.items())
    return any(
        is_behind(seen, record.urgent) or given_between(record.orders, seen, record.seen)
        for record, seen in records
    )


def _refuse_unasked_rivals(
    view: View, one: UploadedField, original: Original, others: Elsewhere
) -> None:
    """This site would serve the copy as if it had no rival. Those that answer are compared."""
    for site in original.rivals:
        is_another = others.versions.get((one.key, site), original.version) != original.version
        if site in others.silent or (is_another and site not in others.digests.get(one.key, ())):
            raise Conflict(
                f"{key_of(view, one)} cannot be copied, since {site} holds other bytes for that"
                " step. Withdraw one of the two, with `site`, once it is back in service"
            )


def _refuse_other_bytes(
    view: View, one: UploadedField, original: Original, others: Elsewhere
) -> None:
    """A field that its site has lost has a digest only if a checksum can tell."""
    digests, saved = others.digests.get(one.key, {}), view.locate(*one.key)
    # A new field is compared with every site's later, as any upload's is.
    differing = (name for name, own in digests.items() if own != one.digest and not one.address)
    digest = digests.get(site := min(differing, default=original.site))
    is_copy = not saved or saved.stream.version(one.variable, saved.sequence) == original.version
    if digest != one.digest and (digest or not is_copy):
        raise Conflict(
            f"{site} {'holds' if digest else 'may have had'} other bytes for"
            f" {key_of(view, one)} than this site: withdraw one of the two, with `site`"
        )


def _may_be_hidden(view: View, run: Run, fields: dict[UploadedField, Original]) -> bool:
    """Whether an order names any of one site's fields, or an attempt has since claimed its step."""
    listed = next(iter(fields.values())).records
    now, then = view.record(run.of_record), next(one for one in listed if one.run.name == run.name)
    if given_between(now.withdrawals, then.seen, now.seen):
        return True
    times = Moments.of(sorted({one.moment for one in fields}))
    if _claims_on(now, times) != _claims_on(then, times):
        return True
    named = fields_of(
        (view.variable(f.variable), f.moment, one.version) for f, one in fields.items()
    )
    by_orders = hidden(view.orders(run.name), *times.ends())
    return apart_from(named, by_orders["withdrawn"] + by_orders["superseded"]) != list(named)


def _claims_on(record: RunRecord, moments: Moments) -> int:
    """Counts each claim once for each of the steps that it spans. Claims only grow."""
    claims, times = claims_in(record.claims), moments.sortable()
    spanned = times.searchsorted(claims["last"], "right") - times.searchsorted(claims["first"])
    return int(spanned.sum())


def vouched(lost: Mapping[Key, Saved], others: Elsewhere) -> set[Key]:
    """Returns the keys of those lost fields of which another site has a sound copy."""
    return {
        key
        for key, saved in lost.items()
        for site in others.digests.get(key, ())
        if (version := others.versions.get((key, site)))
        and version == saved.stream.version(key[0], saved.sequence)
    }


def versions_copied(
    view: View, originals: Mapping[UploadedField, Original]
) -> dict[Key, Version | None]:
    """Each site keeps its own grid files, so a copy of one is not tied to its original."""
    return {
        one.key: None if GRID_FILE_KEY in view.variable(one.variable).key else original.version
        for one, original in originals.items()
    }


def versions_kept(keys: Iterable[Key], others: Elsewhere) -> dict[Key, Version | None]:
    """Returns the version under which other sites serve each of these keys, if they tell it."""
    found = dict[Key, Version | None].fromkeys(keys)
    for (key, site), version in sorted(others.versions.items(), key=_preference, reverse=True):
        if key in found and site in others.digests[key]:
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
