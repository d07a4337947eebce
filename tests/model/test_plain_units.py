"""A client's first series must not wait for Pint to be imported."""

import random
import re
import sys

from cubelake.model import units


def test_the_commonest_rates_are_read_as_pint_reads_them_without_importing_it(monkeypatch):
    names, powers = ["kg", "m", "mm", "s", "W", "J", "K", "Pa"], ["", "2", "-1", "**-2", "**1"]
    factors, dice = [name + power for name in names for power in powers], random.Random(1)
    written = [" ".join(dice.choices(factors, k=dice.randint(1, 4))) for _ in range(2000)]
    quick = [list(units.powers_of(one).items()) for one in written]
    with monkeypatch.context() as without:
        without.setitem(sys.modules, "pint.util", None)
        assert units.powers_of("kg m**-2 s**-1") == {"kg": 1, "m": -2, "s": -1}
    monkeypatch.setattr(units, "_PLAIN_FACTOR", re.compile("(?!)"))
    assert quick == [list(units.powers_of(one).items()) for one in written]
