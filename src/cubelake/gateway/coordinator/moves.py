"""Finds results that may have been read before a step was copied to their site.

A move is a copy, and then a withdrawal at the source. If the target is read before both and the
source after both, neither delivers the step. So a result counts only if it was asked for after
this gateway knew of every withdrawal that the other results show.
"""

from collections.abc import Mapping

from cubelake.gateway.reading.calls import Opened

Known = dict[str, int]  # for each site, the last entry that is known to have withdrawn something


def learn(known: Known, site: str, opened: Opened) -> None:
    known[site] = max(known.get(site, 0), opened.history.withdrawal)


def read_too_early(opened: Mapping[str, Opened], known_then: Mapping[str, Known]) -> dict[str, str]:
    """Each such site, with one whose withdrawal was not known when it was asked."""
    return {
        site: source
        for source, theirs in opened.items()
        if theirs.history.withdrawal
        for site in opened
        if site != source and known_then[site].get(source, 0) < theirs.history.withdrawal
    }
