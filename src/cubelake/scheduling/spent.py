"""What a node's time went on, while it answered one call."""

from contextvars import ContextVar

import msgspec


class Spent(msgspec.Struct, array_like=True, gc=False):
    """Seconds. What the parts leave of the whole was spent waiting for the node's own threads."""

    inside: float = 0.0  # from when the call was taken up until its reply was ready
    computing: float = 0.0
    disk: float = 0.0  # with the wait in the disk's queue
    helpers: float = 0.0  # waiting for other machines' bytes


# Of the call that is being answered. Nobody reads the default, to which all other work is added.
spending = ContextVar("spending", default=Spent())  # noqa: B039
