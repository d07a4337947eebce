"""Ways to put fields in, each followed by reading them back."""

import random
import threading
import time
from functools import partial
from statistics import median

from benchmarks.everything import samples
from benchmarks.everything.rig import PARIS, Rig, check, check_values, once, report, timed
from cubelake.grib import decode

SITE = "kestrel"


def read_back(rig: Rig, name: str, label: str, run: samples.Run, count: int) -> None:
    request = {"case": label, "param": "2t", "date": run.dates(count), "feature": PARIS}
    [series] = timed(f"Point series: {name}", lambda: rig.lake.extract(request).series(), count)
    check_values(series.values, run.values(range(count), series.index))


def download(rig: Rig, label: str, run: samples.Run, count: int) -> None:
    for n in (1, count):
        ask = partial(rig.lake.download, {"case": label, "date": run.dates(n)})
        check(timed(f"Download {n:,} of {label}", ask, n) == run.fields(n), "the download")


def files(rig: Rig) -> None:
    run, count = samples.healpix(16), 20_000
    path, folder = rig.scratch / "all.grib", rig.scratch / "small"
    path.write_bytes(run.fields(count))
    folder.mkdir()
    for n in range(5000):
        (folder / f"{n * 7919 % 5000}.grib").write_bytes(run.field(n))
    ways = {
        "python": lambda: rig.lake.ingest(path, set={"case": "python"}, stream="python"),
        "command": lambda: rig.command(
            "ingest", path, "--site", SITE, "--set", "case=command", "--stream", "command"
        ),
        "http": lambda: rig.http("/v1/ingest?set=case%3Dhttp&stream=http", path.read_bytes()),
    }
    for way, work in ways.items():
        once(f"Ingest one file of 5 kB fields, {way}", work, count)
        read_back(rig, f"just ingested, {way}", way, run, count)
    once("Ingest the same file again", ways["python"], count)
    save = partial(rig.lake.ingest, set={"case": "small"}, stream="small")
    once("Ingest files of one field", lambda: save(folder), 5000)
    read_back(rig, "files of one field", "small", run, 5000)
    large = samples.healpix(128)
    path.write_bytes(large.fields(1000))
    save = partial(rig.lake.ingest, set={"case": "large"}, stream="large")
    once("Ingest one file of 280 kB fields", lambda: save(path), 1000)
    once("Sealing them", rig.await_sealing)
    read_back(rig, "280 kB fields", "large", large, 1000)
    download(rig, "large", large, 1000)


def disorder(rig: Rig) -> None:
    run, count = samples.healpix(16), 1000
    orders = {
        "ascending": range(count),
        "shuffled": random.Random(0).sample(range(count), count),
        "reversed": range(count)[::-1],
    }

    def call_by_call(label: str) -> None:
        for n in orders[label]:
            rig.lake.ingest(run.field(n), set={"case": label, "expver": label[:4]})

    for label in orders:
        once(f"Ingest a call a day, {label}", partial(call_by_call, label), count)
        read_back(rig, f"a call a day, {label}", label, run, count)
    timed("ls after that", rig.lake.ls)


def steps(rig: Rig) -> None:
    run, count = samples.healpix(16), 2000

    def by_turns() -> None:
        for n in range(count):
            path = "/v1/ingest?mode=step&stream=turns&set=case%3Dturns"
            rig.http(path, run.field(n), gateway=n % 2)

    once("Steps through alternating gateways, http", by_turns, count)
    read_back(rig, "alternating gateways", "turns", run, count)
    heard: dict[int, float] = {}

    def listen(site: str) -> None:
        for event in rig.cluster.connect(site).subscribe(f"to-{site}", site=SITE, timeout=1):
            heard[event.sequence] = time.perf_counter()

    for site in (SITE, "orca"):
        listener = threading.Thread(target=listen, args=[site])
        listener.start()
        saved, waits = {}, []
        for n in range(60):
            time.sleep(0.03 + n % 7 * 0.003)
            began = time.perf_counter()
            with rig.lake.step(stream=f"to-{site}", set={"case": site}) as step:
                step.put(run.field(n))
            saved[n + 1] = began
            waits.append(time.perf_counter() - began)
        listener.join()
        report("One step of one field, python", median(waits))
        late = sorted(heard[n] - saved[n] for n in saved)
        report(f"From a step's start to a subscriber at {site}, median", median(late))
        report("The same, slowest of 60", late[-1])


def ensemble(rig: Rig) -> None:
    members, levels = 50, 20

    def put(messages: list[bytes]) -> None:
        with rig.lake.step(stream="ensemble") as step:
            for message in messages:
                step.put(message)

    for hours in (0, 6, 12):
        messages = samples.ensemble(members, levels, hours)
        once(f"Ensemble step {hours}, python", partial(put, messages), len(messages))
    path = rig.scratch / "ensemble.grib"
    path.write_bytes(b"".join(samples.ensemble(members, levels, 18)))
    save = partial(rig.command, "ingest", path, "--site", SITE, "--stream", "ensemble")
    once("Ensemble step 18 as a file, command", save, len(messages))
    request = {"class": "od", "type": "pf", "param": "all", "number": "all", "levelist": "all"}
    request |= {"expver": "0001", "step": "all"}
    request |= {"feature": {"type": "position", "points": [[30, 10]]}}
    count = 4 * len(messages)
    result = timed("A point of the ensemble", partial(rig.lake.extract, request), count)
    timed("The same, to series", lambda: rig.lake.extract(request).series(), count)
    for series in result.series()[::97]:
        at = (int(series.key["param"]) - 129) * levels + int(series.key["levelist"]) // 25 - 1
        check_values(series.values, decode(messages[at * members])[series.index].repeat(4))
    result.to_xarray()  # imports
    timed("Ensemble to_xarray", result.to_xarray, count)
    timed("Ensemble to_pandas", result.to_pandas, count)
    timed("Ensemble ls", rig.lake.ls)
    keys = timed(
        "Ensemble keys", lambda: list(rig.lake.keys({"type": "pf", "expver": "0001"})), count
    )
    check(len(keys) == count, "keys are missing")
    half = request | {"number": f"1/to/{2 * members}"}
    result = timed("Ensemble, half missing", partial(rig.lake.extract, half, partial=True), count)
    check(result.partial and len(result) == count, "the half that is there")
    del request["feature"]
    grib = timed("Ensemble download", partial(rig.lake.download, request), count)
    check(set(messages) < set(grib.messages()), "the download differs")


def levels(rig: Rig) -> None:
    messages = samples.ensemble(1, 200, 0)
    save = partial(rig.lake.ingest, messages, stream="levels", set={"expver": "many"})
    receipt = once("Ingest new levels, as bytes", save, len(messages))
    check(receipt.fields == len(messages), "the receipt")


def packings(rig: Rig) -> None:
    count = 2000
    for label, edition, packing in (
        ("grib1", 1, "grid_simple"),
        ("complex", 2, "grid_complex_spatial_differencing"),
        ("jpeg", 2, "grid_jpeg"),
    ):
        run = samples.lat_lon(edition, packing)
        save = partial(rig.lake.ingest, run.fields(count), set={"case": label}, stream=label)
        once(f"Ingest {label}", save, count)
        once(f"Sealing {label}", rig.await_sealing)
        read_back(rig, label, label, run, count)
        download(rig, label, run, count)
