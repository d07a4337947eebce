"""Copies runs between sites under the promise check's faults, and judges what clients saw.

    PYTHONPATH=. python journal/promise-check/copies.py run FOLDER SEED SECONDS etcd|embedded
    PYTHONPATH=. python journal/promise-check/copies.py judge FOLDER

Each run has one writer, who repeats a change until it is acknowledged. Beside it work two copiers,
a reader and a subscriber, and an outsider if the run is a project's.
"""

import hashlib
import itertools
import json
import math
import random
import sys
import threading
import time
import traceback
import warnings
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cubelake
from checks.promises import faults
from checks.promises.faults.rig import Rig
from checks.promises.health import RECOVERY
from checks.promises.local import SHAPE
from checks.promises.record import Recorder
from checks.promises.setups import Setup
from tests.lake import PARAMS, Simulation

FAULTS = ["kill", "pause", "restart", "kill-two-nodes", "kill-site", "empty-disk"]
FAULTS += ["cut-link", "cut-link-one-way", "lossy-link"]
faults.SITE_REST, faults.LINK_REST = 8.0, 15.0  # A copy begins only while every site answers.
WRITERS, FIRST_DAYS, CHANGES, DAYS = 6, 6, 8, 14
BRIEF = 40  # seconds for which an expiring source keeps its steps
HEARING = 5  # seconds in which a site that is back must hide an old version
LOCK = threading.Lock()
ECCODES = threading.Lock()


def digest(message):
    return hashlib.sha256(message).hexdigest()[:16]


