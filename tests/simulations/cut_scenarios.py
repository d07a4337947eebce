"""Uploads behind a cut that the reference model does not draw. See simulated.py."""

import time
from functools import partial

from cubelake.simulations import kept_digests
from tests.lake import Simulation

OLD, NEW = Simulation("0001"), Simulation("0001", seed=1)


def read(lake, **keys):
    """Returns the first day's fields, and why the answer is incomplete."""
    got = lake.download(OLD.request([0], **keys), partial=True)
    return set(got.messages()), sorted({(one.reason, one.key.get("param")) for one in got.missing})


def expire(stage, lynx):
    lynx.ingest(OLD.field(0) + NEW.field(0, "msl"), attempt=2, expires="5s")
    time.sleep(20)


def release(stage, lynx):
    lynx.ingest(OLD.field(0) + NEW.field(0, "msl"), attempt=2)
    lynx.copy({"expver": "0001", "site": "lynx"}, to="kestrel")
    lynx.release({"expver": "0001"}, site="lynx")


def moved_and_gone(stage, fate):
    orca, lynx = stage.connect("orca"), stage.connect("lynx")
    orca.ingest(OLD.steps([0]), attempt=1)
    stage.cut("orca")
    fate(stage, lynx)
    assert not read(lynx, site="lynx")[0]
    stage.heal("orca")
    return orca


def a_repeated_field_outlasts_the_uploaders_copy(fate, stage):
    fields, gaps = read(moved_and_gone(stage, fate), site="orca")
    assert fields == {OLD.field(0)}, gaps
    assert [param for _, param in gaps] == ["151"], gaps


def a_field_that_cannot_be_compared_stays_and_is_not_whole(stage):
    kept_digests.MOST_KEPT = 0
    orca = moved_and_gone(stage, expire)
    step = {OLD.field(0), OLD.field(0, "msl")}
    assert read(orca) == (step, [("mixed", "151"), ("mixed", "167")])
    orca.ingest(OLD.steps([0]), attempt=3)
    assert read(orca) == (step, [])


def sent_past_both_holders(stage, field, first):
    """Orca has `msl` and Kestrel `2t`. Only Orca has heard of the upload when this returns."""
    lynx = stage.connect("lynx")
    lynx.ingest(OLD.field(0, "msl"), "orca", attempt=first)
    lynx.ingest(OLD.field(0), "kestrel", attempt=first)
    lynx.ingest(OLD.field(1), "orca", attempt=first)
    time.sleep(stage.catching_up)
    stage.cut("lynx")
    stage.cut("kestrel")
    lynx.ingest(field + OLD.field(1), attempt=2)
    stage.cluster.links.heal("lynx", "orca")
    time.sleep(20)
    return lynx


def a_step_at_two_other_sites_is_mixed(first, stage):
    lynx = sent_past_both_holders(stage, NEW.field(0), first)
    if first:
        assert ("mixed", "151") in read(lynx)[1]
    stage.heal("kestrel")
    assert read(lynx) == ({NEW.field(0), OLD.field(0, "msl")}, [("mixed", "151")])
    lynx.ingest(NEW.field(0, "msl"), attempt=2)
    assert read(lynx) == ({NEW.field(0), NEW.field(0, "msl")}, [])


def a_step_at_two_other_sites_is_whole_once_its_bytes_prove_the_same(first, stage):
    lynx = sent_past_both_holders(stage, OLD.field(0), first)
    assert (("mixed", "151") in read(lynx)[1]) == bool(first)
    stage.heal("kestrel")
    assert read(lynx) == ({OLD.field(0), OLD.field(0, "msl")}, [])


def a_withdrawn_field_is_compared_too(site, first, run, stage):
    lynx = stage.connect("lynx")
    lynx.ingest(OLD.field(0, "msl"), "orca", attempt=first)
    lynx.ingest(OLD.field(0), site, attempt=first)
    lynx.withdraw(OLD.request([0], ["2t"]), "units")
    stage.cut("orca")
    lynx.ingest(run.field(0), attempt=2)
    stage.heal("orca")
    gaps = [("mixed", "151")] if run is NEW else []
    assert read(lynx) == ({run.field(0), OLD.field(0, "msl")}, gaps)


def what_a_second_writer_adds_to_the_new_step_is_whole(stage):
    lynx = stage.connect("lynx")
    lynx.ingest(OLD.field(0), "orca")
    stage.cut("orca")
    lynx.ingest(NEW.field(0), attempt=2)
    lynx.ingest(NEW.field(0, "msl"), "kestrel")
    stage.heal("orca")
    assert read(lynx) == ({NEW.field(0), NEW.field(0, "msl")}, [])


def a_field_that_was_saved_in_doubt_is_compared_too(stage):
    orca, lynx = stage.connect("orca"), stage.connect("lynx")
    lynx.ingest(Simulation("0002").field(0), project="ice")
    openly = stage.cluster.connect("lynx", token=lynx.issue_token("job", "write", "lynx")["token"])
    stage.cut("orca")
    stage.cut("kestrel")  # The doubt lasts until every site has answered.
    orca.ingest(OLD.steps([0]), attempt=1)
    openly.ingest(OLD.field(0) + NEW.field(0, "msl"), attempt=2, expires="5s")
    time.sleep(20)
    stage.cluster.links.heal("lynx", "orca")
    time.sleep(20)
    stage.heal("kestrel")
    time.sleep(20)
    fields, gaps = read(orca, site="orca")
    assert fields == {OLD.field(0)}, gaps


def a_site_that_ends_a_doubt_says_who_uploaded(stage):
    """Lynx restates Orca's claims under the project, and Kestrel hears of them only so."""
    orca, lynx, kestrel = map(stage.connect, ["orca", "lynx", "kestrel"])
    lynx.ingest(Simulation("0002").field(0), project="ice")
    stage.cut("kestrel")
    kestrel.ingest(OLD.steps([0]), attempt=1, project="ice")
    orca.ingest(NEW.steps([0]), attempt=2)
    lynx.ingest(NEW.steps([1]), attempt=2)
    time.sleep(stage.catching_up)
    stage.cut("orca")
    stage.cluster.links.heal("lynx", "kestrel")
    time.sleep(20)
    stage.heal("orca")
    assert read(kestrel) == ({NEW.field(0), NEW.field(0, "msl")}, [])


SCENARIOS = {
    "in doubt": a_field_that_was_saved_in_doubt_is_compared_too,
    "restated": a_site_that_ends_a_doubt_says_who_uploaded,
    "expired": partial(a_repeated_field_outlasts_the_uploaders_copy, expire),
    "released": partial(a_repeated_field_outlasts_the_uploaders_copy, release),
    "uncompared": a_field_that_cannot_be_compared_stays_and_is_not_whole,
    "second writer": what_a_second_writer_adds_to_the_new_step_is_whole,
}
for number in 1, None:
    SCENARIOS[f"two sites, {number}"] = partial(a_step_at_two_other_sites_is_mixed, number)
    SCENARIOS[f"two sites, {number}, same"] = partial(
        a_step_at_two_other_sites_is_whole_once_its_bytes_prove_the_same, number
    )
    for holder in "orca", "lynx", "kestrel":
        for name, sent in ("same", OLD), ("other", NEW):
            SCENARIOS[f"withdrawn at {holder}, {number}, {name}"] = partial(
                a_withdrawn_field_is_compared_too, holder, number, sent
            )
