"""Saves what a running job writes into a pipe, a step at a time."""

import contextlib
import dataclasses
import io
import logging
import os
import tempfile
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from pathlib import Path

from cubelake import grib
from cubelake.client.write.short_steps import ShortSteps
from cubelake.client.write.step import Step
from cubelake.errors import BadGrib, CubelakeError
from cubelake.grib.messages.gaps import RESCUE_LABEL
from cubelake.grib.messages.splitting import Splitter
from cubelake.model.arrays import Buffer
from cubelake.model.field import Identity
from cubelake.model.moments import Moment
from cubelake.model.run_names import run_name
from cubelake.protocol.api import Receipt

log = logging.getLogger(__name__)
READ_BYTES = 1 << 20


@dataclasses.dataclass(eq=False)
class _Begun:
    stream: str
    moment: Moment
    step: Step
    ending: contextlib.ExitStack
    writers: set[str] = dataclasses.field(default_factory=set)  # simulations, by default names
    variables: set[Identity] = dataclasses.field(default_factory=set)
    messages: int = 0
    is_left: bool = False  # It is a forecast's, and has had no field since the next one began.
    path: str | None = None  # of the file that has it, once it is known to be short

    @property
    def fields(self) -> int:
        return len(self.variables)

    @property
    def series(self) -> Hashable:
        return self.stream, frozenset(self.writers)

    def drop(self) -> None:
        self.ending.__exit__(BadGrib, BadGrib("the step is not saved"), None)

    def put_aside(self) -> None:
        """Frees its connection. If no file can be written, that is tried again at the end."""
        with contextlib.suppress(OSError):
            self.path = _write([self], "short-step-")
            self.drop()

    def discard(self) -> None:
        self.drop()
        if self.path:
            Path(self.path).unlink(missing_ok=True)


def follow(
    pipe: io.BufferedIOBase,
    new_step: Callable[[], Step],
    overrides: Mapping[str, str],
    whole: int | None,
    stream: str | None = None,
) -> Iterator[Receipt]:
    """A simulation's step is saved when its next time begins.

    A job that dies closes its pipe just as one that ends. So the last steps are saved only if they
    have `whole` fields together, also if bad bytes follow them. With a `stream`, simulations share
    the step of a time, and only one that has fields in a step can end it. An earlier step with
    fewer fields is held back, unless its neighbours show that the model writes such steps.
    """
    begun: list[_Begun] = []  # in the order in which they began
    streams, short = set[str](), ShortSteps[_Begun]()

    def end(ended: _Begun, *, may_be_short: bool) -> Iterator[Receipt]:
        for own in short.to_save(ended, may_be_short=may_be_short):
            receipt = own.step.finish()
            own.ending.close()
            yield receipt
        begun.remove(ended)

    def save_if_whole() -> Iterator[Receipt]:
        last = [own for own in begun if not own.is_left]
        counts = [sum(own.fields for own in last)]
        if all(map(short.is_like_the_last, last)):  # Its user may have counted repeated messages.
            counts.append(sum(own.messages for own in last))
        for own in last if whole in counts else ():
            yield from end(own, may_be_short=False)

    def end_forecasts(prefix: str) -> Iterator[Receipt]:
        """The job of an earlier forecast may have ended or died, or may run beside the next."""
        if earlier := [own for own in begun if own.stream == run_name(prefix, own.moment[0])]:
            yield from save_if_whole()
        for own in earlier:
            own.is_left = True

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
        for message, (writer, base, lead) in until_bad_bytes():
            name, prefix = writer, writer.removesuffix(run_name("", base))
            if stream:
                name, prefix = stream + name.removeprefix(prefix), stream
            if name not in streams:
                streams.add(name)
                yield from end_forecasts(prefix)
            # A simulation that has caught up with an older step does not complete it.
            place = next((at for at, own in enumerate(begun) if writer in own.writers), None)
            if place is not None and begun[place].moment != (base, lead):
                yield from end(begun[place], may_be_short=begun[place].fields < (whole or 0))
            same = (
                own for own in begun[place:] if (own.stream, own.moment) == (name, (base, lead))
            )
            if not (own := next(same, None)):
                ending = contextlib.ExitStack()
                begun.append(
                    own := _Begun(name, (base, lead), ending.enter_context(new_step()), ending)
                )
            own.step.put(RESCUE_LABEL + message if splitter.has_rescue_label else message)
            own.writers.add(writer)
            own.variables.add(grib.identify(message, overrides)[0].identity)
            own.messages, own.is_left = own.messages + 1, False
        yield from save_if_whole()
    except (CubelakeError, KeyboardInterrupt) as error:  # The pipe had the only copy.
        unsaved = (own for own in dict.fromkeys([*short.held, *begun]) if not own.step.receipt)
        said = [_set_aside([own], "a step was under way", "last-step-") for own in unsaved]
        if isinstance(error, CubelakeError):
            error.args = (". Also, ".join([str(error), *said]),)
        elif said:
            log.warning(". Also, ".join(said))
        raise
    else:
        said = list(map(str, faults))
        if begun:
            count = sum(own.fields for own in begun)
            why = f"the pipe ended, and {_doubt_of_last(count, whole)}"
            said = [". So ".join([*said, _set_aside(begun, why, "last-step-")])]
        for own in short.held:
            why = f"a step of {own.stream} has only {own.fields} of its neighbours' fields"
            said.append(_set_aside([own], why, "short-step-"))
        if said:
            raise BadGrib(". Also, ".join(said))
    finally:
        for own in *begun, *short.held:
            own.drop()


def _doubt_of_last(count: int, whole: int | None) -> str:
    if whole is None:
        return f"only --fields can tell whether its last step, which has {count}, is whole"
    return f"its last step has {count} and not {whole} fields"


def _set_aside(steps: list[_Begun], why: str, prefix: str) -> str:
    """Writes the steps into a file, and returns the words that tell of it."""
    try:
        path = steps[0].path or _write(steps, prefix)
    except OSError as error:
        return f"{why}. It is neither saved nor kept: {error}"
    return (
        f"{why}. That step is not saved, but kept in {path}. If it is whole,"
        " ingest that file with the same options"
    )


def _write(steps: Iterable[_Begun], prefix: str) -> str:
    folder = os.curdir if os.access(os.curdir, os.W_OK) else None
    handle, path = tempfile.mkstemp(".grib", prefix, folder)
    with open(handle, "wb") as file:
        for own in steps:
            file.writelines(own.step.sent())
    return path


def _fields_in(pipe: io.BufferedIOBase, splitter: Splitter) -> Iterator[tuple[int, Buffer]]:
    """Each as soon as its last byte has come."""
    while chunk := pipe.read1(READ_BYTES):
        for offset, _, fields in splitter.messages(chunk):
            yield from ((offset, field) for field in fields)
    splitter.finish()
