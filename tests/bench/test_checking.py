"""The answer check must pass what ecCodes gives, and nothing else."""

from types import SimpleNamespace

import numpy as np
import pytest
import shapely

from cubelake.bench.driving.simulation import Acknowledged, RunningSimulations
from cubelake.bench.figures.records import Measurement
from cubelake.bench.load import load_archives, numbered_archives
from cubelake.bench.workload.oracle import Dates, Oracle, read_oracles
from cubelake.grib import decode

CELLS = np.array([1, 4, 17, 700])
LOADED, RUNNING = 400, 410  # steps


@pytest.fixture(scope="module")
def oracle(tmp_path_factory):
    folder = tmp_path_factory.mktemp("oracle")
    archives = numbered_archives(1, most_days=LOADED, nside=8, seed=3)
    load_archives(None, archives, folder, processes=1)
    return read_oracles(folder)[0]


@pytest.fixture(scope="module")
def right_values(oracle):
    archive = oracle.archive
    days = list(map(archive.date, range(RUNNING)))
    return {
        (model, param): np.array([decode(archive.message(model, param, d))[CELLS] for d in days])
        for model in archive.models
        for param in archive.params
    }


def answer_of(right_values, first, stop_of):
    times = (np.datetime64("1990-01-01") + np.arange(RUNNING)).astype("M8[s]")
    return [
        SimpleNamespace(
            key={"model": m}, name=p, times=times[own], index=CELLS, values=v[own].copy()
        )
        for (m, p), v in right_values.items()
        for own in [slice(first, stop_of(m, p))]
    ]


@pytest.fixture
def answer(right_values):
    return answer_of(right_values, 0, lambda model, param: LOADED)


def test_what_eccodes_gives_passes(oracle, answer):
    assert oracle.flaw(answer, CELLS) == ""


def one_bit(series):
    series.values[399, 1] = np.nextafter(series.values[399, 1], np.inf)


def two_signs(series):
    series.values[5:7, 0] *= -1


def two_days_swapped(series):
    series.values[[0, 365]] = series.values[[365, 0]]


def two_cells_swapped(series):
    series.values = series.values[:, [1, 0, 2]]


@pytest.mark.parametrize("spoil", [one_bit, two_signs, two_days_swapped, two_cells_swapped])
def test_spoiled_values_fail(oracle, answer, spoil):
    spoil(answer[5])
    assert "differ" in oracle.flaw(answer, CELLS)


def test_wrong_labels_fail(oracle, answer):
    assert "series" in oracle.flaw(answer[1:], CELLS)
    assert "series" in oracle.flaw(answer + answer[:1], CELLS)
    assert "cells" in oracle.flaw(answer, CELLS + 1)
    answer[2].times = answer[2].times + 3600
    assert "times" in oracle.flaw(answer, CELLS)


def test_an_answer_must_start_on_the_day_that_was_asked_for(oracle, right_values, answer):
    later = answer_of(right_values, 9, lambda model, param: LOADED)
    assert oracle.flaw(later, CELLS, Dates(9)) == ""
    assert "times" in oracle.flaw(answer, CELLS, Dates(9))
    assert len({oracle.draw_dates(turn, None) for turn in range(100)}) == 100


def test_a_running_simulation_may_be_longer_but_only_by_whole_right_steps(oracle, right_values):
    def flaw(stop_of):
        return oracle.flaw(answer_of(right_values, 3, stop_of), CELLS, Dates(3, True))

    assert flaw(lambda model, param: RUNNING if model == "icon" else LOADED) == ""
    assert "times" in flaw(lambda model, param: RUNNING - (param == "msl"))
    assert "times" in flaw(lambda model, param: LOADED - 1)
    spoiled = answer_of(right_values, 3, lambda model, param: RUNNING)
    spoiled[0].values[-1, 2] += 1
    assert "differ" in oracle.flaw(spoiled, CELLS, Dates(3, True))


def test_an_answer_that_lacks_an_acknowledged_step_is_wrong(oracle):
    running = RunningSimulations(SimpleNamespace(sites=lambda: ["orca"]), oracle, 0, 0)
    running._history += [Acknowledged(10.0, 405), Acknowledged(12.0, 406)]
    asked = [(11.0, 405), (13.0, 406), (13.0, 405)]
    records = [Measurement("point", due, 0, 0.1, "ok", steps=steps) for due, steps in asked]
    running.mark_stale(records)
    assert [record.outcome for record in records] == ["ok", "ok", "wrong"]


@pytest.mark.parametrize("order", ["nested", "rows"])
def test_fields_would_take_100_mb_at_true_size(order):
    for packing in ("noisy-16", "smooth-24"):
        (archive,) = numbered_archives(1, order=order, packing=packing)
        sizes = [len(archive.message("icon", "2t", archive.date(day))) for day in range(20)]
        assert np.mean(sizes) * 12 * 2048**2 / archive.cells == pytest.approx(105e6, rel=0.08)


def test_basins_on_a_strip_stay_round():
    (archive,), rng = numbered_archives(1, order="rows"), np.random.default_rng(2)
    atlas = Oracle(archive).atlas()
    for _ in range(10):
        cells = atlas.basin(1000, rng).cells
        assert len(cells) == 1000
        assert np.ptp(atlas.latitude[cells]) == pytest.approx(np.ptp(atlas.longitude[cells]), 0.25)


def test_a_basin_holds_exactly_the_centres_inside_its_outline(oracle):
    atlas, rng = oracle.atlas(), np.random.default_rng(1)
    for size in [1, 20, 40] * 30:
        feature, cells = atlas.basin(size, rng)
        outline = shapely.Polygon(feature["shape"])
        turns = [
            shapely.contains_xy(outline, atlas.latitude, atlas.longitude + t)
            for t in (-360, 0, 360)
        ]
        assert len(cells) == size
        assert cells.tolist() == np.flatnonzero(np.any(turns, axis=0)).tolist()
