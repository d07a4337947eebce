"""Saves what a running job writes into a pipe, a step at a time."""

import contextlib
import io
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from cubelake import grib
from cubelake.client.write.step import Step
from cubelake.errors import BadGrib
from cubelake.grib.messages.splitting import Splitter
from cubelake.model.arrays import Buffer
from cubelake.model.moments import Moment
from cubelake.protocol.api import Receipt

READ_BYTES = 1 << 20


class _Begun(NamedTuple):
    moment: Moment
    step: Step
    ending: contextlib.ExitStack


def follow(
    pipe: io.BufferedIOBase, new_step: Callable[[], Step], overrides: Mapping[str, str]
) -> Iterator[Receipt]:
    """A simulation's step is saved when its next time begins, or when the pipe ends cleanly.

    After an error, or a message that is cut short, the steps that had begun are not saved. Nor are
    they if one looks unfinished, since a job that dies closes its pipe just as one that ends.
    """
    begun: dict[str, _Begun] = {}  # by simulation
    fields = Counter[str]()  # in those steps
    usual = defaultdict[str, set[int]](set)  # the numbers of fields that saved steps had

    def save(name: str) -> Receipt:
        own = begun.pop(name)
        usual[name].add(fields.pop(name))
        own.ending.close()
        assert own.step.receipt
        return own.step.receipt

    try:
        for offset, field in _fields_in(pipe):
            try:
                name, base, lead = grib.peek(field, overrides)
            except BadGrib as error:
                raise BadGrib(f"at byte {offset}: {error}") from error
            if name in begun and begun[name].moment != (base, lead):
                yield save(name)
            if name not in begun:
                ending = contextlib.ExitStack()
                begun[name] = _Begun((base, lead), ending.enter_context(new_step()), ending)
            begun[name].step.put(field)
            fields[name] += 1
        for name, count in fields.items():
            if count not in usual[name] and count < (most := max(usual[name], default=0)):
                raise BadGrib(
                    f"the pipe ended after {count} of the {most} fields that a step of {name} has,"
                    " so its last step is not saved. If that step is whole, ingest it as a file"
                )
        yield from map(save, list(begun))
    except BaseException as error:
        for own in begun.values():
            own.ending.__exit__(type(error), error, None)
        raise


def _fields_in(pipe: io.BufferedIOBase) -> Iterator[tuple[int, Buffer]]:
    """Each as soon as its last byte has come."""
    splitter = Splitter()
    while chunk := pipe.read1(READ_BYTES):
        for offset, _, fields in splitter.messages(chunk):
            yield from ((offset, field) for field in fields)
    splitter.finish()
