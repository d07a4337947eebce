"""What the entry gateway asks of a gateway at each site, its own included."""

import math
from typing import Literal, NamedTuple

import msgspec
import xxhash

from cubelake.errors import Missing
from cubelake.model.field import Variable
from cubelake.model.moments import Moment
from cubelake.protocol.answer import FIRST_TILES, PackedResult
from cubelake.protocol.api import SiteCost
from cubelake.protocol.timings import SiteTimings
from cubelake.query import Request
from cubelake.query.completeness.gaps import Gap
from cubelake.query.completeness.reasons import Gone
from cubelake.runs.record import RunName, Versions
from cubelake.runs.scopes import Scopes
from cubelake.scheduling.effort import Size
from cubelake.security.tokens import Projects
from cubelake.transport import Call

Want = Literal["values", "messages", "keys", "cost"]
FIRST_WINDOW = 4  # batches that are asked for at once, of whole fields or of a reduction


class RunHistory(NamedTuple):
    run: RunName
    facts_applied: Versions  # the urgent facts of its record that the site has applied
    restarts: bytes  # the claims of the latest ones within the times asked


class ClosedRun(NamedTuple):
    """A run that was asked for, and that the reader may not see at the site."""

    code: int  # in place of its name and project
    base: int | None  # of an operational forecast
    may_be_open: bool  # It was stored in doubt, and has the open run's code.

    @staticmethod
    def code_of(run: RunName) -> int:
        return xxhash.xxh3_64_intdigest("\n".join(run).encode())


Orders = dict[RunName, Versions]  # for each run, the stamp of each site's last order


class Reread(msgspec.Struct, forbid_unknown_fields=True):
    """Asks for a result as it was at a mark, but after some orders that the site heard of later."""

    mark: str
    orders: Orders
    kept_as: str = ""  # a kept snapshot, so that it has the steps which have since expired


class Keeping(msgspec.Struct, forbid_unknown_fields=True, frozen=True):
    """Why a result's snapshot may be read again. See kept_snapshots.py."""

    call: str = ""  # the client's, if it has named it. Each of its tickets begins so.
    is_chained: bool = False  # The call may go on with further requests, by `as_of`.
    has_company: bool = False  # Other sites' results may hold up the answer, or change it.


class ResultHistory(msgspec.Struct):
    """What a result says of its simulations' past. See planning/history.py."""

    mark: str = ""  # of its snapshot
    gone: list[Gone] = []
    rivals: list[Missing] = []  # what it delivers that another site has with other bytes
    lapsed: list[Missing] = []  # what may have expired since the snapshot that was asked for
    runs: list[RunHistory] = []
    stamp: float = math.inf  # of the last urgent fact that the site had stated, in any record
    last_gone: int = 0  # no later entry hid or expired any field which was asked for
    scopes: Scopes = {}  # of the runs' restarts
    closed: list[ClosedRun] = []
    restarted: list[RunHistory] = []  # runs that the request may mean, and does not reach here
    orders: Orders = {}  # that it is the outcome of, for every run that it reaches
    credits: dict[str, dict[str, str]] = {}  # of the runs that it reaches, if they have any
    mixed: list[Missing] = []  # what it delivers of steps that a higher attempt replaced in part
    kept: list[str] = []  # the names of the site's kept snapshots
    lapsed_at: dict[int, bytes] = {}  # the moments of `lapsed` by series, if all are known
    earlier: Reread | None = None  # what an earlier try at the call had, if fields have gone since


TimeSpan = tuple[Moment, Moment]  # the first and the last


class Nearer(msgspec.Struct, forbid_unknown_fields=True):
    """What sites that are nearer to the entry gateway are thought to have of the same runs."""

    spans: dict[str, tuple[TimeSpan, ...]]  # by default name. The nearest site has none for it.
    wanted: frozenset[int] = frozenset()  # the codes of variables that are to be sent all the same


