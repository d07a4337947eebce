"""Which withdrawn fields a reinstatement must leave, and why. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from cubelake.gateway.runs.mixed_steps import SentTogether, StepContents
from cubelake.gateway.runs.versions import table
from cubelake.gateway.runs.versions.table import Copy, Row
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Left, LeftReason
from cubelake.runs.versions import Version

Field = tuple[int, Moment, Version]  # by its variable's code
_NOTES: dict[LeftReason, str] = {
    "expired": "they have expired",
    "superseded": "a restart has covered them, or their keys were saved again",
    "rival": "another version is readable, or was withdrawn later. Withdraw that, and give `site`",
    "mixed": "their steps would mix two attempts. Withdraw the other attempt's fields first",
}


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
