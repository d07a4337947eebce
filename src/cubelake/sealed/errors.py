"""What can go wrong with a sealed volume, beside a failing disk."""

import errno

from cubelake.model.arrays import Ints


class BadHead(ValueError):
    """It is damaged, or of a version that this release does not know."""


class BadScratch(OSError):
    def __init__(self) -> None:
        super().__init__(errno.EIO, "the scratch space does not give back what was written to it")


class NotReproduced(Exception):
    """Encoding these fields' integers does not give their bytes, so they cannot be cubes."""

    def __init__(self, fields: Ints) -> None:
        super().__init__(f"{len(fields)} fields were packed by another encoder")
        self.fields = fields


class Unsealable(Exception):
    """Some fields did not give their digests, so this copy of them is damaged."""

    def __init__(self, fields: Ints) -> None:
        super().__init__(f"{len(fields)} of the volume's fields are damaged")
        self.fields = fields  # their places among those that were given


class NotWholeLayers(Exception):
    """The fields of a merge are not whole layers of cubes, so they cannot be copied."""


class LostBytes(Exception):
    """Bytes of a stripe that is being merged can be neither read nor rebuilt."""