class CopiedSeries(NamedTuple):
    versions: bytes  # a hash of each field's origin, and its number there, packed like moments
    skipped: bytes | None  # spans of the rows that are not sent, within the series. None for all


class Opened(msgspec.Struct):
    site_result: PackedResult
    cost: SiteCost
    batches: int  # still to be read; if none, the body has all the frames. 1 for a reduction
    read_bytes: int = 0
    gaps: list[Gap] = []
    history: ResultHistory = msgspec.field(default_factory=ResultHistory)
    held_cells: dict[str, bytes] = {}  # by grid, a digest of those that `ReadCells` gives
    copied: dict[int, CopiedSeries] = {}  # the series of the runs in `nearer`, by their places
    account_mark: str = ""  # Only of a site in maintenance: what the answer's snapshot has for it.
    kept_as: str = ""  # If its steps may expire: the name of its snapshot, which is to be held.
    is_noted: bool = False  # in the catalog. Otherwise `KeepResult` does that.
    timings: SiteTimings = msgspec.field(default_factory=SiteTimings)


class BatchEnd(msgspec.Struct, array_like=True):
    """What a site says of a batch, beside its frames."""

    read_bytes: int  # by nodes
    gaps: list[Gap]
    timings: SiteTimings
    disk_seconds: float = 0.0


class OpenResult(Call[Opened]):
    ticket: str
    request: Request
    want: Want
    analyst: str
    request_id: str
    tolerated: list[str] = []  # reasons for a gap. Any other makes the call fail
    projects: Projects = ()
    newest_tiles: int = FIRST_TILES  # the newest encoding that the client reads
    reread: Reread | None = None
    nearer: Nearer | None = None
    names_only: bool = False  # The fields are chosen as for `want`, but none is read.
    keeping: Keeping | None = None
    waited: float = 0.0  # seconds, at the entry gateway. It is admitted by these two.
    may_be_large: bool = False
    size: Size = "small"  # of the work that the entry gateway has made room for
    is_partial: bool = False  # The entry gateway lists the points which are off a grid.


class HoldResult(Call[None]):
    """Lasts until it is cancelled, and the snapshot with it. After a cut it can be made again."""

    ticket: str


class KeepResult(Call[None]):
    """Notes a held snapshot in the catalog. Only of a result that has `kept_as`."""

    ticket: str


class IsHeld(Call[bool]):
    ticket: str


class ReadCells(Call[None]):
    """The body is one grid's encoded Cells."""

    ticket: str
    grid: str


class ReadBatch(Call[BatchEnd]):
    """The body is frames. May be sent with OpenResult."""

    ticket: str
    number: int

    @property
    def takes_sections(self) -> bool:
        return True


class ReductionInputs(msgspec.Struct, array_like=True):
    """What a site must know of the whole answer, to reduce its result."""

    basis: bytes  # from `pack_basis`
    masks: dict[str, bytes] = {}  # by grid, as from `masks.pack_ranges`
    band: int = 0  # of the basis's bands
    means: dict[int, bytes] | None = None  # by flow. With bands, None asks for these means.


class Guess(msgspec.Struct):
    """How a reduction is likely to go, from an earlier request with the same keys."""

    inputs: ReductionInputs
    batches: dict[str, int]  # by site

    def size(self) -> int:
        """About its bytes of memory."""
        return 4096 + len(self.inputs.basis) + sum(map(len, self.inputs.masks.values()))


class ReduceBatch(Call[BatchEnd]):
    """As ReadBatch, for a reduction. Inputs sent with OpenResult are a guess, and may fail."""

    ticket: str
    number: int
    inputs: ReductionInputs


class FirstApplied(Call[str]):
    """Asks for the first mark at which the site had applied these urgent facts. Empty if none."""

    facts: list[tuple[RunName, Versions]]


class Digests(Call[list[bytes | None]]):
    """Asks for digests of one variable's fields. An expired one's is empty, a lost one's None."""

    variable: Variable
    moments: bytes
    as_of: str | None = None  # a mark
    reread: Reread | None = None  # as for the result that has the fields
