"""Races between uploads and withdrawals in the simulator. See test_races.py.

Each holds a call up at one point in its gateway, and makes other calls meanwhile.
"""

import asyncio
import contextlib
import itertools
import json
import logging
import random
import tempfile
import time
import traceback
from pathlib import Path
from unittest import mock

from checks.histories.calls import SITES, Key
from checks.histories.fields import POINT, field_of, message
from checks.histories.naming import Names
from checks.simulation import stand_ins
from checks.simulation.machine.scheduler import Process, Thread, world
from checks.simulation.rig import Cluster
from checks.simulation.servers import Logs
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.committing.commit import Committer
from cubelake.gateway.ingest.committing.parts import Parts
from cubelake.gateway.reading.site_reads import SiteReads
from cubelake.gateway.runs.spreading import Spreader
from cubelake.gateway.runs.versions.withdrawing import Withdrawer

FIRST, RERUN, THIRD = {165: 1, 167: 1}, {165: 1, 167: 2}, {165: 3, 167: 3}  # versions by parameter
RACES = {}


def race(**choices):
    def note(play):
        for values in itertools.product(*choices.values()):
            RACES[" ".join([play.__name__, *map(str, values)])] = play, values

    return note


class Step:
    """The one step of a new run, which attempt 1 has saved at Orca."""

    def __init__(self, lakes, expver):
        self.lakes, self.names = lakes, Names(expver)
        self.selector = self.names.run | {"date": self.names.at(1)}
        self.send("orca", FIRST, attempt=1)
        (self._first_event,) = lakes["orca"].subscribe(self.names.run, timeout=0)

    def send(self, site, versions, **options):
        fields = [message(self.names, Key(1, param, 1), one) for param, one in versions.items()]
        return self.lakes[site].ingest(fields, site, **options).steps[0].status

    def withdraw(self, site="kestrel", **options):
        return self.lakes[site].withdraw(self.selector, "wrong", **options)

    def extract(self, site="kestrel", **options):
        request = self.selector | {"param": "165/166/167", "feature": POINT}
        return self.lakes[site].extract(request, partial=True, **options)

    def check(self, expected):
        """Readers, a late subscriber and a resumed one all end with just these fields."""
        for site in SITES:
            assert (got := versions_in(self.extract(site))) == expected, got
        for after, had in (None, set()), (self._first_event.position, set(FIRST)):
            for event in self.lakes["kestrel"].subscribe(self.names.run, after=after, timeout=0):
                params = {*map(int, event.key["param"].split("/"))}
                assert params <= had if event.kind == "withdrawn" else not params & had, event
                had ^= params
            assert had == expected.keys(), had


def versions_in(result):
    fields = (field_of(value) for series in result.series() for value in series.values.ravel())
    return {key.param: version for key, version in fields if key.member == 1}


@contextlib.contextmanager
def held(call, owner, method, when=lambda *_: True, *, after=False):
    """Makes the call, which waits at the first fitting use of a method until the block ends."""
    plain, begun, ended, outcome = getattr(owner, method), [], [], []

    async def waiting(*arguments):
        reply = await plain(*arguments) if after else None
        if not begun and when(*arguments):
            begun.append(True)
            while not ended:
                await asyncio.sleep(0.01)
        return reply if after else await plain(*arguments)

    def make():
        try:
            outcome.append(call())
        except Exception as error:
            outcome.append(error)

    with mock.patch.object(owner, method, waiting):
        Thread(world.thread.process, make)
        while not (begun or outcome):
            time.sleep(0.01)
    assert begun, outcome
    try:
        yield outcome
    finally:
        ended.append(True)
        while not outcome:
            time.sleep(0.01)
    if isinstance(outcome[0], Exception):
        raise outcome[0]


def held_withdrawal(step, before="its order", **options):
    if before == "its order":
        return held(lambda: step.withdraw(**options), Withdrawer, "_give")
    return held(step.withdraw, Withdrawer, "withdraw", lambda _, __, asked, ___: not asked.dry_run)


UPLOADS = {
    "rerun": (RERUN, {"attempt": 2}),
    "correction": (RERUN, {"replace": True}),
    "addition": (FIRST | {166: 2}, {}),
}


@race(before=["its second look", "its order"], site=["orca", "lynx"], kind=UPLOADS)
def a_withdrawal_spares_all_of_a_later_upload(step, before, site, kind):
    versions, options = UPLOADS[kind]
    with held_withdrawal(step, before):
        assert step.send(site, versions, **options) == "saved"
    step.check(versions)
    step.withdraw()
    step.check({})


@race()
def a_withdrawal_takes_what_a_later_upload_did_not_repeat(step):
    with held_withdrawal(step):
        step.send("orca", {165: 1, 166: 2})
    step.check({165: 1, 166: 2})


@race()
def a_withdrawal_takes_a_later_copy_and_a_mere_replay(step):
    with held_withdrawal(step):
        step.lakes["lynx"].copy(step.selector, "lynx")
        step.send("orca", FIRST, attempt=1)
    step.check({})


@race()
def a_withdrawal_spares_a_later_rerun_in_parts(step):
    step.send("orca", {165: 1}, attempt=2, part=0, of=2)
    with held_withdrawal(step):
        step.send("orca", {167: 2}, attempt=2, part=1, of=2)
    step.check(RERUN)


@race(before=["its second look", "its order"])
def a_withdrawal_spares_a_later_rerun_that_has_moved(step, before):
    with held_withdrawal(step, before):
        step.send("orca", RERUN, attempt=2)
        step.lakes["lynx"].copy(step.selector, "lynx")
        step.lakes["orca"].release(step.selector, site="orca")
        time.sleep(3)
    step.check(RERUN)


