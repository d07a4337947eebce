"""What uploads behind a cut may do, and what they leave when it heals. See scenes.py."""

import functools
import time
from unittest import mock

import pytest

from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.runs.spreading import Spreader
from tests.lake import Simulation
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

OLD, NEW = Simulation("0001", nside=2), Simulation("0001", nside=2, seed=1)
SITES = "kestrel", "orca", "lynx"
SCENES = {}
scene = functools.partial(scene_in, SCENES)


def cut(cluster, *sites, after=5):
    time.sleep(after)
    for site in sites:
        for other in sorted(set(SITES) - {site}):
            cluster.links.cut(site, other)
    time.sleep(12)


def heal(cluster, site, *others):
    for other in others or sorted(set(SITES) - {site}):
        cluster.links.heal(site, other)
    time.sleep(12)


def read(lake, params=("2t", "msl"), day=0, **keys):
    """Returns a day's fields, and why the answer is incomplete."""
    got = lake.download(OLD.in_full([day], params, **keys), partial=True)
    gaps = {(one.reason, one.key.get("param", "")) for one in got.missing}
    return set(got.messages()), sorted(gaps)


def heard(lake):
    return [event.kind for event in lake.subscribe({"expver": "0001"}, timeout=2)]


def assert_rivals(lake, day=0):
    assert read(lake, ["2t"], day, site="orca")[0] == {OLD.field(day)}
    assert read(lake, ["2t"], day, site="lynx")[0] == {NEW.field(day)}
    with pytest.raises(Conflict, match="different bytes"):
        read(lake, ["2t"], day)


@scene((None, "replaces a copy"), (None, "replaces"), (1, "replaces"), (1, "joins"))
def a_saved_step_is_not_changed_while_a_writer_is_silent_unless_it_is_restarted(cluster, how):
    (first, deed), (_, orca, lynx) = how, start(cluster)
    orca.ingest(OLD.field(0, "msl"), attempt=first)
    if deed == "replaces a copy":
        orca.ingest(OLD.field(0))
    lynx.ingest(OLD.field(0), attempt=first)
    cut(cluster, "orca")
    sent = NEW.field(0) if deed != "joins" else OLD.field(0) + NEW.field(0, "msl")
    with pytest.raises(Unavailable, match=r"orca cannot.*`restart` with attempt=2.*every variable"):
        lynx.ingest(sent, attempt=2)
    assert read(lynx, site="lynx")[0] == {OLD.field(0)}
    NEW.rerun(lynx, [0], attempt=2)
    heal(cluster, "orca")
    assert read(orca) == ({NEW.field(0), NEW.field(0, "msl")}, [])


@scene((None, 0), (None, 2), (1, 2), (2, 2), (2, None))
def different_bytes_on_both_sides_stay_as_rivals(cluster, how):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(1), attempt=how[0])
    cut(cluster, "orca")
    orca.ingest(OLD.field(0), attempt=how[0])
    assert not lynx.ingest(NEW.field(0), attempt=how[1]).hidden
    assert lynx.ingest(NEW.field(0), attempt=3).steps[0].status == "replayed"
    heal(cluster, "orca")
    assert_rivals(orca)


@scene()
def an_attempt_that_a_site_has_not_heard_of_hides_no_later_upload(cluster):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0), attempt=1)
    lynx.ingest(OLD.field(1), attempt=1)
    time.sleep(5)
    lynx.ingest(NEW.field(2), attempt=1)
    cut(cluster, "orca", after=0)
    orca.ingest(OLD.field(2))
    heal(cluster, "orca")
    assert_rivals(orca, day=2)


def with_rivals(cluster, params=("2t",)):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(OLD.steps([0]), attempt=1)
    cut(cluster, "orca")
    lynx.ingest(NEW.steps([0], params), attempt=2)
    heal(cluster, "orca")
    assert_rivals(kestrel)
    assert read(kestrel, ["msl"], site="orca") == ({OLD.field(0, "msl")}, [("mixed", "151")])
    return kestrel


@scene("restart", "a higher attempt")
def the_new_attempt_can_be_given_the_step(cluster, how):
    lake = with_rivals(cluster)
    with pytest.raises(Conflict, match="`restart`"):
        lake.ingest(NEW.steps([0]), attempt=2)
    if how == "restart":
        NEW.rerun(lake, [0], attempt=2)
    else:
        hidden = lake.ingest(NEW.steps([0]), attempt=3).hidden
        assert [(one.site, one.fields) for one in hidden] == [("orca", 2)]
    assert read(lake) == ({NEW.field(0), NEW.field(0, "msl")}, [])


