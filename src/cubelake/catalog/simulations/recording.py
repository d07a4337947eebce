"""How a simulation's record changes at this site, and what that does to the site's fields."""

from cubelake.catalog.records import AddFacts
from cubelake.catalog.rules import scheduling
from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.tables import Tables
from cubelake.simulations.record import RunName, RunRecord, is_news, merge, stamped


def record_of(tables: Tables, run: RunName) -> RunRecord:
    return tables.runs.get(run.name, {}).get(run.project) or RunRecord(run)


def add_facts(state: State, added: AddFacts) -> None:
    """Takes facts that were stated at this site."""
    before = record_of(state.tables, added.facts.run)
    learn(state, stamped(before, added.facts, added.site, added.at, urgent=added.urgent))


def learn(state: State, news: RunRecord) -> None:
    """Merges news into the site's copy of a record. Every change of a record comes through here."""
    before = record_of(state.tables, news.run)
    if is_news(before, news):
        state.put_record(news.run, after := merge(before, news))
        if after.schedule != before.schedule:
            scheduling.learn(state, news.run, after.schedule, before.schedule)
