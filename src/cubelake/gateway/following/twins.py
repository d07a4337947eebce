"""Finds the uploads that repeated the bytes of a site which they could not ask. No I/O.

One that could ask was marked as a copy when it was saved. The others are known by the checksums
of their steps, so only if both sites saved the step with the same fields.
"""

import itertools

from cubelake.catalog.simulations.whole_log import Act
from cubelake.gateway.following.site_log import HIDES, NONE, Deed, Log, Variables
from cubelake.model.moments import Moment


def find_twins(logs: list[Log], moment: Moment) -> None:
    """Makes copies of the unheard originals of that step which another site was serving."""
    saves = [
        (log, deed)
        for log in logs
        for deed in log.deeds.get(moment, ())
        if deed.act == Act.SAVE and deed.number in log.checksums
    ]
    saves.sort(key=lambda save: (not save[0].heard.has(save[1].number), save[1].at))
    for (other, first), (log, twin) in itertools.combinations(saves, 2):
        is_same = other is not log and other.checksums[first.number] == log.checksums[twin.number]
        is_open = twin in (deeds := log.deeds[moment]) and not log.heard.has(twin.number)
        if is_same and is_open and twin.variables <= _served(other, first, log, twin, moment):
            deeds[deeds.index(twin)] = twin._replace(act=Act.COPY)


def _served(other: Log, first: Deed, log: Log, twin: Deed, moment: Moment) -> Variables:
    """The fields of the first that had not gone when the twin was saved.

    A wrong clock does no harm here, since the bytes are the same.
    """
    staying, served = first.variables & twin.variables, NONE
    saved = log.sent.get(twin.number)
    for deed in (one for one in other.deeds[moment] if one.number > first.number):
        own, staying = staying & deed.variables, staying - deed.variables
        end = other.sent.get(deed.number)
        if saved and end and not end.ordered_at:  # An attempt hid it, and only orders have times.
            is_later = deed.act == Act.SUPERSEDE and saved.epoch < end.epoch
        else:
            is_later = deed.act in HIDES and twin.at < deed.at
        served |= own if is_later else NONE
    return served | (staying & other.readable(moment))
