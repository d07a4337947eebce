"""What a subscriber's gateway asks of each site."""

import msgspec
import xxhash

from cubelake.catalog.simulations.bookmarks import Bookmark
from cubelake.model.moments import Moment
from cubelake.protocol.api import Cursor, EventKind, Events
from cubelake.query import Request
from cubelake.security.tokens import Projects
from cubelake.transport import Call


class Followed(msgspec.Struct):
    """What a subscriber follows: a name, or a selector."""

    name: str | None = None
    request: Request | None = None

    def cursor_name(self, name: str) -> str:
        """Adds a hash of the selector, so that two selectors do not share a cursor."""
        if self.request is None:
            return name
        selecting = msgspec.msgpack.encode(self.request, order="sorted")
        return f"{name}\n{xxhash.xxh3_64_hexdigest(selecting)}"


class Entry(msgspec.Struct, array_like=True):
    """A change in one site's log of a simulation."""

    number: int
    kind: EventKind  # as far as that site can tell
    key: dict[str, str]
    moment: Moment | None  # None if it expired so long ago that it is forgotten
    expired: bool = False
    hidden: bool = False  # by now withdrawn or superseded
    reason: str | None = None
    selected: bool = True
    attempt: float = 0.0  # when the restart that began it was issued. See attempts.py
    opens: bool = False  # one of the withdrawals with which that attempt begins
    saved_at: float | None = None  # known for the latest ones
    behind: bool = False  # another site had later steps by then
    follows: bool = False  # the site has the step that is due just before it
    stream: str = ""
    partial: bool = False  # a withdrawal of only some variables
    undone_by: int = 0  # in full: the withdrawal of a hidden step
    undone_at: float | None = None
    rivalled: bool = False  # a withdrawal of other bytes than another site has


class SiteSource(msgspec.Struct):
    """What one site has saved under one name."""

    name: str
    simulation: str  # sources with the same one are merged
    heard: Bookmark
    last: int
    entries: list[Entry] = []  # the first of the rest, in the order of their attempts
    default_names: list[str] = []
    terminated: bool = False  # by a rescue
    restarts: dict[str, dict[float, Moment]] = {}  # by default name and issue: where each starts
    restarted_at: list[str] = []  # sites
    began: float | None = None
    # Only if asked for in full. Moments are packed.
    standing: dict[str, bytes] = {}  # by stream: moments heard, and not heard to be withdrawn
    withdrawing: bytes = b""  # the moments of unheard withdrawals
    attempt: float = 0.0  # of the last step that was heard
    withdrew_at: float = 0.0  # the time of the last withdrawal that was heard, if known
    variables: dict[str, bytes] = {}  # by stream: a hash of each


class Looked(msgspec.Struct):
    sources: list[SiteSource]
    mark: str
    index: int  # of the catalog
    alternatives: dict[str, list[str]] = {}  # to a selector that matches nothing
    sequence: int = 0  # of the named cursor, as far as this site's part of it shows


class Look(Call[Looked]):
    """Asks a site for the changes that the subscriber has not heard."""

    followed: Followed
    projects: Projects
    bookmarks: dict[str, Bookmark]  # by source
    mark: str  # of the site's catalog when the bookmarks were given
    limit: int  # of all entries
    in_full: bool = False
    cursor: tuple[str, str] | None = None  # a subject and a name, to start from as well


class AwaitChange(Call[None]):
    """Returns once a Look might give more than the one at this index did."""

    followed: Followed
    projects: Projects
    index: int
    lasts: dict[str, int]
    wait: float


class AwaitEvents(Call[Events]):
    """Asks for one site's events as format 1 has them, which are only of open data."""

    stream: str
    after: int
    cursor: str | None
    wait: float
    subject: str = ""


class SaveCursor(Call[Cursor]):
    cursor: Cursor
    subject: str = ""
    projects: Projects = ()
    ahead: tuple[tuple[int, int], ...] = ()  # as in MoveCursor
    events: int = 0


class ForgetCursor(Call[None]):
    name: str  # as from `Followed.cursor_name`
    subject: str
    stream: str | None  # None for all
