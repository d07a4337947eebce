"""A site's real catalog and its rules for writers, with no servers."""

from cubelake.catalog import records
from cubelake.catalog.applying import apply
from cubelake.catalog.migrations.replaying import migrate
from cubelake.catalog.state.hiding_codes import KINDS, SHOWN, WITHDRAWN
from cubelake.catalog.state.indexed import State
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.committing.owners import Owners
from cubelake.gateway.ingest.committing.replacing import BY_ATTEMPT, Replacement, Replacer
from cubelake.gateway.ingest.committing.steps import appends_for, number_steps
from cubelake.gateway.ingest.fields import Sorting, Terms, UploadedField
from cubelake.gateway.runs import selecting
from cubelake.gateway.runs.calls import Place, StepQuery
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.gateway.runs.correction_expiry import REPLACED
from cubelake.gateway.runs.restart_ranges import facts_for, read_selector
from cubelake.gateway.runs.versions.calls import SelectHoldings
from cubelake.gateway.runs.versions.holdings import selected
from cubelake.model.field import GridSpec, Variable
from cubelake.model.moments import DAY, Moments, time_key
from cubelake.protocol.formats import FORMAT
from cubelake.query import parse_request
from cubelake.runs import attempts
from cubelake.runs.attempts import claims_in
from cubelake.runs.copies import Copies, Keys
from cubelake.runs.orders import Order, code_of
from cubelake.runs.ranking import Ranking
from cubelake.runs.record import RunName, RunRecord, Withdrawal, news_since
from cubelake.runs.scopes import Scope, variable_code

NAME = "0001"
RUN = RunName(NAME)
VARIABLES = [
    Variable({"expver": NAME, "number": member, "param": "167", "gridspec": "g"}, ("date",))
    for member in "12"
]


def date(day):
    return time_key(("date",), day * DAY, 0)["date"]


