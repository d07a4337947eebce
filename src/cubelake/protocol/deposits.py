"""How a writer leaves a large field on a node, so that its bytes pass through no gateway."""

import msgspec

SMALLEST, LARGEST = 8 << 20, 512 << 20  # bytes of a field that is sent this way


class Permit(msgspec.Struct):
    """Lets its bearer connect to one node once, within seconds, and send a field of one size."""

    host: str
    port: int
    ticket: bytes  # the greeting
    stand_in: bytes  # what the upload then holds in the field's place


class Deposit(msgspec.Struct, tag=True):
    """The call whose body is the field."""
