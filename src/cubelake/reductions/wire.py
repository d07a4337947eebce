"""Programs and partial results as they travel between processes."""

from collections.abc import Iterable, Iterator
from itertools import takewhile
from math import prod

import msgspec
import numpy as np

from cubelake.geometry.blending import Blender
from cubelake.model.arrays import Buffer, Ints, distinct
from cubelake.model.moments import Moments
from cubelake.model.ranges import segments_of
from cubelake.protocol.job import Job, JobBlend, JobGround, JobStep, PartialHead
from cubelake.reductions.aggregator import COVER, MEAN
from cubelake.reductions.area import within
from cubelake.reductions.cascade import Cascade, Columns, Ground, GroupedStage, Partial, Program

_decode_means = msgspec.msgpack.Decoder(tuple[list[PartialHead], bytes]).decode


def job_for(program: Program, rows: Ints, inputs: Ints, columns: Columns) -> Job:
    """Only what is needed for these columns of these rows, which are these first inputs."""
    steps = []
    for step, (first, last), groups in _reached(program, inputs):
        factors = {name: own[first : last + 1].tobytes() for name, own in step.factors.items()}
        starts = step.starts[groups[0] : groups[1] + 2]
        steps.append(
            JobStep(step.stage, _pack(starts, np.zeros_like(starts)), factors, groups[0], first)
        )
    ground = pack_ground(program.ground, columns) if program.ground else None
    job = Job(steps, program.direction, ground, _pack(rows, inputs), columns[0])
    job.means = means_for(program, inputs, None if program.blender else columns)
    if own := program.blender:
        job.blend = JobBlend(
            own.nearest.tobytes(), own.corners.tobytes(), own.weights.tobytes(), own.quantity
        )
    return job


def means_for(program: Program, inputs: Ints, cells: Columns | None) -> bytes:
    """Those that an anomaly may take from what these cells of these first inputs go into."""
    if not (means := program.means):
        return b""
    before = takewhile(lambda step: not step.stage.baseline, program.steps)
    if cells and all(step.stage.over != "area" for step in before):
        means = means.narrowed(*cells)
    step, (first, last), _ = next(own for own in _reached(program, inputs) if own[0].stage.baseline)
    numbers = distinct(step.factors[MEAN][first : last + 1].astype(np.int64))
    return pack_means(means.take(numbers))


def _reached(program: Program, inputs: Ints) -> Iterator[tuple[GroupedStage, list[int], list[int]]]:
    """Each step, with the first and last of its inputs and of its groups that these lead to."""
    ends = [int(inputs.min()), int(inputs.max())]
    for step in program.steps:
        first, last = step.groups_of(np.array(ends)).tolist()
        groups = [max(0, first - max(step.stage.window - 1, 0)), last]  # Earlier windows hold it.
        yield step, ends, groups
        ends = groups


def cascade_for(job: Job) -> Cascade:
    steps = tuple(
        GroupedStage(
            step.stage,
            _unpack(step.starts)[0],
            {name: np.frombuffer(own) for name, own in step.factors.items()},
            step.first_group,
            step.first_input,
        )
        for step in job.steps
    )
    ground = unpack_ground(job.ground) if job.ground else None
    blender = None
    if own := job.blend:
        nearest, corners = (np.frombuffer(each, "<i8") for each in (own.nearest, own.corners))
        weights = np.frombuffer(own.weights).reshape(len(nearest), -1)
        blender = Blender(nearest, corners.reshape(weights.shape), weights, own.quantity)
    return Cascade(Program(steps, (), job.direction, ground, unpack_means(job.means), blender))


def pack_means(means: Partial) -> bytes:
    heads, body = encode([means])
    return msgspec.msgpack.encode((heads, b"".join(body)))


def unpack_means(packed: bytes) -> Partial | None:
    return next(decode(*_decode_means(packed))) if packed else None


def pack_ground(ground: Ground, columns: Columns) -> JobGround:
    if not (packed := ground.packed.get(columns)):
        own = within(ground.segments, *columns)
        counts = np.bincount(own["region"], minlength=len(ground.areas)).astype("<i4")
        edges = np.stack([own["start"], own["stop"]]).astype("<u4")
        narrow = own["weight"].astype("<f4")
        weights = narrow if (narrow == own["weight"]).all() else own["weight"]
        arrays = ground.areas, counts, edges, weights
        packed = JobGround(ground.columns, *(each.tobytes() for each in arrays))
    if columns == (0, ground.columns):
        ground.packed[columns] = packed
    return packed


def unpack_ground(sent: JobGround) -> Ground:
    counts = np.frombuffer(sent.counts, "<i4")
    weights = np.frombuffer(sent.weights, "<f8" if len(sent.weights) == len(sent.edges) else "<f4")
    starts, stops = np.frombuffer(sent.edges, "<u4").reshape(2, -1)
    segments = segments_of(np.arange(len(counts)).repeat(counts), starts, stops, weights)
    return Ground(sent.columns, np.frombuffer(sent.areas), segments)


def rows_and_inputs(job: Job) -> tuple[Ints, Ints]:
    """Sorted by row. A row may be several inputs."""
    rows, inputs = _unpack(job.inputs)
    order = rows.argsort(kind="stable") if (rows[1:] < rows[:-1]).any() else slice(None)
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
