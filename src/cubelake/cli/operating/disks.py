"""Calls from the command line to a node on the same machine."""

from contextlib import closing
from dataclasses import replace
from typing import TypeVar

from cubelake.config import DiskEntry, LakeConfig
from cubelake.membership.lines import Lines
from cubelake.transport import Call, Credentials

R = TypeVar("R")


async def ask_disk(
    config: LakeConfig, entry: DiskEntry, call: Call[R], timeout: float | None = None
) -> R:
    """Reaches whichever disk is in that folder."""
    # With the node's own key, and not the one by which it would call another node.
    credentials = replace(Credentials.of(config, entry.node.name), storage_site=None)
    lines = Lines.to(entry.node, credentials)
    callee = (lines.of_disk(entry.disk.name) if entry.node.disks else lines).inquiry
    with closing(callee.peer):
        return await callee.ask(call, timeout)
