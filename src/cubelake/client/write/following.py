"""Saves what a running job writes into a pipe, a step at a time."""

import contextlib
import dataclasses
import io
import logging
import os
import tempfile
from collections import Counter
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping
from pathlib import Path

from cubelake import grib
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
    instants: set[Identity] = dataclasses.field(default_factory=set)  # among those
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
            log.warning("a step of only %d fields waits in %s", self.fields, self.path)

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
    smaller: Collection[int] = (),
) -> Iterator[Receipt]:
    """A simulation's step is saved when its next time begins.

    A job that dies closes its pipe just as one that ends. So the last steps are saved only if they
    have `whole` fields together, also if bad bytes follow them. With a `stream`, simulations share
    the step of a time, and only one that has fields in a step can end it. An earlier step with
    fewer fields is held back, unless their number is one of the `smaller`.
    """
    begun: list[_Begun] = []  # in the order in which they began
    streams, held = set[str](), list[_Begun]()
    sizes = Counter[Hashable]()  # by series, the fields of its largest step

    def is_short(ended: _Begun) -> bool:
        if ended.fields >= (whole or 0) or ended.fields in smaller:
            return False
        if ended.messages == whole and ended.fields >= sizes[ended.series]:
            return False  # Its user has counted repeated messages.
        beside = {own.series: own.fields for own in begun if not own.is_left}
        beside.pop(ended.series, None)
        others = sum(max(fields, sizes[series]) for series, fields in beside.items())
        return ended.fields < max(sizes[ended.series], (whole or 0) - others)

    def save(own: _Begun) -> Receipt:
        receipt = own.step.finish()
        own.ending.close()
        sizes[own.series] = max(sizes[own.series], own.fields)
        return receipt

    def end(ended: _Begun, *, is_whole: bool) -> Iterator[Receipt]:
        for own in [own for own in held if own.series == ended.series]:
            # Totals and extremes have no step 0. The next step shows which those are.
            is_a_start = own.moment == (ended.moment[0], 0) and own.variables >= ended.instants
            if own.moment == ended.moment and own.variables <= ended.variables:
                held.remove(own)  # A restarted job has written it again.
                own.discard()
            elif is_whole and is_a_start and not own.path:
                yield save(own)
                held.remove(own)
            elif not own.path:
                own.put_aside()
        if is_whole:
            yield save(ended)
        else:
            held.append(ended)
        begun.remove(ended)

    def save_if_whole() -> Iterator[Receipt]:
        last = [own for own in begun if not own.is_left]
        counts = [sum(own.fields for own in last)]
        if all(0 < sizes[own.series] <= own.fields for own in last):  # Repeats may be counted.
            counts.append(sum(own.messages for own in last))
        for own in last if whole in counts else ():
            yield from end(own, is_whole=True)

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
                yield from end(begun[place], is_whole=not is_short(begun[place]))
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
            variable = grib.identify(message, overrides)[0]
            own.variables.add(variable.identity)
            own.instants.update([variable.identity] * (variable.own_step_type == "instant"))
            own.messages, own.is_left = own.messages + 1, False
        yield from save_if_whole()
    except (CubelakeError, KeyboardInterrupt) as error:  # The pipe had the only copy.
        unsaved = (own for own in dict.fromkeys([*held, *begun]) if not own.step.receipt)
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
        for own in held:
            why = f"a step of {own.stream} has only {own.fields} fields"
            why += f" (if the model writes such steps, give --smaller-step {own.fields})"
            said.append(_set_aside([own], why, "short-step-"))
        if said:
            raise BadGrib(". Also, ".join(said))
    finally:
        for own in *begun, *held:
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
