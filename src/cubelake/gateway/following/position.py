"""Where a subscriber stands in the logs of all sites. The subscriber keeps it, as text."""

import base64
import binascii
import zlib

import msgspec

from cubelake.catalog.simulations.bookmarks import Begun, Bookmark, Count
from cubelake.errors import BadRequest, TooLarge

PLAIN, COMPRESSED = "p", "z"
MOST_PLAIN_BYTES, MOST_BYTES = 300, 4 << 20
MOST_NUMBERS = 50_000  # sources, and ranges and events that were heard ahead
_URL_SAFE = bytes.maketrans(b"+/", b"-_")


class Position(msgspec.Struct, array_like=True, omit_defaults=True):
    sequence: Count = 0
    bookmarks: dict[str, dict[str, Bookmark]] = {}  # by site and source
    marks: dict[str, str] = {}  # by site, once it has answered. It shows a restore
    begun: dict[str, dict[str, Begun]] = {}  # by site and source

    def size(self) -> int:
        begun = sum(1 + len(one) for own in self.begun.values() for one in own.values())
        marked = sum(1 + len(one.ahead) for own in self.bookmarks.values() for one in own.values())
        return marked + begun

    def has(self, site: str, source: str, number: int) -> bool:
        return self.bookmarks.get(site, {}).get(source, Bookmark()).has(number)

    def begun_in(self, site: str, source: str) -> Begun:
        return self.begun.get(site, {}).get(source, ())

    def begin(self, site: str, source: str, begun: Begun) -> None:
        own = self.begun.pop(site, {}) | {source: begun}
        if own := {name: one for name, one in own.items() if one}:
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

    @classmethod
    def parse(cls, text: str) -> "Position":
        try:
            checked = base64.urlsafe_b64decode(text[1:] + "==")
            packed = checked[:-4]
            if zlib.crc32(packed).to_bytes(4, "big") == checked[-4:]:
                if text[0] == COMPRESSED:
                    packed = zlib.decompressobj().decompress(packed, MOST_BYTES)
                return msgspec.msgpack.decode(packed, type=cls)._checked()
        except (ValueError, zlib.error, msgspec.MsgspecError):
            pass
        raise BadRequest(f"{text[:40]!r} is neither a sequence nor the whole position of an event")

    def _checked(self) -> "Position":
        if self.size() > MOST_NUMBERS:
            raise TooLarge(
                f"a position can keep {MOST_NUMBERS:,} simulations: subscribe to fewer at once"
            )
        if not all(one.is_in_order for own in self.bookmarks.values() for one in own.values()):
            raise ValueError
        return self
