"""What is acknowledged for a site in maintenance reaches it, in order. See scenes.py."""

import datetime
import functools
import shutil
import time

import pytest

from checks.simulation.runtime import give_identity, identity_of
from cubelake.catalog.log.creating import CreationOrder
from cubelake.config import save_config
from cubelake.errors import Conflict, Unavailable
from tests.lake import PARAMS
from tests.simulation.drain_scenes import deploy
from tests.simulation.maintenance_scenes import SELECTOR, day, everything, heard, listed
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import DAYS, POINT, RIVAL, RUN, point, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def readable(lake, days=DAYS):
    return [n for n in days if lake.extract(RUN.request([n], feature=POINT), partial=True).series()]


def lasts_long(receipt):
    return all(step.expires > time.time() + 300 * 86400 for step in receipt.steps)


def stop(cluster, *sites):
    cluster.kill(*(name for site in sites for name in cluster.names(site)))


def resume(cluster, site):
    cluster.start(*cluster.names(site))
    time.sleep(10)


def own_status(kestrel):
    return kestrel.status("kestrel")["maintenance"]


@scene("at once", "after another maintenance")
def a_stopped_sites_extension_and_cursor_arrive_when_it_returns(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS), expires="30s")
    kestrel.maintenance("kestrel")
    assert orca.extend(day(1), "1y").steps == 1
    assert len(heard(orca, cursor="c")) == 4
    stop(cluster, "orca")
    kestrel.maintenance("kestrel", end=True, stopped=["orca"])
    kestrel.ingest(RUN.steps([4]), "kestrel", expires="30s")
    time.sleep(60)
    assert readable(kestrel, range(5)) == [0, 1, 2, 3]
    assert own_status(kestrel)["awaited"] == ["orca"]
    assert own_status(kestrel)["held_bytes"] == len(RUN.steps(DAYS))
    with pytest.raises(Unavailable):
        heard(kestrel, SELECTOR | {"site": "kestrel"}, cursor="c")
    if how == "after another maintenance":
        kestrel.maintenance("kestrel")
    resume(cluster, "orca")
    if how == "after another maintenance":
        assert kestrel.maintenance("kestrel")["told"] == ["orca"]
        with pytest.raises(Unavailable):
            heard(orca, cursor="c")
        kestrel.maintenance("kestrel", end=True)
        time.sleep(10)
    assert readable(orca) == [1]
    assert not own_status(kestrel)["awaited"]
    assert {number for _, number in heard(orca, cursor="c")} <= {4}


