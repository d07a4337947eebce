"""A reinstatement must not give a period twice. See catalog/runs/twins.py."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from cubelake.catalog.runs.twins import shared_by_twins
from cubelake.catalog.view import View
from cubelake.errors import Conflict
from cubelake.gateway.runs.answering import has_run
from cubelake.gateway.runs.calls import Run
from cubelake.gateway.runs.versions.calls import FindHoldings, Twin
from cubelake.gateway.runs.versions.table import Copy
from cubelake.model.field import Variable, key_text
from cubelake.model.moments import Moment, Moments
from cubelake.runs.orders import code_of


def readable_twins(view: View, call: FindHoldings) -> Iterator[Twin]:
    twins = {code_of(own): found for own in call.stated if (found := view.twins_of(own))}
    asked = defaultdict[int, set[Moment]](set)
    for (name, project), codes, packed in call.keys if twins else ():
        if has_run(view, Run(name, None, project)):
            for twin in (twin for code in codes for twin in twins.get(code, ())):
                asked[twin].update(Moments.unpack(packed).pairs())
    for twin, moments in sorted(asked.items()):
        if held := [moment for moment in sorted(moments) if view.locate(twin, moment)]:
            yield view.variable(twin), Moments.of(held).pack()


def refuse_twins(coming_back: Iterable[Copy], stated: list[Variable], twins: list[Twin]) -> None:
    variables = {code_of(own): (own, shared_by_twins(own)) for own in stated}
    taken = {}
    for twin, packed in twins:
        shared = shared_by_twins(twin)
        taken.update({(shared, moment): twin for moment in Moments.unpack(packed).pairs()})
    for copy in coming_back if stated else ():
        for own, shared in (variables[code] for code in sorted(variables.keys() & copy.codes)):
            if (other := taken.setdefault((shared, copy.moment), own)).key != own.key:
                raise Conflict(
                    f"nothing was reinstated, since {key_text(own.key_at(*copy.moment))} is the"
                    f" same field as {key_text(other.key_at(*copy.moment))}. Only one can be"
                    " readable: name it in the selector, and withdraw the other"
                )