class Run:
    def __init__(self, lakes, tokens, log, seed, number):
        self.lakes, self.tokens, self.log = lakes, tokens, log
        self.dice, self.sites = random.Random(f"{seed}/{number}"), sorted(lakes)
        self.expver, self.name = f"c{number:03d}", f"copied-{number}-run"
        self.home = self.dice.choice(self.sites)
        self.project = self.dice.choice([None, "p1"])
        self.ending = self.dice.choice(["stays", "moves", "expires"])
        self.corrects = self.dice.random() < 0.5
        self.request = Simulation(self.expver).request
        self.versions, self.attempt = itertools.count(), 1
        self.live, self.withdrawn, self.latest = {}, {}, FIRST_DAYS - 1
        self.done, self.position = threading.Event(), None

    def note(self, **entry):
        with LOCK:
            print(json.dumps({"run": self.expver, **entry}), file=self.log, flush=True)

    def call(self, what, work, **details):
        """Records one call, and returns what `work` made of its answer, or None."""
        start, got = time.time(), None
        try:
            details["got"] = got = work()
        except cubelake.CubelakeError as error:
            details |= {"error": error.code, "message": str(error)[:500]}
        except Exception:
            details |= {"error": "crash", "message": traceback.format_exc()}
        self.note(what=what, start=start, end=time.time(), **details)
        return got

    def insist(self, what, work, **details):
        deadline = time.time() + RECOVERY
        while (got := self.call(what, work, **details)) is None:
            if time.time() > deadline:
                raise TimeoutError(f"{self.expver}: {what} {details}")
            time.sleep(0.5)
        return got

    def anywhere(self):
        return self.lakes[random.choice(self.sites)]

    def change(self, kind, steps, work, site=None, life=math.inf):
        """`steps` gives the new digest, or None, of each field that changes."""
        start = time.time()
        self.note(what="begin", start=start, kind=kind, steps=steps, site=site, life=life)
        if self.insist(kind, work, days=list(steps), site=site).get("unasked"):
            self.insist("wait", lambda: bool(self.anywhere().keys({"expver": self.expver})) or 1)
            time.sleep(HEARING)
        self.note(what="changed", start=start, end=time.time())
        for day, fields in steps.items():
            self.live[day] = self.live.get(day, {}) | fields
            if not any(self.live[day].values()):
                del self.live[day]

    def save(self, kind, days, site, params=PARAMS, hides=(), **terms):
        source = Simulation(self.expver, 32, next(self.versions))
        with ECCODES:
            fields = {day: {param: source.field(day, param) for param in params} for day in days}
        body = b"".join(field for step in fields.values() for field in step.values())
        steps = {day: dict.fromkeys(PARAMS) for day in hides}
        steps |= {day: {p: digest(f) for p, f in step.items()} for day, step in fields.items()}
        life = BRIEF if self.ending == "expires" else 86400
        terms |= {"project": self.project, "schedule": "1d"}
        terms |= {} if kind == "correct" else {"attempt": self.attempt}

        def work():
            receipt = self.lakes[site].ingest(body, site, f"{life}s", self.name, **terms)
            return {"unasked": receipt.unasked}

        self.change(kind, steps, work, site, life)
        for day in steps:
            self.withdrawn.pop(day, None)

    def withdraw(self, selector, reason, site=None):
        try:
            return {"": str(self.anywhere().withdraw(selector, reason, site=site, free=bool(site)))}
        except cubelake.NotFound:  # It has expired, or an earlier try has worked.
            return {"": "not found"}

    def write_once(self):
        kind = self.dice.choice(["step", "withdraw", "reinstate", "correct", "restart"])
        site = self.dice.choice([self.home, *self.sites])
        day = self.dice.choice(sorted(self.live))
        if kind == "withdraw" and len(self.live) > 2:
            self.withdrawn[day], request = self.live[day], self.request([day])
            steps = {day: dict.fromkeys(PARAMS)}
            self.change(kind, steps, lambda: self.withdraw(request, "wrong"))
        elif kind == "reinstate" and self.withdrawn and self.ending != "expires":
            day, fields = self.withdrawn.popitem()
            request = self.request([day])
            self.change(kind, {day: fields}, lambda: {"": str(self.anywhere().reinstate(request))})
        elif kind == "correct" and self.corrects:
            self.save(kind, [day], site, [self.dice.choice(PARAMS)], replace=True)
        elif kind == "restart":
            self.attempt += 1
            if self.dice.random() < 0.5:
                return self.save(kind, [day], site)
            day = max(self.live)
            self.save(kind, [day], site, hides=range(day + 1, self.latest + 1), supersede=True)
        else:
            self.latest += 1
            self.save("step", [self.latest], self.home)

    def copy(self, target, how):
        lake = self.lakes[target].with_token(self.tokens["p1", target])
        lake = lake if self.project else self.anywhere()
        how("copy", lambda: str(lake.copy(self.name, target, "1y")), site=target)

    def read(self, site, final=False):
        entry = site if final and site else random.choice(self.sites)

        def work():
            request = self.request(range(DAYS)) | ({"site": site} if site else {})
            grib = self.lakes[entry].download(request, partial=True)
            missing = [[one.reason, str(one)] for one in grib.missing]
            return {"fields": [*map(digest, grib.messages())], "missing": missing}

        self.call("read", work, site=site, entry=entry, final=final)

    def pry(self):
        site = random.choice(self.sites)
        lake = self.lakes[site].with_token(self.tokens["p2", site])
        way, work = random.choice(
            [
                ("download", lambda: len(lake.download(self.request(range(DAYS)), partial=True))),
                ("keys", lambda: len(list(lake.keys({"expver": self.expver}, partial=True)))),
                ("ls", lambda: self.name in repr(lake.ls())),
                ("copy", lambda: str(lake.copy({"expver": self.expver}, site))),
                ("subscribe", lambda: len(list(lake.subscribe(self.name, timeout=0)))),
            ]
        )
        self.call("pry", work, way=way, site=site)

    def listen(self, who="live", timeout=1):
        def work():
            after = self.position if who == "live" else None
            for event in self.anywhere().subscribe(self.name, after=after, timeout=timeout):
                told = {"kind": event.kind, "key": event.key, "site": event.site}
                self.note(what="event", who=who, start=time.time(), **told)
                self.position = event.position
            return True

        return self.call("listen", work)

    def repeat(self, work, pause):
        while not self.done.wait(random.uniform(0, 2 * pause)):
            work()

    def play(self):
        self.note(what="run", home=self.home, project=self.project, ending=self.ending)
        self.save("step", range(FIRST_DAYS), self.home)
        others = [site for site in self.sites if site != self.home]
        beside = [(lambda: self.copy(random.choice(others), self.call), 0.5)] * 2
        beside += [(lambda: self.read(random.choice([None, None, *self.sites])), 0.1)]
        beside += [(self.listen, 0.1), *[(self.pry, 0.3)] * bool(self.project)]
        with ThreadPoolExecutor(len(beside)) as threads:
            for work, pause in beside:
                threads.submit(self.repeat, work, pause)
            try:
                for _ in range(CHANGES):
                    time.sleep(self.dice.uniform(0, 0.7))
                    self.write_once()
                if self.ending != "expires":
                    self.copy(others[0], self.insist)
            finally:
                self.done.set()
        if self.ending == "moves":
            self.insist("move", lambda: self.withdraw(self.name, "moved", self.home))

    def sweep(self):
        for site in None, *self.sites:
            self.read(site, final=True)
        for who in "live", "late":
            if not self.listen(who):
                self.note(what="trouble", message=f"the {who} subscriber failed in the sweep")
        for _ in range(5 * bool(self.project)):
            self.pry()


