"""What becomes of an upload that could not be compared with a silent site's fields."""

import contextlib

import pytest

import cubelake
from tests.cluster.simulations.test_attempts import versions
from tests.cluster.simulations.test_simulations import date
from tests.lake import eventually


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(sites=["orca", "lynx", "ibex"], nodes=1, copies=1)


def heal(cluster, *others):
    for other in others:
        cluster.links.heal("orca", other)
        for site, far in ("orca", other), (other, "orca"):
            lake = cluster.connect(site)
            eventually(
                lambda lake=lake, far=far: all(
                    link["up"] for link in lake.status()["links"] if link["site"] == far
                )
            )


@contextlib.contextmanager
def orca_cut_off(cluster):
    for other in "lynx", "ibex":
        cluster.links.cut("orca", other)
    try:
        yield
    finally:
        heal(cluster, "lynx", "ibex")


def mixed(lake, request, **options):
    missing = lake.download(request, partial=True, **options).missing
    return [(one.reason, one.key.get("param"), one.key.get("date")) for one in missing]


MENDS = {
    "the rest": lambda lake, old, new: lake.ingest(new.steps([0]), attempt=2),
    "the same bytes": lambda lake, old, new: lake.ingest(
        new.field(0) + old.field(0, "msl"), attempt=2
    ),
    "a restart": lambda lake, old, new: new.rerun(lake, [0, 1], attempt=2),
}


@pytest.mark.parametrize(("expver", "mend"), [*zip(["h001", "h002", "h003"], MENDS, strict=True)])
def test_a_step_that_was_replaced_in_part_is_not_whole_until_mended(cluster, expver, mend):
    (old, new), lynx = versions(expver), cluster.connect("lynx")
    lynx.ingest(old.steps([0, 1]), "orca", attempt=1)
    with orca_cut_off(cluster):
        lynx.ingest(new.field(0), attempt=2)
    lynx.withdraw(old.request([0], ["2t"]), "rerun", site="orca")
    assert mixed(lynx, old.request([0, 1])) == [("mixed", "151", date(0))]
    for request in old.request([0]), old.request([0], ["msl"], site="orca"):
        with pytest.raises(cubelake.Incomplete, match=r"`restart` for the step with attempt=2"):
            lynx.download(request)
    with pytest.raises(cubelake.Conflict, match="other fields of the step"):
        lynx.copy({"expver": expver}, to="ibex")
    with pytest.raises(cubelake.Conflict, match="other fields of the step"):
        lynx.ingest(old.field(0, "msl"), attempt=1)
    both = lynx.download(old.request([0]), partial=True)
    assert set(both.messages()) == {new.field(0), old.field(0, "msl")}
    old.check_readable(lynx, [1])

    MENDS[mend](lynx, old, new)
    assert len(list(lynx.download(old.request([0])).messages())) == 2
    assert mixed(lynx, old.request([0]), as_of=both.snapshot) == [("mixed", "151", date(0))]


def test_a_constant_and_one_file_for_each_variable_leave_nothing_over(cluster):
    (old, new), lynx = versions("h006"), cluster.connect("lynx")
    lynx.ingest(old.steps([0, 1]), "orca", attempt=1)
    with orca_cut_off(cluster):
        old.restart(lynx, 1, attempt=2)
        for field in old.field(0), new.field(1), new.field(1, "msl"):
            lynx.ingest(field, attempt=2)
    eventually(lambda: not mixed(lynx, old.request([0, 1])))
    old.check_readable(lynx, [0])
    new.check_readable(lynx, [1])


def test_news_is_taken_and_hides_nothing_while_nobody_reaches_the_uploader(cluster):
    old, new = versions("h008")
    orca, lynx, ibex = map(cluster.connect, ("orca", "lynx", "ibex"))

    def at_orca(day):
        return len(list(orca.keys(old.request([day], site="orca"), partial=True)))

    orca.ingest(old.steps([0, 1, 2]), attempt=1)
    with orca_cut_off(cluster):
        lynx.ingest(old.field(0) + new.steps([1]), attempt=2)
        cluster.links.cut("lynx", "ibex")
        heal(cluster, "ibex")
        old.restart(ibex, 2, attempt=3)
        eventually(lambda: not at_orca(2))
        assert (at_orca(0), at_orca(1)) == (2, 2)
        cluster.links.heal("lynx", "ibex")


@pytest.mark.parametrize(("expver", "site"), [("h010", "orca"), ("h011", "ibex")])
def test_a_higher_attempt_with_one_rivals_bytes_hides_only_the_other(cluster, expver, site):
    (right, wrong), orca, lynx = versions(expver), cluster.connect("orca"), cluster.connect("lynx")
    with orca_cut_off(cluster):
        orca.ingest(right.steps([0]), attempt=1)
        lynx.ingest(wrong.steps([0]), attempt=1)
    receipt = orca.ingest(right.steps([0]), site, attempt=2)
    assert len(list(orca.keys(right.request([0], site="orca")))) == 2
    right.check_readable(lynx, [0])
    assert [one.site for one in receipt.hidden] == ["lynx"]


def test_one_part_alone_replaces_nothing_in_its_attempts_saved_step(cluster):
    (old, new), lake = versions("h012"), cluster.connect("orca")
    lake.ingest(old.field(0), attempt=1)
    lake.ingest(old.field(0, "msl"))
    with pytest.raises(cubelake.Conflict, match="without `part`"):
        lake.ingest(new.field(0, "msl"), attempt=1, part=1, of=2)
    old.check_readable(lake, [0])


def test_a_restart_lets_two_sites_go_on_without_the_uploading_one(cluster):
    (old, new), orca, ibex = versions("h013"), cluster.connect("orca"), cluster.connect("ibex")
    orca.ingest(old.steps([0, 1]), attempt=1)
    with orca_cut_off(cluster):
        cluster.connect("lynx").ingest(new.steps([1]), attempt=2)
        cluster.links.cut("lynx", "ibex")
        heal(cluster, "ibex")
        old.restart(ibex, 1, attempt=3)
        eventually(lambda: not list(orca.keys(old.request([1], site="orca"), partial=True)))
        cluster.links.heal("lynx", "ibex")


def test_a_variable_that_only_other_days_have_is_new_to_the_step(cluster):
    (run, _), lake = versions("h014"), cluster.connect("orca")
    lake.ingest(run.field(0, "msl") + run.field(1))
    lake.ingest(run.field(1, "msl"), "lynx", attempt=3)
    run.check_readable(lake, [1])


def test_an_upload_that_counted_a_sites_fields_leaves_none_over(cluster):
    (old, new), lake = versions("h015"), cluster.connect("orca")
    lake.ingest(old.steps([0]))
    lake.withdraw(old.request([0], ["msl"]), "units")
    lake.ingest(new.field(0, "msl"), "lynx", attempt=2)
    assert set(lake.download(old.request([0])).messages()) == {old.field(0), new.field(0, "msl")}
