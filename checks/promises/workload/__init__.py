"""Clients that load a lake and record all they see. They break nothing and judge nothing."""

import random
import sys
import threading
import time
import traceback
from functools import partial
from pathlib import Path

from checks.promises.record import Recorder, Run, Workload
from checks.promises.workload import (
    audience,
    changes,
    ensembles,
    front_ends,
    jobs,
    large,
    mirrored,
    mistakes,
    periods,
    readers,
    rivals,
    scripted,
    simulations,
    subscribers,
    tokens,
)
from checks.promises.workload.clients import Clients, Role, Target, expver_of

HUNG_AFTER = 180.0
WRITE_PACE = 0.4  # mean seconds between a client's calls
READ_PACE = 0.1


def run_workload(
    target: Target,
    folder: Path,
    seed: int,
    seconds: float,
    analysts: int,
    *,
    large_fields: bool = True,
    formats: bool = True,
    slowness: float = 1.0,
    workload: Workload = "plain",
    crowd: bool = False,
) -> None:
    """Runs that share a lake need different seeds, since the seed becomes their `expver`.

    `formats` are the readers that need a gateway's workers. `slowness` stretches every pause.
    """
    clients = Clients(target, Recorder(folder, "workload"), expver_of(seed))
    run = Run(
        seed=seed,
        expver=clients.expver,
        sites=list(clients.lakes),
        start=time.monotonic(),
        seconds=seconds,
        wall_offset=time.time() - time.monotonic(),
        workload=workload,
    )
    clients.recorder.add(run)

    if workload == "mirrored":
        writing, reading = mirrored.roles(clients, analysts)
    else:
        writing, reading = _plain_roles(clients, analysts, large_fields, formats)
    if crowd:
        people = readers.crowd_of(clients)
        reading |= {f"crowd-{n}": partial(readers.read_as_a_crowd, people=people) for n in (0, 1)}

    threads = [_start(clients, seed, *named, slowness * WRITE_PACE) for named in writing.items()]
    deadline = run.start + seconds
    # To name a key that no stored field has is an error, so readers wait for the first steps.
    waits = workload == "plain"  # The other's readers wait by themselves.
    while waits and time.monotonic() < deadline and not _each_site_holds_a_step(clients):
        time.sleep(0.05)
    if clients.streams or not waits:
        threads += [
            _start(clients, seed, *named, slowness * READ_PACE) for named in reading.items()
        ]
    time.sleep(max(0.0, deadline - time.monotonic()))
    clients.stopping.set()
    _join(threads, clients.recorder)


def _plain_roles(
    clients: Clients, analysts: int, large_fields: bool, formats: bool
) -> tuple[dict[str, Role], dict[str, Role]]:
    """Those that write, and those that read."""
    writing: dict[str, Role] = {"bulky": simulations.simulate_bulky, "twice": rivals.write_twice}
    writing["retrying"] = simulations.retry_late
    writing["layers"] = simulations.ingest_layers
    for site in clients.lakes:
        writing[f"{site}-whole"] = partial(simulations.simulate, site=site, parts=1)
        writing[f"{site}-parts"] = partial(simulations.simulate, site=site, parts=3)
        writing[f"{site}-files"] = partial(simulations.ingest_files, site=site)
    reading: dict[str, Role] = {"slow": readers.read_slowly, "reducer": readers.reduce_areas}
    reading["rivals"] = rivals.read_rivals
    reading["periods"] = periods.reduce_periods
    reading["tokens"] = tokens.issue_and_revoke
    reading["event-source"] = subscribers.follow_event_streams
    reading["namesakes"] = subscribers.share_cursor_names
    board = changes.Board()
    embargoed = f"project-{clients.expver}"
    writing["own-steps"] = scripted.read_own_steps
    writing["every-way"] = partial(scripted.change_in_every_way, board=board, project=embargoed)
    writing["jobs"] = jobs.run_jobs
    writing["mistakes"] = mistakes.make_mistakes
    writing["ensembles"] = ensembles.keep_ensembles
    writing["published"] = partial(scripted.publish, board=board, project=f"brief-{clients.expver}")
    for name, project in {"open": None, "embargoed": embargoed}.items():
        writing[f"changes-{name}"] = partial(changes.write_changes, board=board, project=project)
    for name in ("first", "second"):
        reading[f"fetcher-{name}"] = partial(audience.fetch_and_repeat, board=board)
        reading[f"follower-{name}"] = partial(audience.follow, board=board, name=name)
    reading["latecomer"] = partial(audience.follow_late, board=board)
    reading["outsider"] = partial(audience.pry, board=board)
    if formats:
        reading["json"], reading["polytope"] = readers.read_json, front_ends.read_polytope
        reading["edr"] = front_ends.read_edr
    if large_fields:
        writing["large"], reading["large-reader"] = large.write_large, large.read_large
    for number in range(analysts):
        reading[f"analyst-{number}"] = readers.analyse
    for number in range(analysts // 2):
        reading[f"consumer-{number}"] = partial(subscribers.consume, name=f"consumer-{number}")
    return writing, reading


def _each_site_holds_a_step(clients: Clients) -> bool:
    begun = [each.stream for each in clients.streams if each.saved]
    return {stream.site for stream in begun if stream.is_ordinary} == set(clients.lakes)


def _start(clients: Clients, seed: int, name: str, role: Role, pace: float) -> threading.Thread:
    def play() -> None:
        try:
            role(clients, random.Random(f"{seed}/{name}"), pace)
        except Exception:
            clients.recorder.trouble(f"the client {name} failed:\n{traceback.format_exc()}")

    thread = threading.Thread(target=play, name=name, daemon=True)
    thread.start()
    return thread


def _join(threads: list[threading.Thread], recorder: Recorder) -> None:
    deadline = time.monotonic() + HUNG_AFTER
    for thread in threads:
        thread.join(max(0.0, deadline - time.monotonic()))
        if thread.is_alive() and (frame := sys._current_frames().get(thread.ident or 0)):
            stack = "".join(traceback.format_stack(frame))
            recorder.trouble(f"the client {thread.name} hangs at:\n{stack}")
