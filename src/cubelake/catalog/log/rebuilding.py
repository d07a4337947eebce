"""From a state to a checkpoint and back, and from the nodes' copies of the log to a new store."""

import asyncio
import logging
from collections.abc import Callable

from cubelake.catalog.applying import HalfApplied, apply_entry
from cubelake.catalog.eras import Mark
from cubelake.catalog.log.creating import CreationOrder
from cubelake.catalog.log.log_replicas import LogReplicas
from cubelake.catalog.state import checkpoints
from cubelake.catalog.state.indexed import State
from cubelake.catalog.stores.base import Checkpoint, LogStore, Page
from cubelake.errors import Unavailable
from cubelake.protocol.formats import FORMAT
from cubelake.runtime import runtime

log = logging.getLogger(__name__)
SKIPPED = 2  # by a rebuild, to pass an entry that was decided and reached only a silent node


async def snapshot(state: State) -> Checkpoint:
    generation, index, tables = state.generation, state.index, state.snapshot()
    return Checkpoint(generation, index, await asyncio.to_thread(checkpoints.pack, tables))


def replay(checkpoint: Checkpoint, entries: list[bytes] | None = None) -> State:
    state = State(checkpoint.generation, checkpoint.index, checkpoint.state)
    if state.tables.packed_at not in (0, checkpoint.index):
        raise ValueError(f"the checkpoint is of entry {state.tables.packed_at}, not {state.index}")
    for entry in entries or []:
        apply_entry(state, entry)
    return state


def _replay_what_counts(checkpoint: Checkpoint, entries: list[bytes]) -> State:
    """Leaves out a last entry on which a rule fails, since no gateway can have acknowledged it.

    If an entry follows it, or the failure came from the machine, some gateway may have applied it.
    """
    try:
        return replay(checkpoint, entries)
    except HalfApplied as error:
        is_last = error.index == checkpoint.index + len(entries)
        if not is_last or isinstance(error.__cause__, MemoryError | OSError | RecursionError):
            raise Unavailable(str(error)) from error
        log.error("%s, and is left out. Report this bug", error, exc_info=True)
    state = replay(checkpoint, entries[:-1])
    state.index += 1
    return state


def new_generation() -> int:
    return runtime().random.getrandbits(62) + 1


def _served(state: State) -> Mark:
    """Until a rebuilt state is anchored, the nodes know nothing of the entries that it skipped."""
    is_anchored = state.tables.anchored == state.generation
    return state.mark() if is_anchored else state.mark(max(0, state.index - SKIPPED))


async def rebuild_store(
    store: LogStore,
    page: Page,
    log_replicas: LogReplicas,
    held: Callable[[], State],
    creation: CreationOrder | None,
) -> None:
    """Refills a store that is empty or behind the nodes. A new site starts this way too."""
    recovered = await log_replicas.recover()
    state = await asyncio.to_thread(_replay_what_counts, recovered.checkpoint, recovered.entries)
    log_replicas.require_whole(recovered, state)
    if not state.has_passed(_served(held())):
        raise Unavailable(
            "the nodes recall less than this gateway has already served."
            " If the whole site was restored on purpose, restart the gateway"
        )
    if outside := log_replicas.outside(state):
        raise Unavailable(
            f"the nodes hold two histories of the catalog, one of them on {', '.join(outside)}:"
            " stop the nodes of the one that is not wanted"
        )
    if not recovered.checkpoint.generation:
        if creation:
            creation.require()
        state.tables.format = FORMAT
        state.tables.is_new = True
    state.generation, state.index = new_generation(), state.index + SKIPPED
    # The store may still work for another gateway, whose commits since then were not recovered.
    if not await store.restore(page.generation, await snapshot(state), page.committed):
        # Either a rival has rebuilt it, or those commits could overtake every further attempt.
        await store.stop_appends(page.generation)
    elif recovered.entries:
        log.warning("rebuilt the catalog from the nodes, up to entry %d", state.index)
