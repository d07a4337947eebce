"""The one place that opens ecCodes handles, and turns its errors into ours."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cubelake.errors import BadGrib
from cubelake.grib.messages.sections import only_field
from cubelake.grib.values.packing import check_reference
from cubelake.model.arrays import Buffer
from cubelake.model.caching import cached_property

_SIGN_BIT = 1 << 31


@cache
def library() -> Any:
    """ecCodes, loaded on first use because that is slow, and with its log silenced."""
    import eccodes

    eccodes.codes_context_set_logging(_log_sink())
    return eccodes


def keep_eccodes_geometry() -> None:
    """Undoes a setting of earthkit-data's, by which ecCodes places cells with other quirks."""
    os.environ.pop("ECCODES_ECKIT_GEO", None)


@cache
def _log_sink() -> Any:
    return open(os.devnull, "w")


class Handle:
    """Keys of one message. A key that is undefined or coded as missing reads as None."""

    def __init__(self, raw: int) -> None:
        self.raw = raw
        self._codes = library()

    @cached_property
    def param(self) -> int:
        """`paramId`, 0 if unknown. Each search of the parameter tables takes most of 1 ms."""
        return self.integer("paramId") or 0

    def has(self, key: str) -> bool:
        return bool(self._codes.codes_is_defined(self.raw, key))

    def text(self, key: str) -> str | None:
        return self._codes.codes_get_string(self.raw, key) if self.has(key) else None

    def integer(self, key: str) -> int | None:
        values = self.integers(key)
        return values[0] if values and values[0] != self._codes.CODES_MISSING_LONG else None

    def integers(self, key: str) -> list[int]:
        return self._codes.codes_get_long_array(self.raw, key).tolist() if self.has(key) else []

    def scaled(self, quantity: str) -> Decimal | None:
        """GRIB2's pair of scaledValueOf... and scaleFactorOf... keys, exactly."""
        value = self.integer(f"scaledValueOf{quantity}")
        if value is None:
            return None
        if value > _SIGN_BIT:  # ecCodes reads some as unsigned, though centres write a sign
            value = _SIGN_BIT - value
        return Decimal(value).scaleb(-(self.integer(f"scaleFactorOf{quantity}") or 0))

    def param_fixes(self, key: str) -> bool:
        """Whether the parameter's definition includes `key`, as that of 2t includes its height."""
        param, value = self.param, self.integer(key)
        if not param or value is None:
            return False
        self.set(key, 190 if value != 190 else 191)  # reserved in the code tables
        changed = self.integer("paramId") != param
        self.set(key, value)
        return changed

    def offset(self, key: str) -> int | None:
        return self._codes.codes_get_offset(self.raw, key) if self.has(key) else None

    def set(self, key: str, value: int | float | str) -> None:
        self._codes.codes_set(self.raw, key, value)

    def names(self, namespace: str) -> list[str]:
        iterator = self._codes.codes_keys_iterator_new(self.raw, namespace)
        names = []
        while self._codes.codes_keys_iterator_next(iterator):
            names.append(self._codes.codes_keys_iterator_get_name(iterator))
        self._codes.codes_keys_iterator_delete(iterator)
        return names


@contextmanager
def opened(message: Buffer) -> Iterator[Handle]:
    codes = library()
    try:
        raw = codes.codes_new_from_message(memoryview(message))
        try:
            yield Handle(raw)
        finally:
            codes.codes_release(raw)
    except (codes.CodesInternalError, UnicodeError) as error:
        raise BadGrib(f"ecCodes cannot read the message: {error}") from error


@contextmanager
def new_message() -> Iterator[Handle]:
    """A blank GRIB2 message."""
    raw = library().codes_grib_new_from_samples("GRIB2")
    try:
        yield Handle(raw)
    finally:
        library().codes_release(raw)


def decode(message: Buffer) -> NDArray[np.float64]:
    """All values in stored order, exactly as ecCodes gives them, with NaN for missing cells."""
    check_reference(only_field(message))
    with opened(message) as handle:
        handle.set("missingValue", float("nan"))
        return library().codes_get_double_array(handle.raw, "values")