@scene()
def the_old_step_is_whole_once_the_rival_is_withdrawn_and_its_copies_keep_its_attempt(cluster):
    lake = with_rivals(cluster)
    lake.withdraw(OLD.request([0]), "stray job", site="lynx")
    time.sleep(5)
    assert read(lake) == ({OLD.field(0), OLD.field(0, "msl")}, [])
    lake.copy({"expver": "0001"}, to="kestrel")
    hidden = OLD.restart(lake, 0, attempt=2).hidden
    assert [(one.site, one.fields) for one in hidden] == [("kestrel", 2), ("orca", 2)]


@scene()
def halves_of_two_rival_steps_make_no_whole_one(cluster):
    lake = with_rivals(cluster, ["2t", "msl"])
    lake.withdraw(OLD.request([0], ["2t"]), "wrong", site="orca")
    lake.withdraw(OLD.request([0], ["msl"]), "wrong", site="lynx")
    time.sleep(15)
    assert read(lake) == ({NEW.field(0), OLD.field(0, "msl")}, [("mixed", "151")])


@scene("before", "during")
def a_variable_that_another_attempt_adds_mixes_the_step(cluster, how):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0 if how == "before" else 1), attempt=1)
    cut(cluster, "orca")
    lynx.ingest(NEW.field(0, "msl"), attempt=2)
    orca.ingest(OLD.field(0), attempt=1)
    heal(cluster, "orca")
    both = {OLD.field(0), NEW.field(0, "msl")}
    assert read(lynx) == (both, [("mixed", "167")])
    lynx.ingest(b"".join(sorted(both)), attempt=2)
    assert read(lynx) == (both, [])


@scene((1, OLD.seed), (None, OLD.seed), (1, NEW.seed), (None, NEW.seed))
def a_step_is_not_whole_while_a_silent_site_holds_one_of_its_keys_uncompared(cluster, how):
    (first, seed), (kestrel, orca, lynx) = how, start(cluster)
    kestrel.ingest(OLD.field(0, "msl"), attempt=first)
    orca.ingest(OLD.field(0), attempt=first)
    cut(cluster, "orca", "lynx")
    lynx.ingest((NEW if seed else OLD).field(0), attempt=2)
    heal(cluster, "lynx", "kestrel")
    assert ("unreachable", "") in read(lynx)[1]
    heal(cluster, "orca")
    if seed:
        assert_rivals(lynx)
    else:
        assert read(lynx) == ({OLD.field(0), OLD.field(0, "msl")}, [])


@scene("withdrawn", "restarted")
def a_silent_sites_hidden_version_leaves_a_new_one_whole(cluster, how):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.steps([0]), attempt=1)
    if how == "withdrawn":
        orca.withdraw(OLD.request([0]), "wrong")
    cut(cluster, "orca")
    if how == "restarted":
        OLD.restart(lynx, 0, attempt=2)
    lynx.ingest(NEW.steps([0]), attempt=2)
    assert read(lynx) == ({NEW.field(0), NEW.field(0, "msl")}, [])


@scene()
def a_repeated_field_outlasts_the_uploaders_copy(cluster):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.steps([0]), attempt=1)
    cut(cluster, "orca")
    lynx.ingest(OLD.field(0), attempt=2, expires="5s")
    time.sleep(20)
    heal(cluster, "orca")
    assert read(orca, site="orca") == ({OLD.field(0), OLD.field(0, "msl")}, [])


@scene("orca", "lynx")
def a_field_that_has_expired_at_either_site_is_compared_by_its_checksum(cluster, how):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0), attempt=1, expires="30s" if how == "orca" else None)
    if how == "orca":
        kestrel.ingest(OLD.field(0, "msl"), attempt=1)
    cut(cluster, "lynx")
    lynx.ingest(OLD.field(0), attempt=2, expires="5s" if how == "lynx" else None)
    time.sleep(30)
    heal(cluster, "lynx")
    if how == "orca":
        assert read(lynx) == ({OLD.field(0), OLD.field(0, "msl")}, [])
    else:
        assert heard(kestrel) == ["step"]


@scene("lynx", "kestrel")
def bytes_that_had_expired_at_a_site_that_answers_mix_nothing(cluster, how):
    _, orca, lynx = start(cluster)
    lynx.ingest(OLD.field(0), how, attempt=1, expires="5s")
    orca.ingest(OLD.field(0, "msl"), attempt=1)
    cut(cluster, "orca")
    lynx.ingest(OLD.field(0), attempt=3)
    heal(cluster, "orca")
    assert read(lynx) == ({OLD.field(0), OLD.field(0, "msl")}, [])


