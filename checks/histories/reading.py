"""Compares answers, listings, the lazy view and old snapshots with the model."""

import json
import random
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from typing import Any

import numpy as np

from checks.histories import due
from checks.histories.calls import DAYS, MEMBERS, SITES, Call, Key
from checks.histories.fields import POINT, field_of, message
from checks.histories.findings import Disagreement
from checks.histories.model import UNREAD, Run, Shown
from checks.histories.naming import Names
from cubelake.errors import Conflict, CubelakeError, Incomplete, NotFound

Fields = dict[Key, int]


@dataclass
class Answer:
    fields: Fields
    missing: dict[Key, str]
    snapshot: str | None = None
    mixed: frozenset[Key] = frozenset()  # These are delivered, and listed.

    @property
    def shut_in(self) -> set[Key]:
        return {key for key, reason in self.missing.items() if reason == "maintenance"}


class Reader:
    def __init__(
        self, lakes: dict[str, Any], names: Names, require: Callable[[Callable[[Run], None]], None]
    ) -> None:
        self._lakes, self._names, self._run, self._require = lakes, names, names.run, require
        self._all = self._run | {"number": "all", "param": "all", names.time: "all"}
        self._old: list[tuple[dict[str, str], Answer, list[int]]] = []

    def shown(self, run: Run, dice: random.Random) -> Shown:
        """What each site gives, through a gateway on its side of any cut."""
        shown: Shown = {}
        for site in SITES:
            asking = run.readers if site in run.closed else run.serving
            entries = [one for one in asking if site in run.side_of(one)]
            if not entries:  # It closed behind a cut.
                shown |= {(site, key): UNREAD for key in run.readable([site])}
                continue
            entry = dice.choice(entries)
            answer = self._extract(self._lakes[entry], self._all | {"site": site})
            if answer.fields if site in run.closed else answer.shut_in:
                raise Disagreement("a site serves in maintenance, or is wrongly said to be in it")
            shown |= {(site, key): UNREAD for key in answer.shut_in}
            shown |= {(site, key): version for key, version in answer.fields.items()}
        return shown

    def checks(self) -> list[Callable[[Run, random.Random], None]]:
        return [self.check_old, self.check_listed, self.check_all, self.check_listings]

    def check_listed(self, run: Run, dice: random.Random) -> None:
        """With lists, every value is due."""
        axes = (
            sorted(dice.sample(each, dice.randint(1, len(each))))
            for each in (MEMBERS, self._names.params, DAYS)
        )
        call = Call("read", *map(tuple, axes))  # type: ignore[arg-type]
        request, entry = self._names.listed(call), dice.choice(run.readers)
        answer, lake = self._read(run, entry, request, call.keys), self._lakes[entry]
        if not answer or not run.held:
            return
        lacking = set(call.keys) - answer.fields.keys()
        if unlisted := lacking - answer.missing.keys():
            raise Disagreement("a missing field is not listed", f"{request}: {sorted(unlisted)}")
        if run.is_cut:
            return
        if extra := answer.missing.keys() - lacking:
            raise Disagreement("a field is wrongly called missing", f"{request}: {sorted(extra)}")
        self._require(partial(_check_reasons, answer=answer))
        self._remember(run, request, answer)
        try:
            got = [bytes(each) for each in lake.download(request).messages()]
        except (Incomplete, NotFound):
            got = None
        sent = sorted(message(self._names, *each) for each in answer.fields.items())
        if (got and sorted(got)) != (None if lacking or answer.mixed else sent):
            raise Disagreement("a download differs from an extraction", str(request))

    def check_all(self, run: Run, dice: random.Random) -> None:
        """One judge says what is missing, for `extract`, `keys` and the view."""
        entry = dice.choice(run.readers)
        answer, lake = self._read(run, entry, self._all, run.readable()), self._lakes[entry]
        if not answer:
            return
        if run.side_of(entry) != SITES and answer.fields and not answer.missing:
            raise Disagreement("`all` is whole while a site is silent")
        if run.is_cut or not answer.fields:
            return
        self._require(partial(_check_due, answer=answer))
        self._remember(run, self._all, answer)
        keys = lake.keys(self._run, partial=True, whole=True)
        if sorted(key for each in keys for key in self._names.keys_in(each)) != sorted(
            answer.fields
        ):
            raise Disagreement("`keys` lists other fields than `extract` gives")
        if (missing := self._missing(keys.missing)) != answer.missing:
            raise Disagreement(
                "`keys` and `extract` lack other fields", f"{missing}, {answer.missing}"
            )
        view = self._view(lake)
        if not answer.mixed == self._mixed(keys.missing) == view.mixed:
            raise Disagreement("`extract`, `keys` and the view call other fields mixed")
        if view.fields != answer.fields:
            raise Disagreement("the view has other fields", f"{view.fields}, not {answer.fields}")
        if view.missing.keys() != answer.missing.keys():
            detail = f"{view.missing}, {answer.missing}"
            raise Disagreement("the view and `extract` lack other fields", detail)

    def check_listings(self, run: Run, dice: random.Random) -> None:
        if run.is_cut or run.closed:
            return
        lake, expver = self._lakes[dice.choice(SITES)], self._run["expver"]
        held = {site: len(run.live([site])) for site in SITES if run.live([site])}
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
        """A snapshot gives the same answer, until one of its fields may have gone everywhere."""
        if run.is_cut or run.closed:
            return
        for each in dice.sample(self._old, min(2, len(self._old))):
            self._check_snapshot(run, dice, *each)

    def _check_snapshot(
        self, run: Run, dice: random.Random, request: dict[str, str], old: Answer, places: list[int]
    ) -> None:
        try:
            answer = self._extract(self._lakes[dice.choice(SITES)], request, as_of=old.snapshot)
        except CubelakeError as error:
            answer = Answer({}, dict.fromkeys(old.fields, str(error)))
        held = [run.held[at] for at in places if at < len(run.held)]
        detail = f"{request}: {answer}, not {old}"
        if (answer.fields, answer.missing.keys()) == (old.fields, old.missing.keys()):
            if answer.mixed != old.mixed:
                raise Disagreement("a snapshot calls other fields mixed", detail)
            if old.fields.keys() - {one.key for one in held if one.most > run.now}:
                raise Disagreement("a snapshot gives a field that has expired", detail)
            return
        if old.fields.keys() <= {one.key for one in held if one.least > run.now}:
            what = "other fields" if answer.fields != old.fields else "other gaps"
            raise Disagreement(f"a snapshot gives {what}", detail)
        if answer.fields.items() - old.fields.items() or (
            old.fields.keys() - answer.fields.keys() - answer.missing.keys()
        ):
            raise Disagreement("a snapshot shrinks or changes with no mark", detail)

    def _remember(self, run: Run, request: dict[str, str], answer: Answer) -> None:
        if answer.fields and not run.closed:
            places = [
                at
                for at, one in enumerate(run.held)
                if one.state == "live" and one.key in answer.fields
            ]
            self._old.append((request, answer, places))

    def _read(
        self, run: Run, entry: str, request: dict[str, str], asked: Collection[Key]
    ) -> Answer | None:
        """None if it is rightly refused for rival versions."""
        side = run.side_of(entry)
        rivals, readable = run.rivals(side).intersection(asked), run.readable(side)
        try:
            answer = self._extract(self._lakes[entry], request)
        except Conflict:
            if rivals:
                return None
            raise
        is_uncompared = rivals and not rivals & run.rivals(run.serving)
        if is_uncompared and all(answer.missing.get(key) == "unreachable" for key in rivals):
            return None  # as while either is silent
        if rivals and (not run.is_cut or rivals & answer.fields.keys()):
            raise Disagreement("a request for rival versions is answered", str(sorted(rivals)))
        served = run.readable(set(side).difference(run.closed))
        shut_in = (readable.keys() - served.keys()).intersection(asked)
        if side != SITES:  # A silent site may have it too.
            shut_in = {key for key in shut_in if answer.missing.get(key) != "unreachable"}
        if answer.shut_in != shut_in:
            detail = f"{request}: {answer.missing}, not {sorted(shut_in)}"
            raise Disagreement("other fields are put down to maintenance", detail)
        fields = {key: readable[key] for key in asked if key in readable.keys() - shut_in}
        if answer.fields.items() - fields.items() or (answer.fields != fields and not run.is_cut):
            raise Disagreement("an answer has other fields", f"{answer.fields}, not {fields}")
        self._require(partial(_check_mixed, answer=answer, side=side))
        self._require(partial(_check_silent_rivals, answer=answer, side=side))
        return answer

    def _extract(self, lake: Any, request: dict[str, str], **options: Any) -> Answer:
        result = lake.extract(request, partial=True, feature=POINT, **options)
        fields: Fields = {}
        for each in result.fields():
            key, version = field_of(each.values[0])
            if self._names.keys_in(each.key) != {key} or key in fields:
                raise Disagreement("a field comes twice, or has another's values", str(each.key))
            fields[key] = version
        gaps = result.missing
        return Answer(fields, self._missing(gaps), result.snapshot, self._mixed(gaps))

    def _view(self, lake: Any) -> Answer:
        view = lake.open_dataset(self._run, feature=POINT, partial=True)
        fields: Fields = {}
        for name, param in (("10u", 165), ("10v", 166), ("2t", 167)):
            if name in view:
                variable = view[name].load()
                for at in zip(*np.nonzero(~np.isnan(variable.values)), strict=True):
                    cell = variable[at]
                    key, version = field_of(float(cell))
                    member = cell.coords.get("number", key.member)
                    if key != (int(member), param, int(cell.time.dt.day)):
                        raise Disagreement("the view has a field in another's place", str(key))
                    fields[key] = version
        gaps = [SimpleNamespace(**gap) for gap in json.loads(view.attrs["missing"])]
        return Answer(fields, self._missing(gaps), mixed=self._mixed(gaps))

    def _mixed(self, gaps: Iterable[Any]) -> frozenset[Key]:
        mixed = (self._names.keys_in(gap.key) for gap in gaps if gap.reason == "mixed")
        return frozenset().union(*mixed)

    def _missing(self, gaps: Iterable[Any]) -> dict[Key, str]:
        gaps = (gap for gap in gaps if gap.reason != "mixed")
        return {key: gap.reason for gap in gaps for key in sorted(self._names.keys_in(gap.key))}


