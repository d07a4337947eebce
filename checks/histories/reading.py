"""Compares answers, listings, the lazy view and old snapshots with the model."""

import json
import random
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from checks.histories import due
from checks.histories.calls import DAYS, MEMBERS, PARAMS, SITES, Call, Key
from checks.histories.fields import POINT, field_of, message
from checks.histories.findings import Disagreement
from checks.histories.model import Run, Shown
from checks.histories.naming import keys_in, listed
from cubelake.errors import CubelakeError, Incomplete, NotFound

Fields = dict[Key, int]


@dataclass
class Answer:
    fields: Fields
    missing: dict[Key, str]
    snapshot: str | None = None


class Reader:
    def __init__(
        self, lakes: dict[str, Any], expver: str, require: Callable[[Callable[[Run], None]], None]
    ) -> None:
        self._lakes, self._run, self._require = lakes, {"expver": expver}, require
        self._all = self._run | {"number": "all", "param": "all", "date": "all"}
        self._old: list[tuple[dict[str, str], Answer, list[int]]] = []

    def shown(self, silent: str | None, dice: random.Random) -> Shown:
        """What each site gives, if it answers."""
        lake = self._lakes[dice.choice([site for site in SITES if site != silent])]
        return {
            (site, key): version
            for site in SITES
            if site != silent
            for key, version in self._extract(lake, self._all | {"site": site}).fields.items()
        }

    def checks(self) -> list[Callable[[Run, random.Random], None]]:
        return [self.check_old, self.check_listed, self.check_all, self.check_listings]

    def check_listed(self, run: Run, dice: random.Random) -> None:
        """With lists, every value is due."""
        axes = (
            sorted(dice.sample(each, dice.randint(1, len(each))))
            for each in (MEMBERS, PARAMS, DAYS)
        )
        call = Call("read", *map(tuple, axes))  # type: ignore[arg-type]
        request, lake = self._run | listed(call), self._entry(run, dice)
        answer = self._extract(lake, request)
        self._check_fields(run, answer, call.keys)
        if not run.held:
            return
        lacking = set(call.keys) - answer.fields.keys()
        if unlisted := lacking - answer.missing.keys():
            raise Disagreement("a missing field is not listed", f"{request}: {sorted(unlisted)}")
        if run.silent:
            return
        if extra := answer.missing.keys() - lacking:
            raise Disagreement("a field is wrongly called missing", f"{request}: {sorted(extra)}")
        self._require(partial(_check_reasons, answer=answer))
        self._remember(run, request, answer)
        try:
            got = [bytes(each) for each in lake.download(request).messages()]
        except (Incomplete, NotFound):
            got = None
        sent = sorted(message(self._run["expver"], *each) for each in answer.fields.items())
        if (got and sorted(got)) != (None if lacking else sent):
            raise Disagreement("a download differs from an extraction", str(request))

    def check_all(self, run: Run, dice: random.Random) -> None:
        """One judge says what is missing, for `extract`, `keys` and the view."""
        lake = self._entry(run, dice)
        answer = self._extract(lake, self._all)
        self._check_fields(run, answer, run.readable())
        if run.silent and answer.fields and not answer.missing:
            raise Disagreement("`all` is whole while a site is silent")
        if run.silent or not answer.fields:
            return
        self._require(partial(_check_due, answer=answer))
        self._remember(run, self._all, answer)
        keys = lake.keys(self._run, partial=True, whole=True)
        if sorted(key for each in keys for key in keys_in(each)) != sorted(answer.fields):
            raise Disagreement("`keys` lists other fields than `extract` gives")
        if (missing := _missing(keys.missing)) != answer.missing:
            raise Disagreement(
                "`keys` and `extract` lack other fields", f"{missing}, {answer.missing}"
            )
        view = self._view(lake)
        if view.fields != answer.fields:
            raise Disagreement("the view has other fields", f"{view.fields}, not {answer.fields}")
        if view.missing.keys() != answer.missing.keys():
            detail = f"{view.missing}, {answer.missing}"
            raise Disagreement("the view and `extract` lack other fields", detail)

    def check_listings(self, run: Run, dice: random.Random) -> None:
        if run.silent:
            return
        lake, expver = self._entry(run, dice), self._run["expver"]
        held = {site: len(run.live(site)) for site in SITES if run.live(site)}
        found = lake.simulations(f"expver={expver}").simulations
        counted = {each.site: each.fields for one in found for each in one.sites if each.fields}
        if counted != held:
            raise Disagreement("`simulations` miscounts fields", f"{counted}, not {held}")
        counted = {
            site.site: count
            for site in lake.ls().sites
            if (count := sum(each.fields for each in site.streams if expver in each.name))
        }
        if counted != held:
            raise Disagreement("`ls` miscounts fields", f"{counted}, not {held}")

    def check_old(self, run: Run, dice: random.Random) -> None:
        """A snapshot gives the same answer, or is refused once one of its fields has expired."""
        for each in [] if run.silent else dice.sample(self._old, min(2, len(self._old))):
            self._check_snapshot(run, dice, *each)

    def _check_snapshot(
        self, run: Run, dice: random.Random, request: dict[str, str], old: Answer, places: list[int]
    ) -> None:
        try:
            answer = self._extract(self._entry(run, dice), request, as_of=old.snapshot)
        except CubelakeError as error:
            answer = Answer({}, dict.fromkeys(old.fields, str(error)))
        held = [run.held[at] for at in places if at < len(run.held)]
        detail = f"{request}: {answer}, not {old}"
        if (answer.fields, answer.missing.keys()) == (old.fields, old.missing.keys()):
            if gone := old.fields.keys() - {one.key for one in held if one.most > run.now}:
                raise Disagreement("a snapshot gives a field that has expired", detail, gone)
        elif all(one.least > run.now for one in held):
            what = "other fields" if answer.fields != old.fields else "other gaps"
            raise Disagreement(
                f"a snapshot gives {what}", detail, old.missing.keys() ^ answer.missing.keys()
            )
        elif answer.fields.items() - old.fields.items() or (
            old.fields.keys() - answer.fields.keys() - answer.missing.keys()
        ):
            raise Disagreement("a snapshot shrinks or changes with no mark", detail)

    def _remember(self, run: Run, request: dict[str, str], answer: Answer) -> None:
        if answer.fields:
            places = [
                at
                for at, one in enumerate(run.held)
                if one.state == "live" and one.key in answer.fields
            ]
            self._old.append((request, answer, places))

    def _entry(self, run: Run, dice: random.Random) -> Any:
        return self._lakes[dice.choice([site for site in SITES if site != run.silent])]

    @staticmethod
    def _check_fields(run: Run, answer: Answer, asked: Iterable[Key]) -> None:
        readable = run.readable()
        fields = {key: readable[key] for key in asked if key in readable}
        if answer.fields.items() - fields.items() or (answer.fields != fields and not run.silent):
            raise Disagreement("an answer has other fields", f"{answer.fields}, not {fields}")

    @staticmethod
    def _extract(lake: Any, request: dict[str, str], **options: Any) -> Answer:
        result = lake.extract(request, partial=True, feature=POINT, **options)
        fields: Fields = {}
        for each in result.fields():
            key, version = field_of(each.values[0])
            if keys_in(each.key) != {key} or key in fields:
                raise Disagreement("a field comes twice, or has another's values", str(each.key))
            fields[key] = version
        return Answer(fields, _missing(result.missing), result.snapshot)

    def _view(self, lake: Any) -> Answer:
        view = lake.open_dataset(self._run, feature=POINT, partial=True)
        fields: Fields = {}
        for name, param in (("10u", 165), ("2t", 167)):
            if name in view:
                variable = view[name].load()
                for at in zip(*np.nonzero(~np.isnan(variable.values)), strict=True):
                    cell = variable[at]
                    key, version = field_of(float(cell))
                    member = cell.coords.get("number", key.member)
                    if key != (int(member), param, int(cell.time.dt.day)):
                        raise Disagreement("the view has a field in another's place", str(key))
                    fields[key] = version
        gaps = json.loads(view.attrs["missing"])
        return Answer(fields, {key: gap["reason"] for gap in gaps for key in keys_in(gap["key"])})


def _missing(gaps: Iterable[Any]) -> dict[Key, str]:
    return {key: gap.reason for gap in gaps for key in sorted(keys_in(gap.key))}


def _check_reasons(run: Run, answer: Answer) -> None:
    for key, reason in answer.missing.items():
        if reason not in (allowed := due.reasons(run, key)):
            raise Disagreement(
                f"a missing field is wrongly called {reason}", f"{key}: {sorted(allowed)}"
            )


def _check_due(run: Run, answer: Answer) -> None:
    if unlisted := due.surely_missing(run) - answer.missing.keys():
        how = "lists only some gaps" if answer.missing else "passes over a gap"
        raise Disagreement(
            f"`all` {how}", f"{sorted(unlisted)}, beside {sorted(answer.missing)}", unlisted
        )
    if extra := due.never_missing(run) & answer.missing.keys():
        raise Disagreement("`all` lacks a field that is not due", str(sorted(extra)), extra)
