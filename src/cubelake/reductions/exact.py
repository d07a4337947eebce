"""`math.fsum` for whole arrays: sums kept exactly as a few terms, and rounded once."""

import itertools
import math
from collections.abc import Callable, Iterable

import numpy as np

from cubelake.model.arrays import Floats

LARGEST = 1e280  # anything beyond counts as infinite, so that no step overflows


def sum_terms(values: Floats, longest: int, add_up: Callable[[Floats], Floats]) -> list[Floats]:
    """Arrays whose exact total is that of `add_up(values)`, which sums at most `longest` numbers.

    Adding and subtracting a large power of two snaps every value to one grid, so coarse that
    the snapped values add up without error in any order. What is left over goes round again.
    This is the extraction step of Rump, Ogita and Oishi (2008).
    """
    terms: list[Floats] = []
    top = _magnitude(values)
    if not top <= LARGEST:
        tame = np.abs(values) <= LARGEST
        with np.errstate(invalid="ignore"):
            terms.append(add_up(np.where(tame, 0.0, values * np.inf)))
        values = np.where(tame, values, 0.0)
        top = _magnitude(values)
    while top:
        pivot = math.ldexp(1.0, math.frexp(top)[1] + (longest + 1).bit_length())
        snapped = values + pivot
        snapped -= pivot
        terms.append(add_up(snapped))
        if np.array_equal(snapped, values):
            break
        values = np.subtract(values, snapped, out=snapped)
        top = _magnitude(values)
    return terms or [add_up(values)]


def rounded(terms: list[Floats]) -> Floats:
    """The float64 nearest to the exact total, ties to even. Zero is +0.0."""
    with np.errstate(invalid="ignore"):
        plain = sum(terms[1:], terms[0] + 0.0)
        if len(terms) <= 2:
            return plain
        return np.where(np.isfinite(plain), _round_expansion(_expansion(terms)) + 0.0, plain)


def products(left: Iterable[Floats], right: Iterable[Floats]) -> list[Floats]:
    """Arrays whose exact total is that of `left` times that of `right` (Dekker, 1971)."""
    terms = []
    for a, b in itertools.product(left, right):
        (a_high, a_low), (b_high, b_low) = _halves(a), _halves(b)
        near = a * b
        error = ((a_high * b_high - near) + a_high * b_low + a_low * b_high) + a_low * b_low
        terms += [near, error]
    return terms


def fewest_terms(terms: Floats) -> Floats:
    """With the same exact total along the first axis."""
    return np.stack(sum_terms(terms, len(terms), lambda part: part.sum(axis=0)))


def canonical(results: Floats) -> Floats:
    """In place, with one NaN and one zero, whose signs would depend on the order of the terms."""
    results += 0.0
    results[np.isnan(results)] = np.nan
    return results


def _magnitude(values: Floats) -> float:
    return float(np.maximum(values.max(), -values.min()))


def _halves(values: Floats) -> tuple[Floats, Floats]:
    """Each of 26 bits at most, so that a product of two is exact."""
    spread = values * (2.0**27 + 1)
    high = spread - (spread - values)
    return high, values - high


def _two_sum(a: Floats, b: Floats) -> tuple[Floats, Floats]:
    total = a + b
    from_b = total - a
    return total, (a - (total - from_b)) + (b - from_b)


def _expansion(terms: list[Floats]) -> list[Floats]:
    """The same total, as parts that share no bits, smallest first (Shewchuk, 1997)."""
    parts: list[Floats] = []
    for carry in terms:
        for at, part in enumerate(parts):
            carry, parts[at] = _two_sum(carry, part)
        parts.append(carry)
    return parts


def _round_expansion(parts: list[Floats]) -> Floats:
    total = parts[-1]
    error, beyond = np.zeros_like(total), np.zeros_like(total)
    for part in reversed(parts[:-1]):
        settled = error != 0
        beyond = np.where(settled & (beyond == 0), part, beyond)
        total, new_error = _two_sum(total, np.where(settled, 0.0, part))
        error = np.where(settled, error, new_error)
    # If the first inexact addition was a tie, the parts beyond it decide.
    away = total + 2 * error
    tipped = (np.sign(error) * np.sign(beyond) > 0) & (away - total == 2 * error)
    return np.where(tipped, away, total)
