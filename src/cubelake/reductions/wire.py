"""Programs and partial results as they travel between processes."""

from collections.abc import Iterable, Iterator
from math import prod

import numpy as np

from cubelake.model.arrays import Buffer, Ints
from cubelake.model.moments import Moments
from cubelake.model.regions import SEGMENT
from cubelake.protocol.job import Job, JobGround, JobStep, PartialHead
from cubelake.reductions.aggregator import COVER
from cubelake.reductions.area import within
from cubelake.reductions.cascade import Cascade, Columns, Ground, GroupedStage, Partial, Program


def job_for(program: Program, rows: Ints, inputs: Ints, columns: Columns) -> Job:
    """Only what is needed for these columns of these rows, which are these first inputs."""
    steps, ends = [], np.array([inputs.min(), inputs.max()])
    for step in program.steps:
        (first, last), ends = ends.tolist(), step.groups_of(ends)
        ends = ends - [
            min(ends[0], max(step.stage.window - 1, 0)),
            0,
        ]  # Earlier windows hold it too.
        factors = {name: own[first : last + 1].tobytes() for name, own in step.factors.items()}
        starts = step.starts[ends[0] : ends[1] + 2].tobytes()
        steps.append(JobStep(step.stage, starts, factors, int(ends[0]), first))
    ground = pack_ground(program.ground, columns) if program.ground else None
    return Job(steps, program.direction, ground, _pack(rows, inputs), columns[0])


def cascade_for(job: Job) -> Cascade:
    steps = tuple(
        GroupedStage(
            step.stage,
            np.frombuffer(step.starts, "<i8"),
            {name: np.frombuffer(own) for name, own in step.factors.items()},
            step.first_group,
            step.first_input,
        )
        for step in job.steps
    )
    ground = unpack_ground(job.ground) if job.ground else None
    return Cascade(Program(steps, (), job.direction, ground))


def pack_ground(ground: Ground, columns: Columns) -> JobGround:
    return JobGround(
        ground.columns, ground.areas.tobytes(), within(ground.segments, *columns).tobytes()
    )


def unpack_ground(sent: JobGround) -> Ground:
    return Ground(sent.columns, np.frombuffer(sent.areas), np.frombuffer(sent.segments, SEGMENT))


def rows_and_inputs(job: Job) -> tuple[Ints, Ints]:
    """Sorted by row. A row may be several inputs."""
    rows, inputs = _unpack(job.inputs)
    order = rows.argsort(kind="stable")
    return rows[order], inputs[order]


def encode(partials: Iterable[Partial]) -> tuple[list[PartialHead], list[Buffer]]:
    heads, buffers = [], list[Buffer]()
    for each in partials:
        states = dict(each.states)
        if COVER in states and (states[COVER] == states[COVER][:, :1]).all():
            states[COVER] = states[COVER][:, :1]  # A coast is the same at every step.
        shapes = {name: own.shape for name, own in states.items()}
        heads.append(PartialHead(each.level, each.columns, _pack(each.firsts, each.counts), shapes))
        buffers += [np.ascontiguousarray(own).data.cast("B") for own in states.values()]
    return heads, buffers


def decode(heads: list[PartialHead], body: Buffer) -> Iterator[Partial]:
    numbers, at = np.require(np.frombuffer(body), requirements="A"), 0
    for head in heads:
        firsts, counts = _unpack(head.inputs)
        states = {}
        for name, shape in head.shapes.items():
            own = numbers[at : (at := at + prod(shape))].reshape(shape)
            states[name] = np.broadcast_to(own, (shape[0], len(firsts), *shape[2:]))
        yield Partial(head.level, head.columns, firsts, counts, states)


def _pack(first: Ints, second: Ints) -> bytes:
    """Two columns, as the stretches in which both are evenly spaced."""
    return Moments(first, second).pack()


def _unpack(packed: bytes) -> tuple[Ints, Ints]:
    columns = Moments.unpack(packed)
    return columns.base, columns.lead
