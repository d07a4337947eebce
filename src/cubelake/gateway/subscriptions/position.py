"""Where a subscriber stands in the logs of all sites. The subscriber keeps it, as text."""

import base64
import binascii
import functools
import zlib
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from cachetools import LRUCache

from cubelake.catalog.runs.bookmarks import Begun, Bookmark, Count
from cubelake.catalog.runs.whole_log import LogName
from cubelake.errors import BadRequest, TooLarge
from cubelake.protocol.positions import LINK

PLAIN, COMPRESSED = "p", "z"
MOST_PLAIN_BYTES, MOST_BYTES = 300, 4 << 20
MOST_NUMBERS = 50_000  # sources, and ranges and events that were heard ahead
SHORT = 500  # characters of a position that is always written whole
NUMBERS_KEPT = 200_000  # of the long positions that were last read or given
_URL_SAFE = bytes.maketrans(b"+/", b"-_")
# Its last member gave each simulation's latest step, which only shortened some waits.
_OfFormat2 = tuple[Count, dict[str, dict[str, Bookmark]], dict[str, str], dict[str, list[object]]]


class _Written(NamedTuple):
    text: str
    position: "Position"  # that the text says. It is never changed.
    size: int  # no less than its own


_written = LRUCache[str, _Written](NUMBERS_KEPT, lambda one: one.size + len(one.text) // 100)


class Position(msgspec.Struct, array_like=True, omit_defaults=True, dict=True):
    sequence: Count = 0
    bookmarks: dict[str, dict[str, Bookmark]] = {}  # by site and source
    marks: dict[str, str] = {}  # by site, once it has answered. It shows a restore
    begun: dict[str, dict[str, Begun]] = {}  # by site and source

    @functools.cached_property
    def read_from(self) -> _Written | None:
        """The long text that it began as, if any."""
        return None

    def copy(self) -> "Position":
        bookmarks = {site: own.copy() for site, own in self.bookmarks.items()}
        begun = {site: own.copy() for site, own in self.begun.items()}
        return Position(self.sequence, bookmarks, self.marks.copy(), begun)

    def size(self) -> int:
        begun = sum(1 + len(one) for own in self.begun.values() for one in own.values())
        marked = sum(1 + len(one.ahead) for own in self.bookmarks.values() for one in own.values())
        return marked + begun

    def has(self, site: str, source: str, number: int) -> bool:
        return self.bookmarks.get(site, {}).get(source, Bookmark()).has(number)

    def begun_in(self, site: str, source: str) -> Begun:
        return self.begun.get(site, {}).get(source, ())

    def begin(self, site: str, source: str, begun: Begun) -> None:
        own = self.begun.pop(site, {})
        own[source] = begun
        if not begun:
            del own[source]
        if own:
            self.begun[site] = own

    def parts(self) -> dict[tuple[str, str], tuple[Bookmark, Begun]]:
        """What has been heard of each log, by site and source."""
        return {
            (site, name): (
                self.bookmarks.get(site, {}).get(name, Bookmark()),
                self.begun_in(site, name),
            )
            for by_site in (self.bookmarks, self.begun)
            for site in by_site
            for name in by_site[site]
        }

    def text(self) -> str:
        form, packed = PLAIN, msgspec.msgpack.encode(self)
        if len(packed) > MOST_PLAIN_BYTES:
            form, packed = COMPRESSED, zlib.compress(packed)
        text = binascii.b2a_base64(packed + zlib.crc32(packed).to_bytes(4, "big"))
        return form + text.translate(_URL_SAFE, b"=\n").decode()

    def linked_text(self) -> str:
        """The text that it was read from and one more link, if that can say all that has moved."""
        if not self.read_from:
            return self.text()
        text, before, size = self.read_from
        if self == before:
            return text
        moved = {(site, n) for one in (self, before) for site in one.begun for n in one.begun[site]}
        for site, own in self.bookmarks.items():
            moved |= {(site, n) for n, _ in own.items() ^ before.bookmarks.get(site, {}).items()}
        (link := Position()).take(self, sorted(moved))
        (after := before.copy()).take(link, link.parts())
        if after != self or not _fits(added := link.text(), _room_after(text)):
            return self.text()
        text, size = text + LINK + added, size + link.size()
        if size <= MOST_NUMBERS:
            _written[text] = _Written(text, after, size)
        return text

    @classmethod
    def parse(cls, text: str) -> "Position":
        if not SHORT < len(text) <= MOST_BYTES:
            return cls._parsed(text)
        if not (known := _written.get(text)):
            position = cls._parsed(text)
            known = _written[text] = _Written(text, position, position.size())
        position = known.position.copy()
        position.read_from = known
        return position

    @classmethod
    def _parsed(cls, text: str) -> "Position":
        try:
            first, *links = text.split(LINK)
            position = cls._decoded(first, compressed=first.startswith(COMPRESSED))
            for link in map(cls._decoded, links):
                position.take(link, link.parts())
            return position._checked()
        except (ValueError, zlib.error, msgspec.MsgspecError):
            said = f"{text[:40]!r} is neither a sequence nor the whole position of an event"
            raise BadRequest(said) from None

    def take(self, later: "Position", logs: Iterable[LogName]) -> None:
        """Moves to where another position stands in these logs."""
        self.sequence = later.sequence
        self.marks |= later.marks
        for site, source in logs:
            if heard := later.bookmarks.get(site, {}).get(source):
                self.bookmarks.setdefault(site, {})[source] = heard
            self.begin(site, source, later.begun_in(site, source))

    @classmethod
    def _decoded(cls, text: str, *, compressed: bool = False) -> "Position":
        checked = base64.urlsafe_b64decode(text[1:] + "==")
        if zlib.crc32(packed := checked[:-4]).to_bytes(4, "big") != checked[-4:]:
            raise ValueError
        if compressed:
            packed = zlib.decompressobj().decompress(packed, MOST_BYTES)
        try:
            return msgspec.msgpack.decode(packed, type=cls)
        except msgspec.ValidationError:
            return cls(*msgspec.msgpack.decode(packed, type=_OfFormat2)[:3])

    def _checked(self) -> "Position":
        if self.size() > MOST_NUMBERS:
            raise TooLarge(
                f"a position can keep {MOST_NUMBERS:,} simulations: subscribe to fewer at once"
            )
        with_gaps = (one for own in self.bookmarks.values() for one in own.values() if one.ahead)
        if not all(one.is_in_order for one in with_gaps):
            raise ValueError
        return self


class Trail:
    """Writes a position as it moves: a long one in links, as in protocol/positions.py."""

    def __init__(self, position: Position) -> None:
        self._position = position
        self.moved = set[LogName]()  # since the last text
        self._room = 0  # for links, so that they never add more than half to a position's length

    def text(self) -> str:
        moved = sorted(self.moved)
        self.moved.clear()
        if self._room:
            (link := Position()).take(self._position, moved)
            if _fits(text := link.text(), self._room):
                self._room -= len(LINK + text)
                return LINK + text
        text = self._position.linked_text()
        self._room = _room_after(text)
        return text


def _room_after(text: str) -> int:
    first = len(text.partition(LINK)[0])
    return max(0, first + first // 2 - len(text)) if first > SHORT else 0


def _fits(link: str, room: int) -> bool:
    return link.startswith(PLAIN) and len(link) < room
