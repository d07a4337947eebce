"""Work that the kernel does on threads of its own, which never take the GIL.

A function that is given an address returns at once, and its outcome arrives in that mailbox.
Its reads take no turn in the disk's queue, and are only counted.
"""

from typing import Any

from cubelake.kernel import _native

Address = tuple[Any, ...]  # A mailbox, and whatever must live until the task has ended.
# The address, the outcome or else None, reads, their bytes and seconds, and processor seconds.
Ended = tuple[Address, Any, int, int, float, float]


def new_mailbox(bell: int) -> object:
    """`bell` is an eventfd that stays open for good. It rings when the first task has ended."""
    return _native.new_mailbox(bell)


def empty_mailbox(mailbox: object) -> list[Ended]:
    return _native.empty_mailbox(mailbox)


def close_file(fd: int) -> None:
    """A thread that has made a mailbox leaves this to another, since it may wait for the disk."""
    _native.close_file(fd)
