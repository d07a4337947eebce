"""Cells by their index, their corners, and the weights of interpolation, on every kind of grid."""

import numpy as np
import pytest

from cubelake.geometry.grids.base import FoundCells
from cubelake.geometry.interpolation import stencil_of
from cubelake.geometry.selection import grids
from cubelake.geometry.sphere import to_vectors
from tests.geometry.grids import EVERY, GLOBAL, case, healpix, latlon, placed

MODES = [mode * 16 for mode in range(16)]


def check_at(spec, latitude, longitude):
    index = np.random.default_rng(0).permutation(spec.size)
    cells = grids.get(spec).at(index)
    assert np.array_equal(cells.index, index)
    assert np.allclose(to_vectors(*cells[1:]), to_vectors(latitude, longitude)[index], atol=1e-9)


@pytest.mark.parametrize("name", EVERY)
def test_an_index_finds_its_cell(name):
    check_at(*placed(name))


@pytest.mark.parametrize("mode", MODES)
def test_an_index_finds_its_cell_in_every_scanning_mode(mode):
    spec = latlon(0, 3, 10, 14, 1, mode=mode & 192).spec
    spec = type(spec)(f"scan-{mode}", spec.kind, spec.size, spec.parameters | {"scan": mode})
    cells = grids.get(spec).everything()
    check_at(spec, *cells.take(cells.index.argsort())[1:])


@pytest.mark.parametrize("name", EVERY)
def test_corners_go_anticlockwise_around_their_centre(name):
    grid = grids.get(case(name).spec)
    cells = grid.at(np.arange(grid.size))
    north, east = grid.corners(cells)
    corners, centres = to_vectors(north, east), to_vectors(*cells[1:])[:, None]
    turns = (np.cross(corners - centres, np.roll(corners, -1, 1) - centres) * centres).sum(axis=2)
    assert (turns.sum(axis=1) > 0).all()


@pytest.mark.parametrize("name", EVERY)
def test_a_cells_centre_gets_that_cell_alone(name):
    grid = grids.get(case(name).spec)
    cells = grid.at(np.arange(grid.size))
    cells = cells.take(np.abs(cells.latitude) < 89.9)
    _, corners, weights = stencil_of(grid, cells, "linear")
    heaviest = grid.at(corners[np.arange(len(corners)), weights.argmax(axis=1)])
    assert weights.max(axis=1) == pytest.approx(1, abs=1e-7)
    assert np.allclose(to_vectors(*heaviest[1:]), to_vectors(*cells[1:]), atol=1e-9)


@pytest.mark.parametrize("name", GLOBAL)
def test_weights_add_up_anywhere_on_the_globe(name):
    random = np.random.default_rng(0)
    latitude = np.append(random.uniform(-90, 90, 2000), [90, -90, 0, 0])
    longitude = np.append(random.uniform(0, 360, 2000), [0, 17, 0, 360 - 1e-11])
    stencil = stencil_of(
        grids.get(case(name).spec), FoundCells(latitude, latitude, longitude), "linear"
    )
    assert stencil.weights.min() >= 0 and stencil.weights.sum(axis=1) == pytest.approx(1)


def test_halving_the_cells_quarters_the_error():
    random, errors = np.random.default_rng(0), []
    latitude, longitude = random.uniform(-80, 80, 5000), random.uniform(0, 360, 5000)
    for nside in (16, 32):
        spec, *centres = healpix(nside, "nested")
        _, corners, weights = stencil_of(
            grids.get(spec), FoundCells(latitude, latitude, longitude), "linear"
        )
        blended = (to_vectors(*centres)[corners, 0] * weights).sum(axis=1)
        errors.append(np.abs(blended - to_vectors(latitude, longitude)[:, 0]).mean())
    assert errors[0] / errors[1] == pytest.approx(4, rel=0.1)


def test_interpolation_crosses_the_short_gap_that_closes_an_uneven_circle():
    grid = grids.get(latlon(-70, 70, 0, 357, 7).spec)
    places = FoundCells(np.arange(1), np.array([70.0]), np.array([359.0]))
    _, corners, weights = stencil_of(grid, places, "linear")
    assert np.bincount(corners[0], weights[0])[[51, 0]] == pytest.approx([1 / 3, 2 / 3])
