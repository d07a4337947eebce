from random import Random

import numpy as np

from cubelake.catalog.state.rows import Volume
from cubelake.catalog.state.whereabouts import Whereabouts
from cubelake.model.slices import SLOT_POSITIONS


def _place(number, volume, despite_copies):
    if volume and volume.sealed_in and (despite_copies or not volume.disks):
        return [volume.sealed_in, 3, 5 + volume.slot * SLOT_POSITIONS, 1, 1, 0]
    return [number, 3, 5, 1, 1, 0]


def test_it_follows_the_table_and_forgets_dropped_volumes():
    random, volumes = Random(0), {}
    followed = Whereabouts(volumes)
    for newest in range(1, 2000):
        for number in newest, random.choice([newest, *volumes]):
            disks, stripe = random.choice([(("a",), 0), ((), 7), (("a",), 9), ((), 0)])
            volumes[number] = Volume(disks, 0, None, sealed_in=stripe, slot=number % 32)
            followed.note(number)
        if len(volumes) > 50:
            del volumes[(dropped := random.choice(list(volumes)))]
            followed.note(dropped)
        if newest % 100 == 0:
            slices = np.array([_place(n, None, False) for n in range(newest + 3)])
            for index in followed, Whereabouts(volumes):
                for despite in False, True:
                    wanted = [_place(n, volumes.get(n), despite) for n in range(newest + 3)]
                    assert index.into_stripes(slices, despite_copies=despite).tolist() == wanted
    assert len(followed._numbers) < 100


def test_fields_weigh_their_volumes_mean_and_nothing_once_that_is_dropped():
    volumes = {n: Volume(("a",), 0, None, bytes=1000 * n, fields=10) for n in (2, 5)}
    slices = np.array([[5, 0, 0, 3, 1, 0], [4, 0, 0, 7, 1, 3], [2, 0, 0, 1, 1, 10]])
    assert Whereabouts(volumes).bytes_in(slices) == 3 * 500 + 200
