"""Judges requests that fit two fields with the same MARS keys, and refusals that say so."""

from collections.abc import Iterator

from checks.promises.judge.filling import went_without
from checks.promises.judge.findings import Breach, Promise
from checks.promises.judge.history import AFTERSHOCK, History, Step
from checks.promises.record import Key, Read

REFUSALS = ("bad_request", "conflict")


def judge_refusal(history: History, read: Read) -> Iterator[Breach]:
    """Two grids are a bad request, and other bytes on one grid a conflict. Each names both."""
    asked = history.asked(read.selection)
    choices = set()
    for key, first in asked.items():
        second = asked.get(key.rival())
        if not second or any(
            s.sent > read.end or s.seen_expired < read.start for s in (first, second)
        ):
            continue
        one, other = first.stream, second.stream
        if one.gridspec != other.gridspec:
            choices.add(("bad_request", "gridspec", str(one.gridspec), str(other.gridspec)))
        else:
            choices.add(("conflict", "site", one.site, other.site))
    grounds = [words for error, *words in choices if error == read.error]
    if not grounds:
        yield Promise.SAVED, "a request that has one meaning is refused", read.message
    elif not any(all(word in read.message for word in words) for words in grounds):
        yield Promise.NEVER_SILENT, "a refusal does not list the choices", read.message


def judge_choice(history: History, read: Read, key: Key, rival: Step) -> Iterator[Breach]:
    """`key` was delivered, though the request also fits a field of the step `rival`."""
    if rival.visible > read.start or rival.may_have_expired(read.end):
        return
    site = rival.stream.site
    if site != history.step_of[key].stream.site:
        if any(m.reason == "unreachable" and site in str(m.site).split("/") for m in read.missing):
            return
        # An answer that names every key, and has them all, need not wait for a silent site.
        is_named = read.spells_every_key or went_without(read, site)
        if is_named and _may_have_been_silent(history, read, site):
            return
    yield Promise.NEVER_SILENT, "one of two fields that fit is chosen without a word", key


def _may_have_been_silent(history: History, read: Read, site: str) -> bool:
    faults = [] if read.final else history.faults_near(read, AFTERSHOCK)
    return any(fault.may_part(read.entry, site) for fault in faults)
