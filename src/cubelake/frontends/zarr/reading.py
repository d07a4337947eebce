"""In a worker: one key of a store. The layouts that were last used are kept."""

import msgspec
import xarray as xr
from cachetools import LRUCache

from cubelake.client.lake import Lake
from cubelake.client.stores.datacube import dimensions_of, variables_of
from cubelake.client.stores.layout import SHAPES, ZarrLayout
from cubelake.errors import BadRequest, Incomplete, NotFound, TooLarge
from cubelake.frontends.zarr.tickets import Described, KeyOrder, Pinned
from cubelake.protocol.api import Query
from cubelake.protocol.zarr import StoreOrder
from cubelake.query import jsonable

_layouts = LRUCache[tuple[str, bytes, str], ZarrLayout](16)


def content_of(lake: Lake, token: str, body: bytes) -> bytes:
    """Empty for a key that the store does not have."""
    try:
        asked = msgspec.json.decode(body, type=KeyOrder)
    except (msgspec.MsgspecError, RecursionError) as error:
        raise BadRequest(f"the body is not the JSON expected: {error}") from error
    order = asked.store.order
    if asked.describes:
        return msgspec.json.encode(_described(lake, order.query))
    if asked.key is None:
        return msgspec.json.encode(_pinned(lake.open_dataset(order.query), order))
    if (name := (token, msgspec.json.encode(asked.store), asked.only)) not in _layouts:
        try:
            layout = ZarrLayout.of(view := lake.open_dataset(order.query), order.chunks)
        except NotFound as error:  # A reader would take that status for an absent key.
            raise Incomplete(f"the store's fields are gone: {error}") from error
        if layout.fingerprint() != asked.store.fingerprint:
            raise Incomplete(
                "the store no longer has the fields that it had: ask for a new address"
            )
        if asked.only and asked.only not in view.data_vars:
            raise BadRequest(f"the store has no variable {asked.only[:80]!r}")
        _layouts[name] = ZarrLayout.of(view[[asked.only]], order.chunks) if asked.only else layout
    return _layouts[name].get(asked.key) or b""


def _pinned(view: xr.Dataset, order: StoreOrder) -> Pinned:
    snapshot = view.attrs.get("snapshot")
    keys = jsonable(order.query.request) | ({"as_of": snapshot} if snapshot else {})
    fingerprint = ZarrLayout.of(view, order.chunks).fingerprint()
    return Pinned(StoreOrder(Query(keys, order.query.partial), order.chunks), fingerprint)


def _described(lake: Lake, query: Query) -> Described:
    orders = {name: StoreOrder(query, name) for name in SHAPES}
    try:
        view = lake.open_dataset(query)
        stores = {name: _pinned(view, order) for name, order in orders.items()}
    except (BadRequest, Incomplete, NotFound, TooLarge) as error:
        return Described(
            {name: Pinned(order) for name, order in orders.items()}, trouble=str(error)
        )
    return Described(stores, dimensions_of(view), variables_of(view))