class Site:
    """Each variable is an ensemble member, and every upload has new bytes."""

    def __init__(self, name, skew=0.0, variables=VARIABLES, version=FORMAT):
        self.name, self.skew, self.state = name, skew, State()
        self.view = View(self.state)
        self.apply(records.Upgrade(version))
        self.apply(records.Identify("lake", name))
        self.apply(records.Define(variables, [GridSpec("g", "healpix", 12)]))

    def apply(self, record):
        self.state.index += 1
        return apply(self.state, record)

    def upgrade(self):
        """As when its gateway starts with this release."""
        migrate(self.state)
        self.view = View(self.state)

    def save(
        self,
        day,
        now,
        *,
        restart=False,
        behind=False,
        members=(0, 1),
        owner="",
        unchanged=(),
        **terms,
    ):
        """As a writer would that learns nothing from other sites. Returns its attempt.

        If it gives none, a restart is numbered by the time, and its range keeps that number.
        """
        silent = [] if terms.pop("sees_others", False) else ["elsewhere"]
        if restart:
            highest = attempts.highest_of_run(claims_in(self.record.claims), None).number
            terms.setdefault("attempt", max(highest + 1, round(1000 * (now + self.skew))))
            self.restart(day, now, terms["attempt"], members, owner)
        terms = Terms(**{"attempt": self._restarted_as(day, members)} | terms)
        now, view, volume = now + self.skew, self.view, self.apply(records.Open(["n"], "g", 0))
        fields = [UploadedField(n, NAME, (day * DAY, 0), (volume, n, 0), 1, None) for n in members]
        sorting, others = Sorting(), Elsewhere(silent=silent)
        for one in fields:
            if (saved := view.locate(*one.key)) and one.variable in unchanged:
                sorting.replayed.append((one, saved))
            else:
                (sorting.differing if saved else sorting.new).append(one)
        corrections = []
        if terms.replace and view.format < 5:
            corrections = self._older_correction(fields, now)
            sorting.new, sorting.differing = sorting.new + sorting.differing, []
        owners = Owners({NAME: records.Owner(owner)}, {NAME: owner}) if owner else Owners()
        runs = owners.by_run(view, fields)
        older = RunName(NAME, owner), fields, terms, sorting, now
        try:
            replacer = Replacer(view, terms, sorting, others, {}, self.name, now)
            found = replacer.decide(runs) if view.format >= 5 else self._older_replacement(*older)
        except Unavailable:
            if view.format > 5:
                raise
            found = self._older_replacement(*older)
        orders = (order for one in found.facts for order in one.facts.orders.get(self.name, ()))
        if view.format == 5 and any(BY_ATTEMPT in order.reason for order in orders):
            found = self._older_replacement(*older)
        fields = [one for one in fields if one in sorting.new + sorting.differing]
        steps = number_steps(view, fields, terms, found.keys | found.first_of_attempt)
        appends = appends_for(steps, 1e9)
        commit = records.Commit(appends, [], {volume: len(fields)}, at=now, behind=behind)
        commit.facts, commit.records_seen = found.facts, [(RUN, view.record_changed(RUN))]
        commit.facts += corrections
        commit.unchecked = bool(silent) and view.format == 4
        commit.ownership = owners.for_commit({(one.stream, 0): fields for one in appends}, {})
        assert self.apply(commit)
        self.apply(records.Close([volume]))
        return terms.attempt or 0

    def _older_replacement(self, run, fields, terms, sorting, now):
        """Until format 6 an attempt hid fields by its claims, and until format 5 whole steps."""
        known, moments = claims_in(self.view.record(run).claims), Moments.of([fields[0].moment])
        variables, scopes = [self.view.variable(one.variable) for one in fields], {}
        attempt, code = attempts.numbered(known, None, terms.attempt or 0), 0
        if terms.attempt is None:
            attempt, code = attempts.highest_of_run(known, None), attempts.CONTINUES
        elif self.view.format == 5:
            scope = Scope(
                frozenset(map(variable_code, variables)), replaces_step=True, changes=True
            )
            scopes[code := scope.code] = scope
        members = sorted(set(map(attempts.member_of, variables))) if attempt.rank else []
        claims = attempts.joined(attempts.claim_steps(attempt, n, moments, code) for n in members)
        facts = RunRecord(run, frozenset([self.name]), claims=claims.tobytes(), scopes=scopes)
        added = records.AddFacts(facts, self.name, now, urgent=bool(terms.attempt))
        return Replacement([added], {one.key for one in sorting.differing})

    def restart(self, day, now, attempt, members=(0, 1), owner="", onwards=True):
        """From that day on, or only for that day. Before format 5, an upload made such a claim."""
        variables, run = [*map(self.view.variable, members)], RunName(NAME, owner)
        numbers = sorted({one.key["number"] for one in variables if "number" in one.key})
        selector = {
            "expver": NAME,
            "date": date(day) + "/to/.." * onwards,
            "number": numbers or "all",
        }
        facts = facts_for(self.view.record(run), read_selector(selector), attempt, None)
        if self.view.format < 5:
            claims = claims_in(facts.claims).copy()
            claims["scope"], claims["first"] = 0, day * DAY
            claims["last"] = complex(*attempts.end_of(None)) if onwards else day * DAY
            facts = RunRecord(run, claims=claims.tobytes())
        self.apply(records.AddFacts(facts, self.name, now + self.skew, urgent=True))

    def _restarted_as(self, day, members):
        claims = claims_in(self.record.claims)
        ranking = Ranking(claims, self.record.scopes, Moments.of([(day * DAY, 0)]))
        ranks = (ranking.of_restarts(self.view.variable(member)).item() for member in members)
        return max(int(rank.real) for rank in ranks) or None

    def order(self, purpose, days, now, /, **keys):
        """Returns the order that a caller would give who looked at this site now."""
        query = StepQuery(
            request=parse_request({"expver": NAME, "date": [*map(date, days)]} | keys)
        )
        kind = "withdrawn" if purpose == "withdraw" else "reinstated"
        if self.view.format >= 5:
            holdings = selected(self.view, self.name, SelectHoldings(query, None)).holdings
            were = "shown" if purpose == "withdraw" else "withdrawn"
            fields = tuple(one.fields for one in holdings if one.state == were)
            rank = 1 + sum(map(len, self.record.orders.values()))
            facts = RunRecord(RUN, orders={self.name: (Order(kind, fields, "wrong", rank=rank),)})
        else:
            fields = self._older_selections(query, SHOWN if purpose == "withdraw" else WITHDRAWN)
            order = Withdrawal(kind, self.name, str(self.view.mark()), fields, "wrong")
            facts = RunRecord(RUN, withdrawals={self.name: (order,) * bool(fields)})
        return records.AddFacts(facts, self.name, now + self.skew)

    def _older_selections(self, query, state):
        """As formats 3 and 4 named them. Of a key's versions, they took the last withdrawn."""
        found = []
        for stream, variables, steps in selecting.select(self.view, query, hidden=True):
            own = stream.in_state(state, min(variables), steps[stream.are_live(steps)])
            for step, code in zip(own.tolist(), stream.codes_at(min(variables), own), strict=True):
                entry = stream.hidings[code // KINDS - 1].entry if state == WITHDRAWN else 0
                found += [
                    (entry, stream.moment(step), Place(stream.name, step, n)) for n in variables
                ]
        places = {(moment, place.variable): place for _, moment, place in sorted(found)}
        return selecting.selections_of(places.values())

    def _older_correction(self, fields, now):
        """The order with which formats 3 and 4 replaced fields."""
        saved = [(one, self.view.locate(*one.key)) for one in fields]
        places = [Place(at.stream.name, at.sequence, one.variable) for one, at in saved if at]
        codes = frozenset(code_of(self.view.variable(one.variable)) for one in fields)
        keys, mark = Keys(codes, Moments.of([fields[0].moment]).pack()), str(self.view.mark())
        copies, hidden = Copies((keys,), ((self.name, mark),)), selecting.selections_of(places)
        order = Withdrawal("superseded", self.name, mark, hidden, REPLACED, copies=copies)
        facts = RunRecord(RUN, withdrawals={self.name: (order,)})
        return [records.AddFacts(facts, self.name, now)] * bool(places)

    def withdraw(self, days, now, **keys):
        self.apply(self.order("withdraw", days, now, **keys))

    def reinstate(self, days, now, **keys):
        self.apply(self.order("reinstate", days, now, **keys))

    def holds(self, day, member=0):
        return self.view.locate(member, (day * DAY, 0))

    @property
    def record(self):
        return self.view.record(RUN)

    def hear(self, other, most=None):
        self.apply(records.Learn(news_since(other.record, self.record.seen, most)))
