"""In a worker: one key of a store. The layouts that were last used are kept."""

import msgspec
from cachetools import LRUCache

from cubelake.client.lake import Lake
from cubelake.client.stores.layout import ZarrLayout
from cubelake.errors import BadRequest, Incomplete, NotFound
from cubelake.frontends.zarr.tickets import KeyOrder, Pinned
from cubelake.protocol.api import Query
from cubelake.protocol.zarr import StoreOrder
from cubelake.query import jsonable

_layouts = LRUCache[tuple[str, bytes], ZarrLayout](16)


def content_of(lake: Lake, token: str, body: bytes) -> bytes:
    """Empty for a key that the store does not have."""
    try:
        asked = msgspec.json.decode(body, type=KeyOrder)
    except (msgspec.MsgspecError, RecursionError) as error:
        raise BadRequest(f"the body is not the JSON expected: {error}") from error
    order = asked.store.order
    if asked.key is None:
        layout, snapshot = _lay_out(lake, order)
        keys = jsonable(order.query.request) | ({"as_of": snapshot} if snapshot else {})
        pinned = StoreOrder(Query(keys, order.query.partial), order.chunks)
        return msgspec.json.encode(Pinned(pinned, layout.fingerprint()))
    if (name := (token, msgspec.json.encode(asked.store))) not in _layouts:
        try:
            layout, _ = _lay_out(lake, order)
        except NotFound as error:  # A reader would take that status for an absent key.
            raise Incomplete(f"the store's fields are gone: {error}") from error
        if layout.fingerprint() != asked.store.fingerprint:
            raise Incomplete(
                "the store no longer has the fields that it had: ask for a new address"
            )
        _layouts[name] = layout
    return _layouts[name].get(asked.key) or b""


def _lay_out(lake: Lake, order: StoreOrder) -> tuple[ZarrLayout, str | None]:
    dataset = lake.open_dataset(order.query)
    return ZarrLayout.of(dataset, order.chunks), dataset.attrs.get("snapshot")
