"""The sources that a selector fits at this site, and how far each has come. No I/O.

They are kept between calls, so a call goes only through the sources that have changed.
"""

from dataclasses import dataclass

import msgspec
from cachetools import LRUCache

from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.catalog.view import View
from cubelake.gateway.subscriptions.calls import Followed
from cubelake.gateway.subscriptions.sources import names_of
from cubelake.security.tokens import Projects

SOURCES_KEPT = 200_000  # for all selectors together
BYTES_A_SOURCE, SOURCES_A_SELECTOR = 100, 8  # A selector takes room too.


@dataclass
class _Kept:
    heads: dict[str, Bookmark]
    index: int  # of the catalog
    room: int


class Heads:
    def __init__(self) -> None:
        self._kept = LRUCache[bytes, _Kept](SOURCES_KEPT, lambda kept: kept.room)
        self._view: View | None = None
        self._forgotten = 0

    def of(self, whole: View, followed: Followed, projects: Projects) -> dict[str, Bookmark]:
        """Returns the bookmarks of a subscriber that has heard all. The next call changes them."""
        if whole is not self._view or len(whole.forgotten) != self._forgotten:
            self._view, self._forgotten = whole, len(whole.forgotten)
            self._kept.clear()
        view, key = whole.narrowed(projects), msgspec.msgpack.encode((followed, projects))
        if followed.request and (kept := self._kept.get(key)):
            changed = {stream.source for stream in view.streams_changed_since(kept.index)}
            heads, names = kept.heads, view.select_among(changed, followed.request)
            for name in changed.difference(names):
                heads.pop(name, None)
        else:
            heads, names = {}, names_of(view, followed)
        heads |= {name: Bookmark(view.last_change(name)) for name in names}
        if followed.request:
            room = len(heads) + len(key) // BYTES_A_SOURCE + SOURCES_A_SELECTOR
            self._kept[key] = _Kept(heads, view.index, min(room, SOURCES_KEPT))
        return heads