def check(folder, seed, seconds, catalog):
    rig, runs = Rig(folder / "lake", {}, isolated=False, machines="apart"), []
    with rig.cluster, (folder / "calls.jsonl").open("w") as log:
        rig.up(**SHAPE | {"catalog": catalog, "settings": Setup().settings()})
        rig.cluster.links.restore({"delay": 0.03})
        lakes = {site: rig.cluster.connect(site) for site in rig.lakes}
        tokens = {
            (project, site): lake.issue_token(project, "write", site, projects=[project])["token"]
            for project in ("p1", "p2")
            for site, lake in lakes.items()
        }
        deadline, numbers = time.time() + seconds, itertools.count()

        def write():
            while time.time() < deadline:
                runs.append(run := Run(lakes, tokens, log, seed, next(numbers)))
                try:
                    run.play()
                except Exception:
                    run.note(what="trouble", message=traceback.format_exc())

        with ThreadPoolExecutor(WRITERS) as threads:
            for _ in range(WRITERS):
                threads.submit(write)
            time.sleep(5)
            recorder = Recorder(folder / "record", "faults")
            faults.Schedule(rig, recorder, seed, FAULTS).run(seconds - 10)
        time.sleep(15)
        with ThreadPoolExecutor(WRITERS) as threads:
            list(threads.map(Run.sweep, runs))


def histories(entries):
    """Each field's versions, in order: its digest or None, and the change that made it so."""
    ends = {one["start"]: one["end"] for one in entries if one["what"] == "changed"}
    fields = defaultdict(lambda: [(None, {"start": 0, "end": 0, "kind": "none"})])
    for change in (one for one in entries if one["what"] == "begin"):
        change["end"] = ends.get(change["start"], math.inf)
        for day, step in change["steps"].items():
            for param, version in step.items():
                fields[int(day), param].append((version, change))
    return fields


def possible(history, read):
    overtaken = [change["end"] for _, change in history[1:]] + [math.inf]
    pairs = zip(history, overtaken, strict=True)
    return [one for one, gone in pairs if one[1]["start"] < read["end"] and gone > read["start"]]


def is_owed(change, read, entries):
    """Whether the writer's upload or a finished copy keeps this version where the read looks."""
    expiry = change["start"] + change["life"] - 1
    keepers = [
        one["site"]
        for one in entries
        if one["what"] == "copy" and "got" in one and one["start"] > change["end"]
        if one["end"] < min(read["start"], expiry)
    ]
    if read["end"] < expiry:
        keepers.append(change["site"])
    if any(one["what"] == "move" and one["start"] < read["end"] for one in entries):
        keepers = [site for site in keepers if site != entries[0]["home"]]
    return read["site"] in keepers if read["site"] else bool(keepers)


