"""A layout as a read-only store of zarr-python."""

import asyncio
from collections.abc import AsyncIterator
from typing import Any, Self

from zarr.abc.store import ByteRequest
from zarr.core.buffer import Buffer, BufferPrototype, cpu
from zarr.storage import MemoryStore

from cubelake.client.stores.layout import ZarrLayout, chunk_name
from cubelake.errors import BadRequest, CubelakeError


class LakeStore(MemoryStore):
    """The metadata is in memory, and each chunk is a request to the lake."""

    def __init__(self, layout: ZarrLayout) -> None:
        self._layout = layout
        metadata: dict[str, Buffer] = {
            key: cpu.Buffer.from_bytes(own) for key, own in layout.metadata.items()
        }
        super().__init__(metadata, read_only=True)

    def with_read_only(self, read_only: bool = False) -> Self:
        if not read_only:
            raise BadRequest("this store only reads the lake: open it with mode='r'")
        return self

    async def get(
        self,
        key: str,
        prototype: BufferPrototype | Any = None,
        byte_range: ByteRequest | None = None,
    ) -> Buffer | None:
        if not self._layout.chunk(key):
            return await super().get(key, prototype, byte_range)
        try:
            content = await asyncio.to_thread(self._layout.get, key)
        except (KeyError, FileNotFoundError) as error:  # Wrappers take these for an absent chunk.
            raise CubelakeError(f"the chunk {key} cannot be read: {error}") from error
        assert content is not None
        held = MemoryStore({key: cpu.Buffer.from_bytes(content)})
        return await held.get(key, prototype, byte_range)

    async def exists(self, key: str) -> bool:
        return key in self._layout.metadata or bool(self._layout.chunk(key))

    async def list(self) -> AsyncIterator[str]:
        for key in self._layout.metadata:
            yield key
        for name, array in self._layout.arrays.items():
            for place in array.places():
                yield f"{name}/{chunk_name(place)}"

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        async for key in self.list():
            if key.startswith(prefix):
                yield key
