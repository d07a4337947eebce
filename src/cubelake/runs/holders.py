"""Which sites hold a key, as far as a run's record tells."""

from collections.abc import Iterable, Iterator

import numpy as np

from cubelake.model.arrays import Flags
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.runs import attempts, orders
from cubelake.runs.attempts import Claims, claims_in
from cubelake.runs.orders import Order
from cubelake.runs.ranking import Ranking
from cubelake.runs.record import RunRecord
from cubelake.runs.scopes import of_uploads, variable_code


def known_holders(
    record: RunRecord,
    claims: Claims,
    given: Iterable[Order],
    variables: list[Variable],
    moments: Moments,
) -> Iterator[tuple[str, Flags]]:
    """Yields the sites whose uploads made these claims, each with moments of the variables.

    It leaves out a version that a restart or one of the `given` orders is known to hide.
    """
    times, sites = moments.sortable(), {attempts.code_of(site): site for site in record.seen}
    is_near = (claims["first"] <= times.max()) & (claims["last"] >= times.min())
    if not len(claims := of_uploads(attempts.chosen(claims, is_near), record.scopes)):
        return
    ranking, given = Ranking(claims_in(record.claims), record.scopes, moments), list(given)
    keys = [(one, attempts.member_of(one), variable_code(one)) for one in variables]
    for claim in claims:
        scope, covered = record.scopes[int(claim["scope"])], attempts.covers(claim, times)
        site = scope.uploader or sites[int(claim["site"])]
        later = (one for one in given if one.stamp > claim["born"])
        # A site that superseded its own version has the next one.
        by_kind = orders.hidden(
            (one for one in later if (one.kind, one.site) != ("superseded", site)), *moments.ends()
        )
        hidden = by_kind["withdrawn"] + by_kind["superseded"]
        hidden = [one for one in hidden if scope.repeats or one.origin.site == site]
        for variable, member, code in keys:
            if member == claim["member"] and code in scope.variables:
                held = covered & (ranking.of_restarts(variable) <= claim["rank"])
                for one in (one for one in hidden if orders.code_of(variable) in one.variables):
                    held &= ~np.isin(times, one.moments.sortable())
                yield site, held
