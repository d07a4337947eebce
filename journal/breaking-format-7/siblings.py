"""Changes a run or a token at one gateway, and at once reads through another, while gateways fail.

PYTHONPATH=. python journal/breaking-format-7/siblings.py FOLDER SEED SECONDS
"""

import random
import shutil
import sys
import threading
import time
import traceback
from collections import Counter
from pathlib import Path

import cubelake
from cubelake.grib import decode
from cubelake.local import LocalCluster
from tests.lake import Simulation

folder, seed, seconds = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
counts, failures, stop = Counter(), [], threading.Event()
SITES, POINT = ["kestrel", "orca"], {"type": "timeseries", "points": [[40, 20]]}
BUSY = cubelake.Unavailable, cubelake.Overloaded


def through(site, url):
    lake = cluster.connect(site, timeouts=cubelake.Timeouts(retry=0))
    lake._gateways.adopt({site: [url]})
    return lake


class Writer:
    def __init__(self, number):
        self.dice, self.home = random.Random(f"{seed}/{number}"), SITES[number % 2]
        urls = cluster.config.urls()
        self.lakes = {site: [through(site, url) for url in urls[site]] for site in SITES}
        self.number, self.runs, self.seeds = number, 0, 0

    def insist(self, call):
        while True:
            try:
                return call(self.dice.choice(self.lakes[self.home]))
            except BUSY:
                time.sleep(0.05)

    def anywhere(self):
        return self.dice.sample([lake for own in self.lakes.values() for lake in own], 2)

    def save(self, day, **terms):
        self.seeds += 1
        field = Simulation(self.run.expver, 4, self.seeds).field(day)
        self.insist(lambda lake: lake.ingest(field, self.home, project="p", **terms))
        self.fields[day] = field

    def play(self):
        self.runs += 1
        self.run, self.fields, self.hidden = Simulation(f"{self.number}{self.runs:03}"), {}, set()
        self.save(0)
        for _ in range(25):
            kind = self.dice.choice(["step", "correct", "withdraw", "reinstate", "revoke"])
            day = self.dice.choice([*self.fields])
            step = {"expver": self.run.expver, "date": self.run.request([day])["date"]}
            if kind == "step":
                self.save(len(self.fields))
            elif kind == "revoke":
                self.revoke()
            elif kind == "reinstate" and day in self.hidden:
                self.insist(lambda lake, step=step: lake.reinstate(step))
                self.hidden.remove(day)
            elif day in self.hidden or kind == "reinstate":
                continue
            elif kind == "correct":
                self.save(day, replace=True)
            elif day:
                self.insist(lambda lake, step=step: lake.withdraw(step, "a trial"))
                self.hidden.add(day)
            for lake in self.anywhere():
                self.check(lake, kind)
            if stop.is_set():
                return

    def request(self):
        """The same for a whole run, so that gateways have its plan."""
        return self.run.in_full(range(26), ["2t"], feature=POINT, site=self.home)

    def check(self, lake, kind):
        """Answers that tolerate gaps are not read early, so this asks for what should be there."""
        days = sorted(self.fields.keys() - self.hidden)
        try:
            (one,) = lake.extract(self.request() | self.run.request(days, ["2t"])).series()
            expected = b"".join(decode(self.fields[day])[one.index].tobytes() for day in days)
            assert one.values.tobytes() == expected, f"stale after a {kind}"
            if self.hidden:
                everything = self.run.request(sorted(self.fields), ["2t"])
                try:
                    lake.extract(self.request() | everything)
                    raise AssertionError(f"a withdrawn step is served after a {kind}")
                except cubelake.Incomplete:
                    pass
            counts[f"read after {kind}"] += 1
        except BUSY:
            counts["unavailable"] += 1
        except cubelake.Incomplete as error:
            assert "unreachable" in str(error), error
            counts["unreachable"] += 1

    def revoke(self):
        name = f"reader-{self.dice.getrandbits(40)}"
        issued = self.insist(lambda lake: lake.issue_token(name, "read", projects=["p"]))
        request = self.request() | self.run.request([0], ["2t"])
        readers = [lake.with_token(issued["token"]) for lake in self.lakes[self.home]]
        for reader in readers:
            try:
                reader.extract(request)
            except (*BUSY, cubelake.Incomplete):
                counts["unavailable"] += 1
        self.insist(lambda lake: lake.revoke(issued["id"]))
        for reader in self.dice.sample(readers, len(readers)):
            call = self.dice.choice([reader.extract, reader.cost, reader.extract])
            try:
                call(request | self.dice.choice([{}, {}, {"param": "msl"}]))
                raise AssertionError("a revoked token is served")
            except cubelake.Unauthorized:
                counts["refused after revoke"] += 1
            except BUSY:
                counts["unavailable"] += 1


def repeat(number):
    writer = Writer(number)
    while not stop.is_set():
        try:
            writer.play()
        except Exception:
            failures.append(f"{time.strftime('%T')} {traceback.format_exc()[-900:]}")


with LocalCluster(folder) as cluster:
    settings = {"seal_after": 0.5, "threads": 2, "keep_aside": 1.0}
    cluster.up(sites=SITES, nodes=3, gateways=3, catalog="etcd", settings=settings)
    threads = [threading.Thread(target=repeat, args=[number]) for number in range(1, 5)]
    for thread in threads:
        thread.start()
    dice, end = random.Random(seed), time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(dice.uniform(1, 4))
        role = dice.choice(["gateway", "gateway", "gateway", "catalog", "node"])
        name, kind = dice.choice(cluster.names(role=role)), dice.choice(["pause", "pause", "kill"])
        counts[f"fault: {kind} {role}"] += 1
        print(time.strftime("%T"), kind, name, flush=True)
        getattr(cluster, kind)(name)
        time.sleep(dice.choice([0.1, 0.5, 2, 4, 6]))
        (cluster.resume if kind == "pause" else cluster.start)(name)
    stop.set()
    for thread in threads:
        thread.join()
    failures += [n for n in cluster.names() if "Traceback" in cluster.processes.log(n).read_text()]
print(*(f"{n:6} {what}" for what, n in sorted(counts.items())), *failures[:6], sep="\n")
print(len(failures), "failures")
shutil.rmtree(folder / "data")
sys.exit(bool(failures))