def _check_silent_rivals(run: Run, answer: Answer, side: tuple[str, ...]) -> None:
    """By "Reading behind a cut" in docs/attempts.md."""
    restarts = [c for c in run.claims if c.kind == "restart" and c.known_at.intersection(side)]
    for rival in run.live(set(SITES).difference(side)):
        holders = {
            one.site
            for one in run.live(side)
            if one.key == rival.key and rival.site in one.known_at
        }
        is_hidden = any(c.key == rival.key and c.rank > rival.rank for c in restarts)
        differs = answer.fields.get(rival.key, rival.version) != rival.version
        if differs and holders & rival.known_at and not is_hidden and not answer.missing:
            raise Disagreement("a step is whole beside a silent site's rival", str(rival.key))


def _check_mixed(run: Run, answer: Answer, side: tuple[str, ...]) -> None:
    surely, maybe = run.mixed(side)
    if unmarked := (surely & answer.fields.keys()) - answer.mixed:
        raise Disagreement("a step of two attempts is not marked", str(sorted(unmarked)))
    if extra := answer.mixed - maybe:
        raise Disagreement("a field is wrongly called mixed", str(sorted(extra)))


def _check_reasons(run: Run, answer: Answer) -> None:
    for key, reason in answer.missing.items():
        if reason not in (allowed := due.reasons(run, key)):
            raise Disagreement(
                f"a missing field is wrongly called {reason}", f"{key}: {sorted(allowed)}"
            )


def _check_due(run: Run, answer: Answer) -> None:
    if unlisted := due.surely_missing(run) - answer.missing.keys():
        how = "lists only some gaps" if answer.missing else "passes over a gap"
        raise Disagreement(f"`all` {how}", f"{sorted(unlisted)}, beside {sorted(answer.missing)}")
    if extra := due.never_missing(run) & answer.missing.keys():
        raise Disagreement("`all` lacks a field that is not due", str(sorted(extra)))
