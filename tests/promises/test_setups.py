"""What a seed chooses of a run's set-up."""

from checks.promises.setups import VARIED_FROM, Setup

LATER = range(VARIED_FROM, VARIED_FROM + 200)


def kinds(seeds, machines=None, **given):
    drawn = (Setup.draw(seed, machines, None, **given) for seed in seeds)
    return {(one.disks, one.cached, one.workload) for one in drawn}


def test_seeds_choose_disks_cached_copies_and_mirrors():
    assert len(every := kinds(LATER, is_simulated=True)) == 8
    assert every - kinds(LATER) == {(1, True, "plain"), (2, True, "plain")}


def test_low_seeds_and_runs_with_options_choose_none_of_them():
    plain = {(1, False, "plain")}
    assert kinds(range(VARIED_FROM), is_simulated=True) == plain
    for given in {"machines": "apart"}, {"disks": 1}, {"has_all_faults": False}:
        assert kinds(LATER, **given) == plain
    assert kinds(LATER, mirrored=True) == {(1, False, "mirrored")}
