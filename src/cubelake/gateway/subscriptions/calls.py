"""What a subscriber's gateway asks of each site."""

import msgspec
import xxhash
from msgspec.structs import replace

from cubelake.catalog.records import SameBytes
from cubelake.catalog.runs.bookmarks import Begun, Bookmark, CursorPart
from cubelake.catalog.runs.whole_log import Act, LogName
from cubelake.model.moments import Moment
from cubelake.protocol.api import Cursor, EventKind
from cubelake.query import Request
from cubelake.runs.record import RunName, Versions
from cubelake.security.tokens import Projects
from cubelake.transport import Call

Epoch = tuple[int, float]  # the two parts of an attempt's rank
Passed = tuple[str, str, str, CursorPart]  # with its subject, stream and name
GONE_KEPT = 64  # sources in a position that their site no longer has


def epoch_of(rank: complex) -> Epoch:
    return int(rank.real), float(rank.imag)


class Followed(msgspec.Struct):
    """What a subscriber follows: a name, or a selector."""

    name: str | None = None
    request: Request | None = None

    def cursor_name(self, name: str) -> str:
        """Adds a hash of the selector, so that two selectors do not share a cursor.

        The selector's `site` says whom a call asks, and is no part of what the cursor follows.
        """
        return _with_hash(name, self.request and replace(self.request, sites=None))

    def stored_cursor_names(self, name: str) -> list[str]:
        """Before format 7, the hash covered `site` too."""
        return sorted({self.cursor_name(name), _with_hash(name, self.request)})


def _with_hash(name: str, request: Request | None) -> str:
    if request is None:
        return name
    return f"{name}\n{xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(request, order='sorted'))}"


class Entry(msgspec.Struct, array_like=True):
    """A change in one site's log of a simulation."""

    number: int
    kind: EventKind  # as far as that site can tell
    key: dict[str, str]
    moment: Moment | None  # None if it expired so long ago that it is forgotten
    expired: bool = False
    hidden: bool = False  # All its fields are withdrawn or superseded by now.
    reason: str | None = None
    selected: bool = True
    opened: float = 0.0  # with `named`, its epoch: see catalog/runs/stamps.py
    opens: bool = False  # one of the withdrawals with which that attempt begins
    saved_at: float | None = None  # known for the latest ones
    behind: bool = False  # another site had later steps by then
    stream: str = ""  # names its variables
    partial: bool = False  # It leaves other fields of its step alone.
    undone_by: int = 0  # in full: the step's next whole withdrawal, even if it was reinstated since
    rivalled: bool = False  # a withdrawal of other bytes than another site has
    named: int = 0
    saved_by: float | None = None  # no earlier than it was saved
    lost: str = ""  # in full: names the variables of a partial withdrawal
    copied: bool = False  # in full: from another site
    varying: tuple[str, ...] = ()  # the keys in which its variables differ
    shown: str = ""  # in full: names those of its variables that are not hidden, unless all are
    ordered_at: float = 0.0  # the stamp of the order that made it, if any
    fields: int = 0  # how many of those that are followed it has

    @property
    def epoch(self) -> Epoch:
        return self.named, self.opened

    @property
    def made_at(self) -> float:
        """0 if that is no longer known."""
        return self.ordered_at or self.saved_at or 0.0

    @property
    def is_undone(self) -> bool:
        return self.hidden or self.undone_by > 0

    @property
    def is_standing_step(self) -> bool:
        return self.kind == "step" and not (self.is_undone or self.lost)

    @property
    def is_plain_step(self) -> bool:
        """Plain steps are told in the order of their moments, whenever they were saved."""
        return self.is_standing_step and not self.behind


class Acts(msgspec.Struct, array_like=True):
    """The changes of a log that do the same to the same variables, each at its own moment."""

    act: Act
    variables: str
    numbers: bytes  # packed like moments, with the numbers of any originals as leads
    moments: bytes
    origin: LogName | None = None  # of copies, if it is known
    era: int = 0  # in which their versions were first saved, if that is known


class Checksum(msgspec.Struct, array_like=True):
    """Of the step that a change saved."""

    value: int  # 0 if it is no longer known
    unasked: list[str]  # the sites that were silent then
    saved_by: float
    ended_at: float  # 0 unless it is known to have expired
    fields: dict[int, bytes] = {}  # the digests of its hidden fields, until they expire

    def shares(self, other: "Checksum") -> frozenset[int]:
        """Returns the hidden fields that have the same bytes in both."""
        return frozenset(field for field, _ in self.fields.items() & other.fields.items())