def judge_read(read, fields, entries):
    got, missing = Counter(read["got"]["fields"]), read["got"]["missing"]
    unreachable = any(reason == "unreachable" for reason, _ in missing)
    if unreachable and read["final"]:
        yield "a site is unreachable in the sweep", missing
    if len(got) < DAYS * len(PARAMS) and not missing:
        yield "silently incomplete", None
    if set(got) - {version for history in fields.values() for version, _ in history}:
        yield "bytes that nobody wrote", None
    has = {}
    for key, history in fields.items():
        allowed = possible(history, read)
        has[key] = delivered = {version for version, _ in history if version in got}
        if sum(got[version] for version in delivered) > 1:
            yield "a field came twice", key
        if delivered - {version for version, _ in allowed}:
            yield "a hidden field came", key
        owed = (version and is_owed(change, read, entries) for version, change in allowed)
        if not delivered and not unreachable and all(owed):
            yield "a saved or copied field is left out", (key, missing)
    for day in {day for day, _ in fields}:
        kinds = {change["kind"] for param in PARAMS for _, change in fields[day, param]}
        if "correct" not in kinds and len({bool(has[day, param]) for param in PARAMS}) > 1:
            yield "half a step", day


def judge_subscriber(events, fields, expires):
    told = defaultdict(list)
    for event in events:
        for param in event["key"].get("param", "/".join(PARAMS)).split("/"):
            param = {"167": "2t", "151": "msl"}.get(param, param)
            told[int(event["key"]["date"]) - 19900101, param].append(event["kind"] != "withdrawn")
    for key, history in fields.items():
        changes = {change["start"] for p in PARAMS for v, change in fields[key[0], p] if v}
        if sum(told[key]) > len(changes):
            yield "a step is told more often than it was saved", (key, told[key])
        if len(history) == 2 and history[1][0] and told[key] != [True]:
            yield "an unchanged step is not told just once", (key, told[key])
        if history[-1][0] and told[key][-1:] != [True]:
            yield "a live step is untold, or last told as withdrawn", (key, told[key])
        if not history[-1][0] and told[key][-1:] == [True] and not expires:
            yield "a withdrawal is untold", (key, told[key])


def judge_run(entries):
    fields = histories(entries)
    for one in entries:
        found = []
        if one["what"] == "read" and "got" in one:
            found += judge_read(one, fields, entries)
        elif one["what"] == "pry" and one.get("got"):
            found.append(("an outsider saw a project", one))
        elif one["what"] == "trouble" or (one.get("final") and one["error"] != "not_found"):
            found.append(("no progress", one["message"]))
        elif one.get("error") not in (None, "unavailable", "not_found", "incomplete"):
            found.append((f"{one['what']} failed with {one['error']}", one["message"]))
        for rule, detail in found:
            yield rule, (one.get("start"), one.get("site"), one.get("final"), detail)
    for who in "live", "late":
        events = [one for one in entries if one.get("who") == who]
        for rule, detail in judge_subscriber(events, fields, entries[0]["ending"] == "expires"):
            yield rule, (who, detail)


def judge(folder):
    runs, calls, findings = defaultdict(list), Counter(), defaultdict(list)
    for entry in map(json.loads, (folder / "calls.jsonl").read_text().splitlines()):
        runs[entry["run"]].append(entry)
        calls[entry["what"], entry.get("error", "")] += 1
    for run, entries in runs.items():
        corrected = ", with corrections" * any(one["what"] == "correct" for one in entries)
        for rule, detail in judge_run(entries):
            findings[rule + corrected].append((run, detail))
    print(", ".join(f"{n} {' '.join(what).strip()}" for what, n in sorted(calls.items())))
    for rule, cases in findings.items():
        print(f"{rule}: {len(cases)} times, in {' '.join(sorted({run for run, _ in cases}))}")
        for case in list(dict(cases[::-1]).items())[:4]:
            print("   ", str(case)[:600])
    return bool(findings)


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    place = Path(sys.argv[2])
    if sys.argv[1] == "run":
        check(place, int(sys.argv[3]), float(sys.argv[4]), sys.argv[5])
    sys.exit(judge(place))
