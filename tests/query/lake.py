"""A lake with no storage: sites answer requests from lists of moments, as a gateway would."""

from dataclasses import dataclass, field
from datetime import datetime, timedelta
from functools import reduce

import msgspec
import numpy as np

from cubelake.model.field import Variable
from cubelake.model.moments import EPOCH, Moments, ends_of
from cubelake.protocol.answer import SeriesRows, SiteResult
from cubelake.protocol.api import LastKnownVariable
from cubelake.query import Request, Schedule, VariableIndex, judge, parse_request
from cubelake.query.completeness import runs
from cubelake.query.joins import joined
from cubelake.query.parse.schedules import declarations_for, read_schedule

NAMES = {"167": "2t", "130": "t", "228": "tp", "228228": "tp", "151": "msl"}


def variable(axes="date time", **key):
    key = {"param": "167", "gridspec": "h64"} | {k: str(v) for k, v in key.items()}
    return Variable(key, tuple(axes.split()), NAMES.get(key["param"], ""))


def seconds(text):
    return int((datetime.fromisoformat(text) - EPOCH).total_seconds())


def every(start, count, **stride):
    step = int(timedelta(**stride or {"days": 1}).total_seconds())
    return [(seconds(start) + n * step, 0) for n in range(count)]


def monthly(first_year, years):
    span = range(first_year, first_year + years)
    return [(seconds(f"{year}-{month:02}-01"), 0) for year in span for month in range(1, 13)]


def forecast(start, hours):
    return [(seconds(start), hour * 3600) for hour in hours]


def as_moments(pairs):
    base, lead = np.array(sorted(pairs), np.int64).reshape(-1, 2).T
    return Moments(base.copy(), lead.copy())


@dataclass
class Site:
    name: str
    index: VariableIndex = field(default_factory=VariableIndex)
    held: list = field(default_factory=list)
    sources: dict = field(default_factory=dict)

    def add(self, variable, live, expired=(), schedule=None, in_turn=False, source="run"):
        """As one upload, or `in_turn` as one for each step."""
        self.index.add(len(self.held), variable)
        self.sources[len(self.held)] = source
        uploads = [[step] for step in [*expired, *live]] if in_turn else [[*live, *expired]]
        shown = (Schedule.of(as_moments(upload)) for upload in uploads)
        cadence = reduce(Schedule.with_steps, shown, Schedule())
        if schedule:
            cadence = cadence.declaring(
                declarations_for(read_schedule(schedule, variable.calendar), variable, 1)
            )
        self.held.append((variable, as_moments(live), as_moments(expired), cadence.pack()))

    def site_result(self, request, listing=False):
        site_result = SiteResult(self.name, alternatives=self.index.alternatives(request))
        for number in self.index.match(request):
            variable, live, expired, cadence = self.held[number]
            low, high = request.in_calendar(variable.calendar).base_bounds()
            at = len(site_result.timelines)
            for moments in (live, expired):
                moments = moments[(moments.base >= low) & (moments.base <= high)]
                mask = request.mask(request.timing(variable), moments)
                site_result.timelines.append((moments if mask is None else moments[mask]).pack())
            site_result.timelines.append(live[np.array([0, -1])].pack() if len(live) else b"")
            variable, *origin = joined(request, variable)
            source = self.sources[number]
            site_result.series.append(
                SeriesRows(variable, source, at, at + 1, at // 3, 0, -1 - (at + 2), *origin)
            )
            site_result.cadences.append(cadence)
        if whole_runs := runs.whole_runs(request, listing=listing):
            peers = [self.held[number] for number in self.index.match(whole_runs)]
            held = [(v, own, ends_of(live.pack()) if live else None) for v, live, _, own in peers]
            site_result.contexts = runs.told(request, held)
        if runs.asks_for_steps(request):
            peers = [self.held[n] for n in self.index.match(runs.whole_runs(request, listing=True))]
            site_result.contexts += runs.told_steps(request, [(v, own) for v, *_, own in peers])
        return site_result

    def last_known(self):
        return [LastKnownVariable(variable, cadence) for variable, _, _, cadence in self.held]


class Lake:
    def __init__(self):
        self.sites = {name: Site(name) for name in ("kestrel", "orca", "lynx")}

    def add(self, variable, live, expired=(), site="kestrel", **options):
        self.sites[site].add(variable, live, expired, **options)
        return self

    def declare(self, text):
        """For every variable, and after whatever was declared before."""
        for site in self.sites.values():
            for at, (variable, live, expired, packed) in enumerate(site.held):
                before = Schedule.unpack(packed)
                later = before.declared.last_issued + 1
                after = before.declaring(
                    declarations_for(read_schedule(text, variable.calendar), variable, later)
                )
                site.held[at] = variable, live, expired, after.pack()
        return self

    def ask(self, raw, down=(), *, heard=True, listing=False, whole=False):
        """The keys delivered, and the verdict."""
        packed = msgspec.msgpack.encode(parse_request(raw))
        request = msgspec.msgpack.decode(packed, type=Request)
        site_results = {
            n: site.site_result(request, listing) for n, site in self.sites.items() if n not in down
        }
        silent = {name: self.sites[name].last_known() if heard else [] for name in down}
        results = list(site_results.values())
        if asked := runs.inquiries(request, results):
            listings = [self.sites[name].site_result(own, True) for name, own in asked.items()]
            results = runs.with_lone_steps(results, listings)
        verdict = judge(request, results, silent, listing=listing, whole=whole)
        omitted = {(o.site, o.series): o.rows for o in verdict.omitted}
        keys = []
        for name, site_result in site_results.items():
            for number, series in enumerate(site_result.series):
                rows = omitted.get((name, number), b"")
                if rows is not None:
                    moments = Moments.unpack(site_result.timelines[series.timeline])
                    kept = np.delete(np.arange(len(moments)), np.frombuffer(rows, "<i8"))
                    pairs = zip(
                        moments.base[kept].tolist(), moments.lead[kept].tolist(), strict=True
                    )
                    keys += [series.variable.key_at(*pair) for pair in pairs]
        return keys, verdict
