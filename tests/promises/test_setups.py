"""What a seed chooses of a run's set-up."""

from checks.promises.setups import FLASH_FROM, VARIED_FROM, Setup

LATER = range(VARIED_FROM, VARIED_FROM + 200)


def kinds(seeds, machines=None, **given):
    drawn = (Setup.draw(seed, machines, None, **given) for seed in seeds)
    return {(one.disks, one.cached, one.workload) for one in drawn}


def test_seeds_choose_disks_cached_copies_and_mirrors():
    assert len(every := kinds(LATER, is_simulated=True)) == 8
    assert every - kinds(LATER) == {(1, True, "plain"), (2, True, "plain")}


def test_only_seeds_beyond_all_that_were_ever_named_choose_flash():
    assert not any(Setup.draw(seed, None, None).flash for seed in (*LATER, FLASH_FROM - 1))
    drawn = [Setup.draw(FLASH_FROM + seed, None, None) for seed in LATER]
    assert {(one.flash, one.disks) for one in drawn} == {(0, 1), (0, 2), (1, 2), (1, 3)}


def test_low_seeds_and_runs_with_options_choose_none_of_them():
    plain = {(1, False, "plain")}
    assert kinds(range(VARIED_FROM), is_simulated=True) == plain
    for given in {"machines": "apart"}, {"disks": 1}, {"has_all_faults": False}:
        assert kinds(LATER, **given) == plain
    assert kinds(LATER, mirrored=True) == {(1, False, "mirrored")}
