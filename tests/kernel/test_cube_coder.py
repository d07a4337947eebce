"""Cubes come back whole and small, alike on every instruction set, and damage is harmless."""

import hashlib
from typing import NamedTuple

import numpy as np
import pytest

from cubelake.kernel import _native

CODERS = [name for name in ("portable", "avx2", "avx512") if _native.has_coder(name)]
ALL = 2**32 - 1
BITS = 1 << np.arange(32, dtype=np.uint64)
EVERYWHERE = np.ones((32, 32), bool)


class Cube(NamedTuple):
    values: np.ndarray  # by cell and step
    present: np.ndarray = EVERYWHERE
    shape: tuple[int, int, int] = (8, ALL, ALL)


def encode(cube):
    """The cube's bytes, on which all instruction sets must agree."""
    raw = np.vstack([cube.values.astype(np.uint64), cube.present @ BITS]).astype(np.uint32)
    (coded,) = {_native.encode_cube(raw.tobytes(), cube.shape, coder) for coder in CODERS}
    return coded


def decode(coded, shape, coder, cells=32):
    """The values of the first cells, with -1 for those that are absent."""
    raw = np.frombuffer(_native.decode_cube(coded, shape, cells, coder), np.uint32).reshape(33, 32)
    return np.where(raw[32, :, None] & BITS, raw[:32].astype(np.int64), -1)[:cells]


def checked_length(cube, cells=32):
    coded = encode(cube)
    expected = np.where(cube.present, cube.values, -1)[:cells]
    for coder in CODERS:
        assert (decode(coded, cube.shape, coder, cells) == expected).all(), coder
    return len(coded)


def random_values(rng, bits, width):
    """Slopes, noise, a pattern that lasts, dry spells and spikes, each of a random strength."""

    def strength(shape=()):
        return 2 ** rng.uniform(-3, bits, shape) * (rng.random() < 0.5)

    y, x = np.divmod(np.arange(32)[:, None], width)
    values = rng.uniform(0, 2**bits) + np.zeros((32, 32)) + rng.normal(size=32) * strength()
    values += (x * rng.normal(size=32) + y * rng.normal(size=32)) * strength()
    values += rng.normal(size=(32, 1)) * strength()
    values += rng.normal(size=(32, 32)) * strength([(), (32,), (32, 1)][rng.integers(3)])
    values += (rng.random((32, 32)) < 0.01) * strength()
    if rng.random() < 0.3:
        values *= (rng.random((32, 32)) < rng.random()) & (rng.random(32) < 0.7)
    integers = values.astype(np.int64)
    if rng.random() < 0.2:
        integers = (integers << rng.integers(bits)) + rng.integers(0, 2**bits, 32)
    return integers % 2**bits if rng.random() < 0.3 else integers.clip(0, 2**bits - 1)


def random_subset(rng):
    first = np.arange(32) < rng.integers(1, 33)
    return [EVERYWHERE[0], EVERYWHERE[0], first, rng.random(32) < rng.random()][rng.integers(4)]


def random_cube(rng, bits):
    width, cells, steps = int(rng.choice([4, 8, 32])), random_subset(rng), random_subset(rng)
    present = np.outer(cells, steps)
    if rng.random() < 0.3:
        present &= np.outer(random_subset(rng), random_subset(rng))
    if rng.random() < 0.15:
        present &= rng.random((32, 32)) < rng.random()
    elif rng.random() < 0.1:
        present &= np.arange(32) >= rng.integers(0, 20, (32, 1))
    shape = (width, int(cells @ BITS), int(steps @ BITS))
    return Cube(random_values(rng, bits, width), present, shape)


@pytest.mark.parametrize("bits", [1, 2, 5, 8, 12, 16, 24, 26, 30, 31, 32])
def test_random_cubes_come_back(bits):
    rng = np.random.default_rng(bits)
    for _ in range(250):
        cube = random_cube(rng, bits)
        checked_length(cube, cells=int(rng.integers(33)))
        # No cube takes much more than its plain values and its bitmap.
        assert checked_length(cube) <= cube.present.sum() * bits / 8 + 128 + 32


