"""Which sites a correction concerns, and what it asks them. No I/O."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable

from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.simulations.answering import known_writers
from cubelake.gateway.simulations.calls import Key, Run
from cubelake.gateway.simulations.comparing import Elsewhere
from cubelake.gateway.simulations.outlasting import Keys
from cubelake.gateway.writing.fields import UploadedField
from cubelake.model.field import Variable
from cubelake.model.moments import Moments


def check_answered(view: View, runs: Collection[Run], others: Elsewhere) -> None:
    """Only a holder knows which bytes it has for a key, and until when."""
    heard_of = others.writers.intersection(others.silent)
    if sites := sorted(heard_of.union(known_writers(view, runs, others.silent))):
        raise Unavailable(
            f"nothing was corrected, since {', '.join(sites)} cannot be asked, and may hold the old"
            " fields: try again later"
        )


def keys_of(view: View, runs: dict[Run, list[UploadedField]], left_out: set[Key]) -> list[Keys]:
    return [
        Keys(run.project, variables, moments.pack())
        for run, fields in runs.items()
        for variables, moments in by_moments(view, {one.key for one in fields} - left_out)
    ]


def by_moments(view: View, keys: Iterable[Key]) -> list[tuple[list[Variable], Moments]]:
    """Puts the variables that have the same moments together."""
    alike = defaultdict(list)
    for number, own in itertools.groupby(sorted(keys), lambda key: key[0]):
        alike[tuple(moment for _, moment in own)].append(view.variable(number))
    return [(variables, Moments.of(moments)) for moments, variables in alike.items()]