@scene()
def a_lost_field_is_compared_by_its_checksum(cluster):
    _, orca, lynx = start(cluster, settings={"sealing": False})
    orca.ingest(OLD.field(0), attempt=1)
    cluster.stop(*cluster.names("orca"))
    for path in cluster.data("orca-node-1").glob("v*/volumes/*"):
        path.unlink()
    cluster.start(*cluster.names("orca"))
    orca.ingest(OLD.field(0, "msl"), attempt=1)
    assert read(orca)[1] == [("lost", "167")]
    cut(cluster, "orca")
    lynx.ingest(OLD.field(0), attempt=2)
    heal(cluster, "orca")
    assert read(lynx) == ({OLD.field(0), OLD.field(0, "msl")}, [])
    assert "withdrawn" not in heard(lynx)


@scene("lynx", "kestrel")
def a_restart_spares_what_its_attempt_sent_again_though_nobody_reaches_the_uploader(cluster, how):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(OLD.steps([0, 1], ["2t"]), attempt=1, expires="1y")
    cut(cluster, "orca")
    lynx.ingest(OLD.field(0) + NEW.field(1), attempt=2, expires="70s")
    OLD.restart(lynx, 0, attempt=2, site=how)
    cut(cluster, "lynx")
    heal(cluster, "orca", "kestrel")
    assert [read(orca, ["2t"], day, site="orca")[0] for day in (0, 1)] == [{OLD.field(0)}, set()]
    heal(cluster, "lynx")
    time.sleep(60)
    assert read(kestrel, ["2t"]) == ({OLD.field(0)}, [])
    assert not OLD.restart(orca, -1, attempt=2).hidden


@scene()
def an_answer_that_is_partial_for_a_silent_sites_rival_stays_so_in_its_snapshot(cluster):
    kestrel, orca, lynx = start(cluster)
    cut(cluster, "orca")
    orca.ingest(OLD.field(0))
    lynx.ingest(NEW.field(0))
    request = OLD.in_full([0], ["2t"])
    unaware = kestrel.download(request)
    heal(cluster, "orca")
    cut(cluster, "orca")
    first = kestrel.download(request, partial=True)
    again = kestrel.download(request, partial=True, as_of=first.snapshot)
    assert first.partial and (again.missing, again.snapshot) == (first.missing, first.snapshot)
    assert not kestrel.download(request, partial=True, as_of=unaware.snapshot).partial


@scene()
def a_restart_is_taken_before_bytes_that_were_sent_after_it_are_compared(cluster):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(1), attempt=1)
    cut(cluster, "orca")
    orca.ingest(OLD.field(0), attempt=1)
    lynx.restart({"expver": "0001"}, attempt=2)
    lynx.ingest(OLD.field(0), attempt=2)
    with mock.patch.object(Spreader, "_send_changes", mock.AsyncMock()):
        heal(cluster, "orca")
        time.sleep(60)
    time.sleep(12)
    assert read(orca, ["2t"], site="orca") == (set(), [("superseded", "167")])
    assert read(orca, ["2t"]) == ({OLD.field(0)}, [])


@scene()
def other_bytes_for_part_of_an_expired_upload_are_news(cluster):
    _, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0))
    cut(cluster, "orca")
    orca.ingest(OLD.steps([1], ["2t", "10u"]), expires="5s")
    lynx.ingest(NEW.field(1))
    time.sleep(20)
    heal(cluster, "orca")
    events = orca.subscribe({"expver": "0001", "param": "2t"}, timeout=2)
    assert [one.key["date"] for one in events] == ["19900101", "19900102", "19900102"]


@scene()
def other_bytes_for_part_of_an_expired_upload_mix_the_step(cluster):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(OLD.steps([0], ["2t", "10u"]), attempt=1, expires="5s")
    kestrel.ingest(OLD.field(0, "msl"), attempt=1)
    cut(cluster, "lynx")
    lynx.ingest(NEW.field(0), attempt=2)
    heal(cluster, "lynx")
    assert read(lynx)[1], "two attempts' fields pass for a whole step"


@scene("in service", "closed")
def a_takeover_with_one_rivals_bytes_hides_the_other_at_a_site_that_is(cluster, how):
    kestrel, orca, lynx = start(cluster)
    orca.ingest(OLD.field(0) + OLD.field(0, "msl"), attempt=1)
    cut(cluster, "kestrel")
    kestrel.ingest(step := NEW.field(0) + OLD.field(0, "msl"), attempt=2)
    heal(cluster, "kestrel")
    if how == "closed":
        orca.maintenance("orca")
    assert lynx.ingest(step, attempt=3).hidden
    orca.maintenance("orca", end=True)
    assert read(lynx) == ({NEW.field(0), OLD.field(0, "msl")}, [])