@pytest.mark.skipif("avx512" not in CODERS, reason="only AVX-512 has that way")
def test_the_quick_way_for_16_bits_gives_the_same_values_or_declines():
    rng, taken = np.random.default_rng(0), 0
    for _ in range(3000):
        width, cells = int(rng.choice([4, 8])), int(rng.integers(1, 33))
        values = random_values(rng, 16, width)
        if rng.random() < 0.5:  # Cliffs of about the height at which a division would overflow.
            cliff = rng.random((32, 32)) < rng.choice([0.002, 0.05])
            values = (values // 16 + cliff * rng.integers(5000, 40_000)) % 2**16
        cube = Cube(values, shape=(width, ALL, ALL))
        coded = encode(cube)
        if found := _native.decode_narrow_cube(coded, cube.shape, cells):
            assert (np.frombuffer(found, np.uint16).reshape(32, 32) == values)[:cells].all()
            assert not _native.decode_narrow_cube(coded[: len(coded) // 2], cube.shape, 32)
            taken += 1
    assert taken > 300


def test_absent_values_are_ignored():
    rng = np.random.default_rng(0)
    for _ in range(100):
        cube = random_cube(rng, 16)
        other = np.where(cube.present, cube.values, rng.integers(0, 2**32, (32, 32)))
        assert encode(cube._replace(values=other)) == encode(cube)


def test_cubes_that_say_little_are_small():
    constant, sea = np.full((32, 32), 54_321), np.outer(np.arange(32) % 8 < 5, EVERYWHERE[0])
    assert checked_length(Cube(constant, ~EVERYWHERE)) == 1
    assert checked_length(Cube(constant)) <= 4
    assert checked_length(Cube(constant, sea)) <= 9
    assert checked_length(Cube(constant + np.arange(32))) <= 24


def test_each_kind_of_pattern_is_found():
    """Noise of 3 bits takes 384 bytes. Whatever lies under it must add little."""
    rng = np.random.default_rng(0)
    noise, (y, x) = rng.integers(0, 8, (32, 32)), np.divmod(np.arange(32)[:, None], 8)
    slopes = x * rng.integers(0, 200, 32) + y * rng.integers(0, 200, 32)
    assert checked_length(Cube(noise)) <= 384 + 4
    assert checked_length(Cube(noise + slopes)) < 800
    assert checked_length(Cube(noise + rng.integers(0, 60_000, (32, 1)))) < 650
    assert checked_length(Cube(noise * 4096)) < 600
    showers = rng.integers(1, 60_000, (32, 32)) * (rng.random((32, 32)) < 0.05)
    assert checked_length(Cube(showers)) < 400


def test_a_lone_spike_of_any_size_comes_back():
    for size in [int(1.3**power) for power in range(85)]:
        for cell in (0, 9, 31):
            values = np.arange(1024).reshape(32, 32) * 7919 % 3
            values[cell, 5] = size
            checked_length(Cube(values))


def test_the_stored_bits_have_not_changed():
    """Stored cubes must stay readable. Renew the digest only for new choices in the same format."""
    noise = np.frombuffer(hashlib.shake_128(b"cubes").digest(1024), np.uint8).astype(int)
    noise, cell, step = noise.reshape(32, 32), np.arange(32)[:, None], np.arange(32)
    digest = hashlib.sha256()
    for width in (4, 8, 32):
        slopes = cell % width * step * 9 + cell // width * 50
        for values in (
            noise,
            slopes + noise % 4,
            slopes + noise,
            noise[:, :1] * 99 + noise % 8,
            (noise >> cell % 3 * 2) + step * 5000,
            (noise > 240) * noise << 20,
        ):
            for present in (EVERYWHERE, noise > 20, (cell % 5 > 0) & (step < 20)):
                cube = Cube(values, present, (width, ALL, ALL))
                checked_length(cube)
                digest.update(encode(cube))
    assert digest.hexdigest()[:16] == "b6c99abbf963d337"


def outcome(coded, shape, coder):
    try:
        return decode(coded, shape, coder).tobytes()
    except ValueError:
        return None


@pytest.mark.parametrize("seed", range(4))
def test_damage_gives_an_error_or_values_within_the_shape(seed):
    rng = np.random.default_rng(seed)
    for _ in range(500):
        cube = random_cube(rng, int(rng.integers(1, 33)))
        coded = bytearray(encode(cube))
        assert all(outcome(bytes(coded[:-1]), cube.shape, coder) is None for coder in CODERS)
        for place in rng.integers(0, min(len(coded), rng.choice([8, 30, 5000])), 3):
            coded[place] = rng.integers(256)
        coded += rng.bytes(int(rng.choice([0, 300, 5000])))
        (found,) = {outcome(bytes(coded), cube.shape, coder) for coder in CODERS}
        if found:
            exists = np.outer(cube.shape[1] & BITS != 0, cube.shape[2] & BITS != 0)
            assert (np.frombuffer(found, np.int64).reshape(32, 32)[~exists] == -1).all()
