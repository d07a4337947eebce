"""Which fields of its steps a claim is for. A run's record keeps each scope once, by its code."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from cubelake.model.arrays import Flags
from cubelake.model.calendars import GREGORIAN
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.query import Request
from cubelake.query.parse.schedules import fits
from cubelake.query.selection import Axis, KeyValues
from cubelake.query.window import Window
from cubelake.runs import attempts
from cubelake.runs.attempts import MEMBER_KEY, Attempt, Claims, member_of


class RestartRange(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A restart's selector. It also holds for variables and steps that no site has yet."""

    keys: dict[str, KeyValues]
    axes: dict[str, Axis]
    valid: Window | None
    calendar: str = GREGORIAN.name  # in which those count

    def covers(self, variable: Variable, moments: Moments) -> Flags:
        times = Request(axes=self.axes, valid=self.valid, calendar_name=self.calendar)
        is_alike = variable.calendar == times.calendar and times.fits(variable.axes)
        if not (fits(self.keys, variable) and is_alike):
            return np.zeros(len(moments), bool)
        mask = times.mask(times.timing(variable), moments)
        return np.ones(len(moments), bool) if mask is None else mask


class VariableSet(NamedTuple):
    """Each of these variables, for each of these members."""

    members: frozenset[int]  # as from `member_of`
    variables: frozenset[int]  # as from `variable_code`

    def has(self, variable: Variable) -> bool:
        return member_of(variable) in self.members and variable_code(variable) in self.variables


class Scope(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    variables: frozenset[int] = frozenset()  # that an upload brought, as from `variable_code`
    # If their bytes were there already: the rank of the attempt that had saved those bytes.
    repeats: tuple[float, float] | None = None
    replaces_step: bool = False  # Only format 5 has it: see catalog/migrations/takeovers.py.
    restart: RestartRange | None = None  # in place of those above
    counted: tuple[str, ...] = ()  # if the steps had fields: the other sites that told of theirs
    changes: bool = False  # Only format 5 has it: see catalog/migrations/findings.py.
    # The fields that a restart spares: see fingerprints.py. In format 5, a finding's variables.
    unchanged: frozenset[int] = frozenset()
    uploader: str = ""  # the site that took the upload, if another has stated its claim again
    # For a restart of a run that lies at several sites. See fresh_starts.py.
    lasting: tuple[VariableSet, ...] = ()  # that keep an unexpired step outside its range
    unasked: tuple[str, ...] = ()  # those of the run's sites that were silent

    @property
    def code(self) -> int:
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(self, order="sorted"))


Scopes = dict[int, Scope]


def scopes_of(claims: Claims, known: Scopes) -> Scopes:
    return {code: known[code] for code in np.unique(claims["scope"]).tolist() if code in known}


def of_uploads(claims: Claims, known: Scopes) -> Claims:
    """Returns those of the claims that name variables."""
    codes = [code for code, one in scopes_of(claims, known).items() if one.variables]
    return attempts.chosen(claims, attempts.has_scope(claims, codes))


def by_scope_and_attempt(claims: Claims, known: Scopes) -> Iterator[tuple[Scope, Attempt, Claims]]:
    """Groups the claims that have a scope, and are of an attempt above 0."""
    claims = attempts.chosen(claims := attempts.replacing(claims), claims["rank"] > 0)
    kinds = zip(claims["scope"].tolist(), claims["rank"].tolist(), strict=True)
    for code, rank in dict.fromkeys(kinds):
        if code in known:
            is_own = attempts.has_scope(claims, [code]) & (claims["rank"] == rank)
            own = attempts.chosen(claims, is_own)
            yield known[code], Attempt.of(own[0]), own


def variable_code(variable: Variable) -> int:
    """Stands for a variable at every site. All members of an ensemble share it."""
    key = sorted(pair for pair in variable.key.items() if pair[0] != MEMBER_KEY)
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode((key, variable.axes)))
