"""The catalog's rows for variables and their schedules."""

import msgspec

from cubelake.model.field import Variable
from cubelake.model.moments import Moment

VARIABLES_A_PAGE = 256


class Known(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """A variable, with a summary of every moment at which the site has held it."""

    variable: Variable
    latest: Moment | None = None
    cadence: bytes = b""
    rescheduled: int = 0  # the last entry that changed what was due until then; from format 3 on


class Redeclared(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What was declared for some variables until an entry, which earlier snapshots still need."""

    entry: int
    variables: bytes  # a packed set
    before: bytes  # the packed Declarations that it ended
    added: bytes = b""  # and those that it began. Without them, `before` is all that there were.


class Rescheduled(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The schedule that some variables had between two entries, which snapshots still need."""

    since: int
    until: int
    variables: bytes  # a packed set
    cadence: bytes
