"""In a program, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.
# ruff: noqa: B023

import glob
import multiprocessing
import os
import pickle
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
from pathlib import Path

import eccodes as ec
import numpy as np
import requests
import xarray as xr
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from cubelake.client.resources.netcdf_lock import NETCDF_LOCK
from tests import datasets
from tests.as_a_user import attempt, day, grib, lake
from tests.cf.reading import read


def test_a_child_that_is_forked_during_a_pickle_can_pickle():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect()
        client.ingest([grib(day(i)) for i in range(3)])
        view = client.open_dataset({"param": 167})
        [gateway] = cluster.names(role="gateway")
        cluster.pause(gateway)
        (thread := threading.Thread(target=pickle.dumps, args=[view])).start()
        time.sleep(1)
        child = multiprocessing.get_context("fork").Process(
            target=lambda: pickle.dumps(view["2t"].isel(time=0))
        )
        child.start()
        cluster.resume(gateway)
        thread.join()
        child.join(40)
        status = child.exitcode
        child.kill()
        child.join()
    assert status == 0, (
        "the child still hangs after 40 s"
        if status is None
        else f"the child ended with status {status}"
    )


def test_threads_read_and_write_netcdf():
    PROGRAM = textwrap.dedent("""
        import glob, resource, sys, cubelake, netCDF4, xarray
        from concurrent.futures import ThreadPoolExecutor

        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        lake, folder, job, threads = cubelake.connect(sys.argv[1]), *sys.argv[2:]
        point = dict(
            model="one",
            param="tas",
            date="all",
            feature={"type": "timeseries", "points": [[50, 10]]},
        )
        with ThreadPoolExecutor(int(threads)) as pool:
            if job == "ingest":
                list(pool.map(lake.ingest, 4 * sorted(glob.glob(folder + "/in-*.nc"))))
            else:
                list(
                    pool.map(
                        lambda i: lake.extract(point).save(f"{folder}/out-{i}.nc"), range(100)
                    )
                )
    """)

    def dataset(model, name="tas", **attributes):
        times = np.datetime64("2000-01-01", "s") + np.arange(4) * np.timedelta64(1, "D")
        axes = {"time": times, "lat": 48 + np.arange(5.0), "lon": 8 + np.arange(6.0)}
        return xr.Dataset(
            {name: ([*axes], np.full((4, 5, 6), 280.0), {"units": "K"} | attributes)},
            axes,
            {"source_id": model},
        )

    failures = []
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as c:
        c.connect().ingest(dataset("one"))
        for i in range(50):
            dataset(f"m{i}").to_netcdf(f"{c.folder.parent}/in-{i}.nc")
        for job in ["ingest", "save"] * 2:
            command = [sys.executable, "-c", PROGRAM, c.folder, c.folder.parent, job, "4"]
            try:
                done = subprocess.run(
                    command, capture_output=True, text=True, errors="replace", timeout=120
                )
                outcome = (
                    done.returncode and f"exit {done.returncode} {done.stderr.strip()[-100:]!r}"
                )
            except subprocess.TimeoutExpired:
                outcome = "it hangs"
            print(f"{job}: {outcome or 'done'}")
            failures += [job] if outcome else []
    assert not failures, f"{len(failures)} of 4 programs failed: {failures}"


def test_follow_keeps_the_step_before_a_cut_message():
    steps = b"".join(grib(day(i), param=param) for i in range(3) for param in (167, 151))
    piped = steps + grib(day(3))[:500]
    with (
        lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster,
        tempfile.TemporaryDirectory() as folder,
    ):
        command = [
            sys.executable,
            "-m",
            "cubelake",
            "ingest",
            str(cluster.folder),
            "-",
            "--follow",
            "--fields",
            "2",
            "--site",
            "orca",
        ]
        done = subprocess.run(command, input=piped, cwd=folder, capture_output=True)
        print("exit", done.returncode, done.stderr.decode().strip())
        saved = cluster.connect().download({"param": "167/151", "date": day(2)}, partial=True)
        files = [Path(name).read_bytes() for name in glob.glob(f"{folder}/*")]
    kept = sum(grib(day(2), param=param) in b"".join([saved, *files]) for param in (167, 151))
    assert kept == 2, (
        f"{kept} of the third step's 2 fields are in the lake or in one of {len(files)} files"
    )


def test_options_that_clash_exit_with_two():
    with lake(sites=["orca"], nodes=1, copies=1, gateways=1) as cluster:
        commands = [
            "ingest LAKE - --site orca --fields 2",
            "ingest LAKE - --site orca --follow --replace",
            "subscribe LAKE run --after 1 --cursor c",
        ]

        def arguments(command):
            return [
                sys.executable,
                "-m",
                "cubelake",
                *command.replace("LAKE", str(cluster.folder)).split(),
            ]

        got = {
            one: subprocess.run(arguments(one), input=b"", capture_output=True).returncode
            for one in commands
        }
    assert set(got.values()) == {2}, f"the exit statuses are {got}"


def test_follow_saves_a_coupled_model_s_steps_whole(tmp_path):
    def wave(message):
        h = ec.codes_new_from_message(message)
        ec.codes_set(h, "stream", "wave")
        return ec.codes_get_message(h)

    with lake(sites=["orca"], gateways=1, nodes=1, copies=1) as c:
        L, bad = (c.connect(), False)
        for x, more in (("0001", []), ("0002", ["--attempt", "1"])):
            pipe = b"".join(
                grib(day(d), expver=x) + wave(grib(day(d), param=165, expver=x)) for d in range(3)
            )
            follow = ["--follow", "--fields", "2"]
            command = [
                sys.executable,
                "-m",
                "cubelake",
                "ingest",
                os.fspath(c),
                "-",
                "--site",
                "orca",
                "--stream",
                "run" + x,
            ]
            done = subprocess.run(
                command + follow + more, input=pipe, capture_output=True, cwd=tmp_path
            )
            events = []
            attempt(lambda: events.extend(L.subscribe("run" + x, timeout=2)))
            fields = len(list(L.keys({"expver": x})))
            print(
                more,
                f"exit {done.returncode}, {fields} of 6 fields, {len(events)} events for 3 steps",
                done.stderr.decode()[-110:].strip(),
            )
            bad |= (fields, len(events)) != (6, 3)
    assert not bad, "half steps were saved" if bad else "whole steps were saved"


def test_an_edr_collection_keeps_its_run():
    with lake(sites=["orca"], gateways=1, nodes=1, copies=1) as c:
        L = c.connect()

        def get(path, **query):
            return requests.get(
                f"{c.url()}/edr/collections{path}",
                query,
                headers={"Authorization": f"Bearer {c.token}"},
            ).json()

        def value():
            return get(f"/{name}/position", coords="POINT(10 50)")["coverages"][0]["ranges"]["2t"][
                "values"
            ]

        L.ingest(grib(day(0), seed=1), set={"forcing": "sst-4k"})
        [name] = (one["id"] for one in get("")["collections"])
        before = value()
        L.ingest(grib(day(0), seed=2), set={"forcing": "sst+4k"})
        time.sleep(6)
        after = value()
    assert before == after, f"{name} gave {before}, and now gives {after}"


def test_no_netcdf_call_runs_beside_one_of_xarrays():
    path, fields = datasets.saved(datasets.dataset("v", np.ones(2), [0.0, 1])), []
    read(path)  # Its imports are done.
    reader = threading.Thread(target=lambda: fields.extend(read(path).fields))
    with NETCDF_LOCK:
        assert NETCDF4_PYTHON_LOCK.locked()
    with NETCDF4_PYTHON_LOCK:
        reader.start()
        reader.join(0.5)
        assert not fields
    reader.join()
    assert len(fields) == 2 and not NETCDF4_PYTHON_LOCK.locked()


def test_a_plain_series_of_a_wind_loads_no_library_of_units(shared_cluster):
    shared_cluster.connect().ingest([grib(day(i), param=165, expver="pint") for i in range(2)])
    program = textwrap.dedent("""
        import sys, cubelake
        point = {"type": "timeseries", "points": [[50, 10]]}
        result = cubelake.connect(sys.argv[1]).extract("expver=pint, date=all", feature=point)
        [series] = result.series()
        print(series.variable.standard_name, len(series.times), "pint" in sys.modules)
    """)
    command = [sys.executable, "-c", program, shared_cluster.folder]
    assert subprocess.check_output(command, text=True).split() == ["eastward_wind", "2", "False"]