@scene()
def a_correction_of_a_held_step_gets_the_extension(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"], settings={"default_expiry": 30})
    kestrel.ingest(RUN.steps(DAYS))
    kestrel.maintenance("kestrel")
    orca.extend(day(1), "1y")
    stop(cluster, "orca")
    kestrel.maintenance("kestrel", end=True, stopped=["orca"])
    kestrel.ingest(RIVAL.steps([1, 2]), "kestrel", replace=True)
    time.sleep(60)
    resume(cluster, "orca")
    time.sleep(30)
    RIVAL.check(orca.extract(RUN.request([1], feature=POINT)), [1])


@scene()
def free_and_release_work_on_held_steps(cluster):
    kestrel, orca, lynx = start(cluster, settings={"keep_aside": 40})
    kestrel.ingest(RUN.steps(DAYS), expires="30s")
    lynx.maintenance("lynx")
    kestrel.maintenance("kestrel")
    assert orca.extend(SELECTOR | {"site": "kestrel"}, "1y").steps == 4
    stop(cluster, "orca")
    for site in "lynx", "kestrel":
        lynx.maintenance(site, end=True, stopped=["orca"])
    cluster.links.cut("kestrel", "orca")
    resume(cluster, "orca")
    time.sleep(30)
    lynx.copy(day(0), "lynx", "1y")
    lynx.release(day(0), "kestrel")
    lynx.withdraw(day(1), "wrong", free=True)
    time.sleep(50)
    assert own_status(kestrel)["held_bytes"] == len(RUN.steps([2, 3]))
    cluster.links.heal("kestrel", "orca")
    time.sleep(10)
    assert readable(lynx) == [0, 2, 3]
    assert {one.site: one.steps for one in lynx.simulations().simulations[0].sites}["kestrel"] == 2


@scene("in turn, reinstated", "in turn, freed", "late, reinstated", "late, freed")
def free_follows_an_earlier_extension(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"], settings={"keep_aside": 100})
    kestrel.ingest(RUN.steps(DAYS), expires="20s")
    kestrel.maintenance("kestrel")
    orca.extend(SELECTOR, "1y")
    orca.withdraw(day(0), "wrong", free=True)
    if is_late := how.startswith("late"):
        stop(cluster, "orca")
    kestrel.maintenance("kestrel", end=True, stopped=["orca"] * is_late)
    if is_late:
        resume(cluster, "orca")
    time.sleep(40 if how.endswith("reinstated") else 120)
    orca.withdraw(day(1), "wrong")
    assert orca.reinstate(SELECTOR).steps == (2 if how.endswith("reinstated") else 1)
    time.sleep(120)
    assert readable(orca) == ([0, 1, 2, 3] if how.endswith("reinstated") else [1, 2, 3])


@scene()
def an_extension_counts_between_the_orders_around_it(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    for param in PARAMS:
        kestrel.ingest(RUN.field(0, param), expires="30s")
    kestrel.withdraw(first := day(0) | {"param": "2t"}, "in doubt")
    kestrel.maintenance("kestrel")
    orca.extend(SELECTOR, "1y")
    orca.reinstate(first)
    orca.withdraw(SELECTOR, "in doubt")
    orca.reinstate(first)
    kestrel.maintenance("kestrel", end=True)
    time.sleep(60)
    assert readable(orca, [0]) == [0]


@scene("before", "after")
def a_site_that_was_closed_too_catches_up(cluster, how):
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(RUN.steps(DAYS), expires="1h")
    for site in ["lynx", "kestrel"][:: 1 if how == "before" else -1]:
        orca.maintenance(site)
    assert orca.extend(SELECTOR, "1y").steps == 4
    assert len(heard(orca, cursor="c")) == 4
    lynx.maintenance("lynx", end=True)
    if how == "before":
        kestrel.maintenance("kestrel")
    assert heard(lynx, cursor="c") == []
    assert lasts_long(lynx.ingest(RIVAL.steps([1]), "lynx", replace=True))


@scene()
def a_site_that_may_have_missed_changes_does_not_use_the_account(cluster):
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(RUN.steps(DAYS))
    for site in "kestrel", "lynx":
        orca.maintenance(site)
    assert len(heard(orca, cursor="c")) == 4
    stop(cluster, "orca")
    lynx.maintenance("lynx", end=True, stopped=["orca"])
    with pytest.raises(Unavailable):
        heard(lynx, SELECTOR | {"site": "kestrel"}, cursor="c")
    resume(cluster, "orca")
    assert heard(lynx, cursor="c") == []
    assert listed(everything(lynx, partial=True)) == [("maintenance", "kestrel", 8)]


@scene()
def a_repeated_extension_reaches_the_site_that_missed_it(cluster):
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(RUN.steps(DAYS), expires="1h")
    kestrel.maintenance("kestrel")
    next_year = datetime.datetime.fromtimestamp(int(time.time()) + 365 * 86400, datetime.UTC)
    cluster.links.cut("orca", "lynx")
    with pytest.raises(Unavailable):
        orca.extend(SELECTOR, next_year)
    cluster.links.heal("orca", "lynx")
    time.sleep(10)
    assert orca.extend(SELECTOR, next_year).steps == 4
    assert lasts_long(lynx.ingest(RIVAL.steps([1]), "lynx", replace=True))


def restore_behind_a_cut(cluster, meanwhile, how="files"):
    """Kestrel closes, and is then restored whole from a backup or a snapshot of before that."""
    folders, orca = [*cluster.folder.glob("data/kestrel-*")], cluster.connect("orca")
    stop(cluster, "kestrel")
    for folder in folders:
        shutil.copytree(folder, f"{folder}.backup")
    identities = {path: identity_of(path) for one in folders for path in sorted(one.rglob("*"))}
    resume(cluster, "kestrel")
    orca.maintenance("kestrel")
    meanwhile()
    stop(cluster, "kestrel")
    cluster.links.cut("kestrel", "orca")
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(f"{folder}.backup", folder)
    for path, identity in identities.items() if how == "snapshot" else ():
        give_identity(path, identity)
    resume(cluster, "kestrel")


@scene("heals", "stopped")
def a_restored_site_saves_nothing_while_another_may_answer_for_it(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS))
    orca.copy(SELECTOR, "orca")
    restore_behind_a_cut(cluster, lambda: None)
    for _ in range(2):
        with pytest.raises(Unavailable, match="restored"):
            kestrel.ingest(RUN.steps([4]), "kestrel")
        RUN.check(everything(orca), DAYS)
        RUN.check(point(kestrel), DAYS)
        stop(cluster, "kestrel")
        resume(cluster, "kestrel")
    if how == "stopped":
        stop(cluster, "orca")
        kestrel.maintenance("kestrel", end=True, stopped=["orca"])
    else:
        cluster.links.heal("kestrel", "orca")
        time.sleep(10)
        cluster.links.cut("kestrel", "orca")
    stop(cluster, "kestrel")  # A plain restart waits for nobody.
    resume(cluster, "kestrel")
    assert kestrel.ingest(RUN.steps([4]), "kestrel").steps[0].status == "saved"
    cluster.links.heal("kestrel", "orca")
    resume(cluster, "orca")
    RUN.check(everything(orca), [*DAYS, 4])


@scene("files", "snapshot")
def a_site_that_was_restored_from_before_it_closed_gets_the_extension(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS), expires="100s")
    restore_behind_a_cut(cluster, lambda: orca.extend(day(1), "1y"), how)
    cluster.links.heal("kestrel", "orca")
    time.sleep(120)
    assert readable(orca) == [1]


def remove(cluster, site):
    config = cluster.config
    stop(cluster, site)
    del config.sites[site]
    config.routes, config.revisions = {}, dict.fromkeys(config.sites, 1)
    save_config(config, cluster.config_path)
    for other in config.sites:
        cluster.connect(other).call("POST", "/v1/admin/reload", {}, other)


@scene()
def an_extension_outlasts_the_site_that_took_it(cluster):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS), expires="20s")
    kestrel.maintenance("kestrel")
    orca.extend(day(1), "1y")
    time.sleep(30)
    remove(cluster, "orca")
    with pytest.raises(Conflict, match="--stopped orca"):
        kestrel.maintenance("kestrel", end=True)
    kestrel.maintenance("kestrel", end=True, stopped=["orca"])
    time.sleep(10)
    assert readable(kestrel) == [1]


