"""Which sites a correction concerns, and what it asks them. No I/O."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator

from cubelake.catalog.records import Correction
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.committing.steps import Step
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.gateway.runs.answering import known_writers
from cubelake.gateway.runs.calls import Key, Place, Run
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.gateway.runs.correction_expiry import REPLACED, Keys
from cubelake.gateway.runs.selecting import selections_of
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.runs.orders import code_of
from cubelake.runtime import runtime


def check_answered(view: View, runs: Collection[Run], others: Elsewhere, upload: int = 0) -> None:
    """Only a holder knows which bytes it has for a key, and until when."""
    heard_of = others.writers.intersection(others.silent)
    if sites := sorted(heard_of.union(known_writers(view, runs, others.silent))):
        if view.steps_of_upload(upload):
            raise unconfirmed(sites)
        raise Unavailable(
            f"nothing was corrected, since {', '.join(sites)} cannot be asked, and may hold the old"
            " fields: try again later"
        )


def unconfirmed(sites: list[str]) -> Unavailable:
    return Unavailable(
        f"the correction is saved, but {', '.join(sites)} did not confirm it. It takes effect there"
        " once the site can be reached. For a receipt, send it to this site again"
    )


def correction_of(
    corrected: Collection[Key],
    steps: dict[Step, list[UploadedField]],
    replayed: list[tuple[UploadedField, Saved]],
    holders: set[str],
    expires: float,
    of_attempts: bool,
) -> Correction:
    """A repeated field is part of it if it has replaced a rival."""
    places = {one.key: step for step, own in steps.items() for one in own}
    places |= {one.key: (saved.stream.name, saved.sequence) for one, saved in replayed}
    fields = selections_of(Place(*places[key], key[0]) for key in corrected if key in places)
    name = runtime().random.getrandbits(63)
    return Correction(name, fields, tuple(sorted(holders)), expires, of_attempts)


def corrected_before(
    view: View, runs: dict[Run, list[UploadedField]], replayed: dict[UploadedField, Saved]
) -> Iterator[Key]:
    """Yields the keys of the repeated fields that have replaced other bytes through this site."""
    for run, fields in runs.items():
        by_moment = defaultdict(list)
        for one in filter(replayed.__contains__, fields):
            by_moment[one.moment].append(one)
        ends = min(by_moment, default=(0, 0)), max(by_moment, default=(0, 0))
        for entry, order in view.orders_given(run.of_record, *ends):
            for named in order.fields if order.reason == REPLACED else ():
                for one in (one for at in named.moments.pairs() for one in by_moment.get(at, ())):
                    was_saved = replayed[one].sequence <= replayed[one].stream.last_at(entry)
                    if was_saved and code_of(view.variable(one.variable)) in named.variables:
                        yield one.key


def keys_of(view: View, runs: dict[Run, list[UploadedField]], corrected: set[Key]) -> list[Keys]:
    return [
        Keys(run.project, variables, moments.pack())
        for run, fields in runs.items()
        for variables, moments in by_moments(view, {one.key for one in fields} & corrected)
    ]


def by_moments(view: View, keys: Iterable[Key]) -> list[tuple[list[Variable], Moments]]:
    """Puts the variables that have the same moments together."""
    alike = defaultdict(list)
    for number, own in itertools.groupby(sorted(keys), lambda key: key[0]):
        alike[tuple(moment for _, moment in own)].append(view.variable(number))
    return [(variables, Moments.of(moments)) for moments, variables in alike.items()]
