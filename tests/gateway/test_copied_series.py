"""The versions that a result gives are those of its fields, however they were saved."""

import random
from types import SimpleNamespace

import numpy as np

from cubelake.catalog.state.versions import NO_VERSIONS
from cubelake.gateway.reading import copies
from cubelake.model.moments import Moments
from cubelake.runs.orders import Origin, Version

ORIGINS = [Origin("orca", "run"), Origin("orca", "run", era=7), Origin("lynx", "run")]


def test_packed_versions_equal_those_of_each_field():
    dice = random.Random(1)
    for _ in range(300):
        saved, origin, number = [], ORIGINS[0], 0
        for step in range(1, 21):
            origin = dice.choice([origin] * 12 + ORIGINS)
            number += dice.choice([1, 1, 1, 1, 2])
            saved.append((step, None, Version(origin, number)))
            if dice.random() < 0.05:
                saved.append((step, frozenset([1]), Version(ORIGINS[2], 100 + step)))
        versions = NO_VERSIONS.plus(saved)
        stream = SimpleNamespace(
            versions=versions,
            versions_of=versions.of,
            first_from=lambda moment: moment[0],
            moments=lambda steps: Moments(steps, 0 * steps),
        )
        low, high = sorted(dice.choices(range(1, 21), k=2))
        steps, variable = np.arange(low, high + 1, dice.choice([1, 1, 3])), dice.randint(0, 1)
        packed = copies._versions(stream, variable, stream.moments(steps).pack())
        each = (versions.at(variable, step) for step in steps.tolist())
        assert Moments.unpack(packed).pairs() == [(copies._code(o), n) for o, n in each]