@scene("withdrawal", "restart", "extension")
def a_maintenance_waits_for_the_removed_site_that_took_a_change(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps([0, 1]), expires="20s" if how == "extension" else "1y")
    kestrel.maintenance("kestrel")
    stop(cluster, "kestrel")
    if how == "withdrawal":
        orca.withdraw(day(1), "wrong")
    elif how == "restart":
        RUN.restart(orca, 1, attempt=2)
    else:
        orca.extend(day(0), "1y")
    stop(cluster, "orca")
    whole, without = cluster.config, cluster.config
    del without.sites["orca"]
    without.routes = {}
    deploy(cluster, without)
    with pytest.raises(Conflict, match="Put orca back"):
        kestrel.maintenance("kestrel", end=True)
    time.sleep(60)
    assert own_status(kestrel)["stage"] == "closed"
    deploy(cluster, whole)
    kestrel.maintenance("kestrel", end=True)
    remove(cluster, "orca")
    time.sleep(30)
    assert readable(kestrel, [0, 1]) == [0]


@scene()
def a_maintenance_needs_no_removed_site_if_another_stayed_in_service(cluster):
    kestrel, orca, _ = start(cluster)
    kestrel.ingest(RUN.steps(DAYS), expires="20s")
    kestrel.maintenance("kestrel")
    orca.extend(day(1), "1y")
    remove(cluster, "orca")
    time.sleep(30)
    kestrel.maintenance("kestrel", end=True)
    time.sleep(10)
    assert readable(kestrel) == [1]


@scene("whole", "one variable", "and corrected")
def a_late_extension_reaches_the_copy_of_a_released_step(cluster, how):
    kestrel, orca, lynx = start(cluster)
    kestrel.ingest(RUN.steps([0, 1, 2]), expires="100s")
    lynx.maintenance("lynx")
    kestrel.maintenance("kestrel")
    for number in 0, 2:
        assert orca.extend(day(number) | {"site": "kestrel"}, "1y").steps == 1
    stop(cluster, "orca")
    for site in "lynx", "kestrel":
        lynx.maintenance(site, end=True, stopped=["orca"])
    cluster.links.cut("kestrel", "orca")
    resume(cluster, "orca")
    for number in 0, 1:
        moved = day(number) | ({"param": "2t"} if how == "one variable" else {})
        lynx.copy(moved, "lynx", "60s")
        lynx.release(moved, "kestrel")
    if how == "and corrected":
        lynx.ingest(RIVAL.steps([0]), replace=True, expires="10s")
    time.sleep(150)
    assert readable(lynx, [0, 1, 2]) == [0, 1, 2]
    cluster.links.heal("kestrel", "orca")
    time.sleep(90)
    assert readable(orca, [0, 1, 2]) == [0, 2]
    assert len(orca.download(RUN.request([0, 2], PARAMS)).messages()) == 2 * len(PARAMS)


@scene()
def a_hold_ends_when_the_stopped_site_is_removed(cluster):
    kestrel, _ = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS), expires="20s")
    kestrel.maintenance("kestrel")
    stop(cluster, "orca")
    kestrel.maintenance("kestrel", end=True, stopped=["orca"])
    time.sleep(30)
    assert readable(kestrel) == list(DAYS)
    remove(cluster, "orca")
    time.sleep(10)
    assert readable(kestrel) == [] and not own_status(kestrel)["awaited"]


@scene("restored", "created again")
def all_has_the_first_steps_of_a_site_that_has_forgotten_its_maintenance(cluster, how):
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    kestrel.ingest(RUN.steps(DAYS))
    orca.copy(SELECTOR, "orca")
    folders = [*cluster.folder.glob("data/kestrel-*")]
    stop(cluster, "kestrel")
    for folder in folders:
        shutil.copytree(folder, f"{folder}.backup")
    resume(cluster, "kestrel")
    orca.maintenance("kestrel")
    stop(cluster, "kestrel")
    for folder in folders:
        shutil.rmtree(folder)
        if how == "restored":
            shutil.copytree(f"{folder}.backup", folder)
    if how == "created again":
        CreationOrder(cluster.config, "kestrel-gateway-1").give()
    time.sleep(20)
    cluster.start(*cluster.names("kestrel"))
    kestrel.ingest(RUN.steps([4]), "kestrel")
    RUN.check(everything(orca), [*DAYS, 4])
