"""Saves what a running job writes into a pipe, a step at a time."""

import contextlib
import io
import os
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

from cubelake import grib
from cubelake.client.write.step import Step
from cubelake.errors import BadGrib
from cubelake.grib.messages.gaps import RESCUE_LABEL
from cubelake.grib.messages.splitting import Splitter
from cubelake.model.arrays import Buffer
from cubelake.model.moments import Moment
from cubelake.model.run_names import run_name
from cubelake.protocol.api import Receipt

READ_BYTES = 1 << 20


class _Begun(NamedTuple):
    moment: Moment
    step: Step
    ending: contextlib.ExitStack


def follow(
    pipe: io.BufferedIOBase,
    new_step: Callable[[], Step],
    overrides: Mapping[str, str],
    whole: int | None,
    stream: str | None = None,
) -> Iterator[Receipt]:
    """A simulation's step is saved when its next time begins.

    A job that dies closes its pipe just as one that ends. So the last steps are saved only if they
    have `whole` fields together, also if bad bytes follow them. With a `stream`, all keys are of
    that one simulation.
    """
    begun: dict[str, _Begun] = {}  # by simulation
    fields = Counter[str]()  # in those steps, with 0 for a simulation that has only saved ones
    left = set[str]()  # forecasts that have had no field since the next one began

    def save(name: str) -> Receipt:
        own = begun.pop(name)
        fields[name] = 0
        own.ending.close()
        assert own.step.receipt
        return own.step.receipt

    def known_to_be_whole() -> list[str]:
        names = [name for name in begun if name not in left]
        return names if sum(fields[name] for name in names) == whole else []

    def end_forecasts(earlier: list[str]) -> Iterator[Receipt]:
        """The job of an earlier forecast may have ended or died, or may run beside the next."""
        yield from map(save, known_to_be_whole())
        left.update(begun.keys() & earlier)

    def until_bad_bytes() -> Iterator[tuple[Buffer, tuple[str, int, int]]]:
        try:
            for offset, field in _fields_in(pipe, splitter):
                try:
                    yield field, grib.peek(field, overrides)
                except BadGrib as error:
                    raise BadGrib(f"at byte {offset}: {error}") from error
        except BadGrib as error:
            faults.append(error)

    splitter, faults = Splitter(), list[BadGrib]()
    try:
        for field, (name, base, lead) in until_bad_bytes():
            prefix = name.removesuffix(run_name("", base))
            if stream:
                name, prefix = stream + name.removeprefix(prefix), stream
            if name not in fields:
                earlier = [one for one in begun if one == run_name(prefix, begun[one].moment[0])]
                yield from end_forecasts(earlier) if earlier else ()
            left.discard(name)
            if name in begun and begun[name].moment != (base, lead):
                yield save(name)
            if name not in begun:
                ending = contextlib.ExitStack()
                begun[name] = _Begun((base, lead), ending.enter_context(new_step()), ending)
            begun[name].step.put(RESCUE_LABEL + field if splitter.has_rescue_label else field)
            fields[name] += 1
        yield from map(save, known_to_be_whole())
        if begun:
            faults.append(_set_aside((own.step for own in begun.values()), fields.total(), whole))
        if faults:
            raise BadGrib(". So ".join(map(str, faults)))
    except BaseException as error:
        for own in begun.values():
            own.ending.__exit__(type(error), error, None)
        raise


def _set_aside(steps: Iterable[Step], count: int, whole: int | None) -> BadGrib:
    """Writes the steps into a file, and returns the error that tells of it."""
    if whole is None:
        why = f"only --fields can tell whether its last step, which has {count}, is whole"
    else:
        why = f"its last step has {count} and not {whole} fields"
    folder = os.curdir if os.access(os.curdir, os.W_OK) else None
    try:
        handle, path = tempfile.mkstemp(".grib", "last-step-", folder)
        with open(handle, "wb") as file:
            for step in steps:
                file.writelines(step.sent())
    except OSError as error:
        return BadGrib(f"the pipe ended, and {why}. It is neither saved nor kept: {error}")
    return BadGrib(
        f"the pipe ended, and {why}. That step is not saved, but kept in {path}. If it is whole,"
        " ingest that file with the same options"
    )


def _fields_in(pipe: io.BufferedIOBase, splitter: Splitter) -> Iterator[tuple[int, Buffer]]:
    """Each as soon as its last byte has come."""
    while chunk := pipe.read1(READ_BYTES):
        for offset, _, fields in splitter.messages(chunk):
            yield from ((offset, field) for field in fields)
    splitter.finish()
