"""Which attempt each key belongs to: the highest that has claimed it."""

from collections.abc import Hashable

import numpy as np

from cubelake.model.dating import dating_of
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.runs import attempts
from cubelake.runs.attempts import NO_NUMBER, Claims, Ranks, chosen, member_of
from cubelake.runs.scopes import Scopes, variable_code


class Ranking:
    """Ranks keys at some moments. Variables with the same claims get the very same array."""

    def __init__(self, claims: Claims, scopes: Scopes, moments: Moments) -> None:
        self._scopes, self._moments, self._times = scopes, moments, moments.sortable()
        reach = (claims["first"] <= self._times.max()) & (claims["last"] >= self._times.min())
        is_restart = attempts.is_restart(claims)
        self._claims, self._restarts = claims, np.flatnonzero(reach & is_restart)
        self._uploads = chosen(claims, reach & ~is_restart)
        self._codes = np.unique(self._uploads["scope"]).tolist()
        self._known: dict[Hashable, Ranks] = {}

    def of(self, variable: Variable) -> Ranks:
        member, scopes = member_of(variable), self._scopes
        own = variable_code(variable) if self._codes else 0
        codes = [one for one in self._codes if one not in scopes or own in scopes[one].variables]
        restarted = self.of_restarts(variable)
        if (kind := (member, id(restarted), *codes)) not in self._known:
            claims = chosen(self._uploads, attempts.has_scope(self._uploads, codes))
            ranks = attempts.ranks_at(claims, member, self._times, NO_NUMBER)
            self._known[kind] = np.maximum(ranks, restarted)
        return self._known[kind]

    def of_restarts(self, variable: Variable) -> Ranks:
        """Counts only the restarts."""
        member, claims, places = member_of(variable), self._claims, self._restarts
        told_apart = len(places) and (variable.key.get("type"), variable.axes, dating_of(variable))
        if (kind := ("restarts", member, told_apart)) not in self._known:
            self._known[kind] = ranks = np.full(len(self._times), NO_NUMBER)
            places = places[attempts.is_for(claims, member)[places]]
            while len(places) and (ranks == NO_NUMBER).any():
                highest = claims["rank"][places].argmax()
                claim, places = claims[places[highest]], np.delete(places, highest)
                if restart := self._scopes[int(claim["scope"])].restart:
                    covered = restart.covers(variable, self._moments)
                    ranks[covered & (ranks == NO_NUMBER)] = claim["rank"]
        return self._known[kind]

    def of_steps(self, member: int) -> Ranks:
        """Returns the highest attempt that has written any variable in each of a member's steps."""
        numbered = chosen(self._uploads, self._uploads["rank"].imag >= 0)
        return attempts.ranks_at(numbered, member, self._times, NO_NUMBER)

    def by_last_change(self) -> "Ranking":
        """Leaves out the attempts that only repeated a key's bytes."""
        scopes = self._scopes
        codes = [one for one in self._codes if one in scopes and scopes[one].repeats]
        if not codes:
            return self
        changes = chosen(self._claims, ~attempts.has_scope(self._claims, codes))
        return Ranking(changes, scopes, self._moments)