class SiteSource(msgspec.Struct):
    """What one site has saved under one name."""

    name: str
    simulation: str  # sources with the same one are merged
    heard: Bookmark
    last: int
    entries: list[Entry] = []  # the first of the rest, in the order of their attempts
    default_names: list[str] = []
    in_doubt: bool = False  # whether its project is. It may then be part of any project's run.
    terminated: bool = False  # by a rescue
    # By default name: the urgent facts that the site has applied.
    facts_applied: dict[str, Versions] = msgspec.field(default_factory=dict, name="heeded")
    seen: list[tuple[RunName, Versions]] = []  # how far its copy of each record goes
    written_at: list[str] = []  # sites
    began: float | None = None
    origins: set[LogName] = set()  # where the versions of its entries may have been saved first
    listings: dict[str, dict[str, str]] = {}  # by `Entry.stream`: as from naming.listing
    # Only if asked for in full. Moments are packed.
    variables: dict[str, bytes] = {}  # by the name of a set of them: a hash of each
    standing: dict[str, bytes] = {}  # by their variables: moments heard, and not withdrawn
    copied: int = 0  # steps that it has as copies from other sites
    history: list[Acts] | None = None  # of the whole log
    live: dict[str, bytes] = {}  # by their variables: the moments that can be read
    keys: list[bytes] = []  # of the variables, packed: see naming.py
    stamps: bytes = b""  # see catalog/runs/stamps.py
    causes: bytes = b""  # as from WholeLog.causes
    same_bytes: list[SameBytes] = []
    origin_eras: set[tuple[str, int]] = set()  # with `counting`: of its copies' sites
    since_rescue: int = 0  # of its last changes, which may have the numbers of lost ones
    first_of_format_6: int = 0  # of its changes, if it has any
    fitted_by: float = 0.0  # in full: when the selector came to fit it, unless it did at once
    checksums: dict[int, Checksum] = {}  # by number, of the saves at `Look.saved_twice`
    goes_on: bool = False  # whether steps have been saved under its next name since a rescue


class Focus(msgspec.Struct):
    """What a site says of the sources that it leaves out of a look."""

    runs: set[str]  # It leaves out none of these: see `sources.merged_as`.
    has_more: bool  # whether any has unheard changes
    heard: dict[str, Bookmark]  # where a named cursor or a forgotten withdrawal has moved one
    gone: list[str]  # bookmarks to drop, once more than GONE_KEPT are of no source


class Looked(msgspec.Struct):
    sources: list[SiteSource]
    mark: str
    index: int  # of the catalog
    alternatives: dict[str, list[str]] = {}  # to a selector that matches nothing
    sequence: int = 0  # of the named cursor, as far as this site's part of it shows
    begun: dict[str, Begun] = {}  # of the named cursor, by source
    forgotten: dict[str, int] = {}  # by source: its last withdrawal that the site has forgotten
    rescued: bool = False  # whether a rescue may have lost changes
    kept: dict[LogName, CursorPart] = {}  # of the named cursor, for other sites
    focus: Focus | None = None
    eras: set[int] = set()  # with `counting`: all that the catalog has had, if it knows them


class Look(Call[Looked]):
    """Asks a site for the changes that the subscriber has not heard."""

    followed: Followed
    projects: Projects
    bookmarks: dict[str, Bookmark]  # by source
    mark: str  # of the site's catalog when the bookmarks were given
    limit: int  # of all entries
    in_full: bool = False
    cursor: tuple[str, list[str]] | None = None  # a subject and stored names, to start from as well
    runs: set[str] | None = None  # The site may leave out others. If empty, it chooses them.
    counting: bool = False  # whether the subscriber resumes from a sequence
    saved_twice: bytes = b""  # in full: moments at which several logs have saved one field


class ListRuns(Call[dict[str, set[str]]]):
    """Returns the default name of each followed run, and the sites that have written it."""

    followed: Followed
    projects: Projects


class AwaitChange(Call[None]):
    """Returns once a Look might give more than the one at this index did."""

    followed: Followed
    projects: Projects
    index: int
    lasts: dict[str, int]
    wait: float


class CompareSteps(Call[None]):
    """Has a site find the fields of some steps for which another has saved the same bytes."""

    source: str
    site: str
    moments: bytes


class KeepCursors(Call[None]):
    """Has a site keep another's parts of cursors, in case that one leaves the lake."""

    site: str
    parts: list[Passed]
    mark: str = ""  # of that site's catalog, which has them all


class Moved(Cursor, omit_defaults=True):
    owed: dict[str, KeepCursors] = {}  # to the run's sites that did not answer


class SaveCursor(Call[Moved]):
    cursor: Cursor
    subject: str
    projects: Projects = ()
    ahead: tuple[tuple[int, int], ...] = ()  # as in MoveCursor
    events: int = 0
    begun: Begun = ()
    holders: list[str] = []  # of the run, as the position shows. The site may not know them yet.


class ForgetCursor(Call[None]):
    names: list[str]  # as from `Followed.stored_cursor_names`
    subject: str
    stream: str | None  # None for all
