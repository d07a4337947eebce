"""Which versions a withdrawal or a reinstatement names, and which it must leave. No I/O."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

import msgspec

from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.gateway.runs.mixed_steps import SentTogether, StepContents
from cubelake.gateway.runs.versions import table
from cubelake.gateway.runs.versions.table import Copy, Row, live
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Left, LeftReason
from cubelake.runs import doubt
from cubelake.runs.orders import OrderName, Version

Chosen = list[tuple[Row, list[Copy]]]
Field = tuple[int, Moment, Version]  # by its variable's code
_NOTES: dict[LeftReason, str] = {
    "expired": "they have expired",
    "superseded": "a restart has covered them, or their keys were saved again",
    "rival": "another version is readable, or was withdrawn later. Withdraw that, and give `site`",
    "mixed": "their steps would mix two attempts. Withdraw the other attempt's fields first",
}


def to_withdraw(rows: list[Row], sites: Collection[str], *, free: bool) -> Chosen:
    """An expired or released version is named too, since a copy of it may be on its way.

    So is a withdrawn one, which a racing call may be reinstating, and with `free` a superseded one.
    One that was reinstated or repeated since the call is not.
    """
    chosen = []
    for row in _rivals_among(rows, sites) if sites else rows:
        spared = {one.version for one in live(row.copies, "shown") if one.holding.is_recent}
        spared.update(one.version for one in row.copies if one.holding.is_repeated)
        meant = (one for one in row.named if free or one.holding.state != "superseded")
        if sites and not row.is_grid_file:
            meant = (one for one in live(meant, "shown", "withdrawn"))
        chosen.append((row, [one for one in meant if one.version not in spared]))
    return chosen


def _rivals_among(rows: list[Row], sites: Collection[str]) -> list[Row]:
    """Leaves out the fields that the other sites agree with. Raises for a step with no rival."""
    kept, rivalled, steps = [], set(), {}
    for row in rows:
        others = [one for one in live(row.copies, "shown") if one.site not in sites]
        for own in live(row.named, "shown") or live(row.named, "withdrawn")[:1]:
            steps[own.step] = own
            if row.is_grid_file or _has_rival(row, own, others):
                rivalled.add(own.step)
            elif others:
                continue
            elif own.holding.state == "withdrawn":  # Its rival may have been withdrawn with it.
                theirs = [one for one in live(row.copies, "withdrawn") if one.site not in sites]
                if _has_rival(row, own, theirs):
                    rivalled.add(own.step)
            kept.append(row)
    if plain := [own for step, own in steps.items() if step not in rivalled]:
        raise BadRequest(
            f"nothing was withdrawn. `site` only chooses between rival versions, and no other site"
            f" has other bytes for {plain[0]}. To free {plain[0].site}'s copy, use `release`. To"
            " withdraw it from the whole lake, leave out `site`"
        )
    return kept


def _has_rival(row: Row, own: Copy, others: list[Copy]) -> bool:
    """Raises if that depends on bytes which cannot be read."""
    if any(row.is_rival(own, other) for other in others):
        return True
    if unread := [other for other in others if not row.are_same(own, other)]:
        site = unread[0].site
        raise Unavailable(
            f"nothing was withdrawn, since the lake cannot tell whether {site} has other bytes for"
            f" {own}: that site is in maintenance, or cannot read them. Try again once it can."
            " Or upload the right bytes with `replace`, or leave out `site` to withdraw every"
            " version"
        )
    return False


def to_reinstate(rows: list[Row], sites: Collection[str]) -> Chosen:
    chosen = [(row, _coming_back(row, sites)) for row in rows]
    if sites:
        _refuse_if_widened(chosen, sites)
    return chosen


def _coming_back(row: Row, sites: Collection[str]) -> list[Copy]:
    shown = live(row.copies, "shown")
    candidates = [
        one
        for one in live(row.named, "withdrawn")
        if not one.holding.is_recent and all(row.are_same(one, other) for other in shown)
    ]
    if not candidates:
        return []
    projects = {one.holding.run.project for one in row.copies}
    if len(projects) > 1 and any(map(doubt.is_stand_in, projects)):
        raise Unavailable("versions are compared once both sites know the run's project")
    rivals = candidates if sites else [*candidates, *filter(_is_ranked, row.copies)]
    last = max(map(_withdrawal_of, rivals))
    winners = [one for one in rivals if one.expires and _withdrawal_of(one) == last]
    is_tied = not all(row.are_same(winners[0], other) for other in winners)
    if is_tied or not (sites or shown or last.rank or _has_no_successor(row, winners[0])):
        raise Conflict(
            f"nothing was reinstated, since the lake cannot tell which version of {winners[0]} was"
            f" the last. Choose one with `site`: {', '.join(sorted({one.site for one in winners}))}"
        )
    return [one for one in candidates if winners and row.are_same(one, winners[0])]


def _withdrawal_of(copy: Copy) -> OrderName:
    assert copy.holding.hidden_by
    return copy.holding.hidden_by


def _is_ranked(copy: Copy) -> bool:
    """Before format 5, one call made an order for each site, and only their bytes tie those."""
    return copy.holding.state == "withdrawn" and bool(copy.expires or _withdrawal_of(copy).rank)


def _has_no_successor(row: Row, winner: Copy) -> bool:
    """Other sites do not know of a withdrawal from before format 5 when they save its key again."""
    return not any(
        one.holding.state != "withdrawn" or _withdrawal_of(one) > _withdrawal_of(winner)
        for one in row.copies
        if one.holding.state != "superseded" and one.site != winner.site
        if not (one.expires or one.version.origin.untraced)
    )


def _refuse_if_widened(chosen: Chosen, sites: Collection[str]) -> None:
    """Raises for a step that has no rival, and would come back at another site too."""
    rivalled = {row.named[0].step for row, _ in chosen if row.has_several_versions}
    for row, own in chosen:
        others = [one for one in live(row.copies, "withdrawn") if one.site not in sites]
        if own and others and own[0].step not in rivalled:
            raise BadRequest(
                f"nothing was reinstated. {own[0]} would come back at {others[0].site} too, and"
                " `site` only chooses between rival versions: leave it out"
            )


def mixing(copies: list[Copy], told: Mapping[str, list[SentTogether]]) -> set[Field]:
    """Returns those fields of one run's copies that would share a step with another attempt's.

    `told` is what each site has in those steps.
    """
    groups = defaultdict[tuple[str, str, Moment], list[SentTogether]](list)
    for site, one in ((site, one) for site, own in told.items() for one in own):
        for moment in () if one.is_readable else Moments.unpack(one.moments).pairs():
            groups[site, one.stream, moment].append(one)
    asked = [
        ((code, copy.moment, copy.version), one)
        for copy in copies
        for one in groups[copy.site, copy.holding.stream, copy.moment]
        for code in copy.codes & one.variables.keys()
    ]
    shown, back = StepContents(one for own in told.values() for one in own), StepContents()
    found = set[Field]()
    for (code, moment, version), one in asked:
        beside = shown.beside(one.member, moment, code)
        if any(one.senders.predate(other) or other.predate(one.senders) for other in beside):
            found.add((code, moment, version))
        else:
            back.add(one.member, moment, [code], one.senders)
    return found | {
        (code, moment, version)
        for (code, moment, version), one in asked
        if any(map(one.senders.predate, back.beside(one.member, moment, code)))
    }


def apart_from(copies: Iterable[Copy], fields: set[Field]) -> list[Copy]:
    return [
        one._replace(codes=codes)
        for one in copies
        if (codes := frozenset(own[0] for own in _fields_of(one) if own not in fields))
    ]


def explained(chosen: Iterable[tuple[Row, list[Copy]]], mixed: set[Field]) -> list[Left]:
    """`chosen` has each row with the copies that no rival keeps out."""
    left = defaultdict[LeftReason, list[Copy]](list)
    for row, own in chosen:
        for one in row.named:
            if one.holding.was_withdrawn and one.expires:
                left["superseded"].append(one)
            elif one.holding.state != "withdrawn" or one.holding.is_recent:
                continue
            elif not any(other.expires for other in row.copies if other.version == one.version):
                left["expired"].append(one)
            elif one.expires and all(other.version != one.version for other in own):
                left["rival"].append(one)
            elif mixed and one.expires and (fields := mixed.intersection(_fields_of(one))):
                left["mixed"].append(one._replace(codes=frozenset(code for code, *_ in fields)))
    return [
        Left(**msgspec.structs.asdict(one), reason=reason, note=note)
        for reason, note in _NOTES.items()
        for one in table.summarize(left[reason])
    ]


def _fields_of(copy: Copy) -> Iterator[Field]:
    return ((code, copy.moment, copy.version) for code in copy.codes)
