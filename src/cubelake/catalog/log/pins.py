"""A reader's claim on the bytes that were readable at an entry of the catalog."""


class Pin:
    """It is among `pins` until it is closed, or its `with` block ends."""

    __slots__ = ("_pins", "index")

    def __init__(self, pins: set["Pin"], index: int) -> None:
        self._pins, self.index = pins, index
        pins.add(self)

    def close(self, *_: object) -> None:
        self._pins.discard(self)

    def __enter__(self) -> None:
        pass

    __exit__ = close