@race()
def a_spared_field_is_not_freed(step):
    with held_withdrawal(step, free=True):
        step.send("orca", RERUN, attempt=2)
    time.sleep(10)
    step.check(RERUN)


@race(first=[0, 1])
def of_two_withdrawals_the_one_that_saw_the_rerun_takes_it(step, first):
    with contextlib.ExitStack() as earlier, contextlib.ExitStack() as later:
        earlier.enter_context(held_withdrawal(step))
        step.send("lynx", RERUN, attempt=2)
        later.enter_context(held_withdrawal(step, site="orca"))
        (earlier, later)[first].close()
    step.check({})
    step.lakes["orca"].reinstate(step.selector)
    step.check(RERUN)


@race()
def it_does_so_even_if_the_other_outranks_it(step):
    plain = Withdrawer._look

    async def slow_to_rank(*arguments):
        rows, marks, rank = await plain(*arguments)
        return rows, marks, rank + 1

    with contextlib.ExitStack() as earlier:
        with mock.patch.object(Withdrawer, "_look", slow_to_rank):
            earlier.enter_context(held_withdrawal(step))
        step.send("lynx", RERUN, attempt=2)
        with held_withdrawal(step, site="orca"):
            earlier.close()
    step.check({})


@race()
def a_read_across_the_withdrawal_has_the_whole_rerun(step):
    with contextlib.ExitStack() as withdrawal:
        withdrawal.enter_context(held_withdrawal(step))
        step.send("lynx", RERUN, attempt=2)
        quiet = mock.patch.object(Spreader, "_send_changes", mock.AsyncMock())
        with quiet, held(step.extract, SiteReads, "_view_for", is_at("orca")) as read:
            withdrawal.close()
    assert versions_in(read[0]) == RERUN == versions_in(step.extract(as_of=read[0].snapshot))


@race(kind=["rerun", "correction"], param=["165", "165/167"])
def a_read_across_both_calls_has_a_state_that_there_was(step, kind, param):
    step.lakes["lynx"].ingest(message(step.names, Key(2, 165, 1), 1), "lynx", attempt=2)
    step.selector["number"], (versions, options) = "1/2", UPLOADS[kind]
    with held(step.extract, SiteReads, "_view_for", is_at("lynx")) as read:
        time.sleep(0.05)
        step.send("orca", versions, **options)
        step.lakes["orca"].withdraw(step.selector | {"number": 1, "param": param}, "wrong")
    for result in read[0], step.extract(as_of=read[0].snapshot):
        assert (got := versions_in(result)) == ({167: 2} if param == "165" else {}), got
        assert all(gap.reason != "unreachable" for gap in result.missing), result.missing


def is_at(site):
    return lambda reads, *_: reads._site_name == site


def overtake(step, by):
    """Hides the rerun's fields, and returns what is left."""
    if by == "withdrawal":
        step.withdraw()
        return {}
    step.send("lynx", THIRD, **({"attempt": 3} if by == "attempt" else {"replace": True}))
    return THIRD


@race(by=["attempt", "correction", "withdrawal"])
def an_upload_that_is_overtaken_after_its_commit_is_saved(step, by):
    with held(lambda: step.send("orca", RERUN, attempt=2), Spreader, "spread") as status:
        left = overtake(step, by)
    assert status == ["saved"], status
    step.check(left)


@race(site=["orca", "kestrel"], by=["attempt", "correction", "withdrawal"])
def a_retry_of_an_overtaken_upload_changes_nothing(step, site, by):
    plain, lost = Committer.commit, []

    async def commit(*arguments):
        receipt = await plain(*arguments)
        if not lost:
            lost.append(receipt)
            raise Unavailable("the reply was lost")
        return receipt

    with (
        mock.patch.object(Committer, "commit", commit),
        held(
            lambda: step.send(site, RERUN, attempt=2), Committer, "commit", lambda *_: lost
        ) as got,
    ):
        left = overtake(step, by)
    assert got == ["expired"], got
    step.check(left)


@race()
def a_part_is_not_refused_once_another_writer_has_saved_it(step):
    def send():
        return step.send("orca", {165: 1}, attempt=2, part=0, of=2)

    with held(send, Parts, "_restore_waiting", after=True):
        assert step.send("orca", {167: 2}, attempt=2, part=1, of=2) == "saved"
        step.send("orca", {167: 3}, attempt=3, part=1, of=2)
    step.check(RERUN)


def play_all():
    """Prints what went wrong in each race, as JSON."""
    faults = {}

    def operate():
        cluster.folder.mkdir()
        settings = {"sealing": False, "keep_aside": 2}
        cluster.configure(sites=SITES, gateways=1, nodes=1, copies=1, settings=settings)
        cluster.start(*cluster.names())
        lakes = {site: cluster.connect(site) for site in SITES}
        for number, (name, (play, values)) in enumerate(RACES.items()):
            try:
                faults[name] = play(Step(lakes, f"{number + 2:04}"), *values)
            except Exception:
                faults[name] = traceback.format_exc()
        for name in cluster.names():
            cluster.processes.find(name).kill()

    stand_ins.put_in_place()
    logging.basicConfig(handlers=[logging.NullHandler()], level=logging.CRITICAL, force=True)
    world.dice.seed(1)
    random.seed(1)
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder, "lake"), Logs())
        world.run(Thread(Process("operator"), operate), until=world.now + 600)
    assert not world.crashes and faults.keys() == RACES.keys(), (world.crashes, list(faults))
    print(json.dumps(faults))
