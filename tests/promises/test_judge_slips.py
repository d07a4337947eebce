"""The judge on lost fields, restored sites, bad disks, shared cursor names and CoverageJSON."""

import msgspec
import numpy as np
import pytest

from checks.promises import record as r
from checks.promises.faults import disks
from checks.promises.judge import History, judge
from checks.promises.judge.oracle import Oracle
from checks.promises.workload.fields import make_field
from cubelake.errors import Missing

STREAM = r.Stream(id=0, site="orca", generation=1, realization=1, params=[167, 151], first_day=0)
FIRST, SECOND = STREAM.keys(1)
NOISE = np.random.default_rng(0)
GRIB = {key: make_field("test", key, "nested", "grid_ieee", NOISE) for key in (FIRST, SECOND)}
LOSS = r.Loss(15, [FIRST])
OF_ANY_SHORT_RECORD = {"the record has no sweep", "too few calls are served"}


def rules(*entries):
    """What is broken, after one step was sent at 10 and acknowledged at 11, to expire at 110."""
    run = r.Run(seed=0, expver="test", sites=["orca"], start=0, seconds=60, wall_offset=0)
    sent = [r.Message(stream=0, key=key, decoy=False, grib=grib) for key, grib in GRIB.items()]
    verdict = judge(History([run, STREAM, *sent, write(10, "saved"), *entries]))
    return {finding.rule for finding in verdict.findings} - OF_ANY_SHORT_RECORD


def write(at, status, took=1):
    return r.Write(
        start=at,
        end=at + took,
        stream=0,
        intent="save",
        sequences=[1],
        lifetime=100 if at == 10 else 1,
        receipt=[r.Saved("run", 0, status, 1, 110.0)],
    )


def gap(key, reason):
    values = {"generation": 1, "realization": 1, "param": key.param, "date": r.date_text(key.day)}
    return Missing({name: str(value) for name, value in values.items()}, reason, 1, "orca")


def download(at, keys, *missing, **changes):
    read = r.Read(
        start=at,
        end=at + 1,
        verb="download",
        entry="orca",
        selection=r.Selection(1, [1], [167, 151], [0], site="orca"),
        request={},
        allow_partial=True,
        marked_partial=bool(missing),
        missing=list(missing),
        fields=[(key, r.digest(GRIB[key])) for key in keys],
    )
    return msgspec.structs.replace(read, **changes)


def fault(kind, start=12, end=50):
    count = {"kill-two-nodes": 2, "lose-fields": 4}.get(kind, 1)
    nodes = [f"orca-node-{number + 1}" for number in range(count)]
    return r.Fault(kind=kind, targets=["orca", *nodes], start=start, end=end)


def test_the_truth_about_a_loss_passes():
    assert not rules(
        LOSS,
        download(20, [SECOND], gap(FIRST, "lost")),
        r.Look(start=25, end=26, after_loss_in=0, lost_fields=1),
        write(30, "saved"),
        download(40, [FIRST, SECOND]),
    )


def test_a_lost_field_must_be_named_and_withhold_nothing():
    blanked = download(20, [], gap(FIRST, "unreachable"), gap(SECOND, "unreachable"))
    assert rules(LOSS, fault("lose-fields"), blanked, r.Look(start=25, after_loss_in=0)) == {
        "a field with no sound copy is not listed as lost",
        "a lost field withholds sound ones",
        "the status does not show lost fields",
    }


@pytest.mark.parametrize(
    ("status", "rule"),
    [
        ("replayed", "a field is called replayed, and is not held"),
        ("saved", "sending a lost field again does not restore it"),
    ],
)
def test_sending_again_must_restore(status, rule):
    assert rule in rules(LOSS, write(30, status), download(40, [SECOND], gap(FIRST, "lost")))


def test_only_a_real_loss_excuses_half_a_step():
    assert rules(download(20, [SECOND], gap(FIRST, "lost"))) == {
        "a field whose copies were not destroyed is called lost",
        "half a step is delivered",
    }


def test_absence_beside_unreachable_fields_needs_a_fault_inside_their_site():
    gaps = [gap(key, "unreachable") for key in STREAM.keys(1)]
    gaps += [gap(key, "absent") for key in STREAM.keys(2)]
    read = download(20, [], *gaps, selection=r.Selection(1, [1], [167, 151], [0, 1]))
    assert not rules(read, fault("kill-two-nodes"))
    assert rules(read, fault("cut-link")) == {
        "absence is claimed while a site is silent",
        "a site is called unreachable though no fault is near",
    }


def test_a_subscriber_is_refused_past_the_head_and_nowhere_else():
    def listen(after, error):
        return r.Listen(start=20, end=21, stream=0, entry="orca", after=after, error=error)

    rollback = r.Rollback(15, stream=0, head=1)
    assert not rules(rollback, listen(5, "conflict"), listen(1, None))
    assert rules(rollback, listen(5, None)) == {
        "a subscriber past the head of a restored site is not told"
    }
    assert rules(listen(0, "conflict")) == {"a subscriber is refused, though no step was lost"}


def test_a_cursor_is_its_subjects_own():
    def hear(subject):
        events = [r.Heard(20.5, 1, 0, False)]
        return r.Listen(
            start=20, end=21, stream=0, entry="orca", cursor="c", subject=subject, events=events
        )

    ack = r.Ack(start=15, end=16, stream=0, cursor="c", sequence=1, subject="ana")
    assert not rules(ack, hear("ben"))
    assert any("announced again" in rule for rule in rules(ack, hear("ana")))


def test_a_hung_disk_may_cost_seconds_and_must_be_marked():
    hung = fault("hung-disk")
    assert not rules(hung, write(13, "replayed", took=8), r.Look(ailing="a", nodes_in_use=["b"]))
    assert rules(hung, write(13, "replayed", took=19), r.Look(ailing="a", nodes_in_use=["a"])) == {
        "a disk that hangs or fails costs more than seconds",
        "the status does not mark a node whose disk hangs or fails",
    }


@pytest.mark.parametrize(
    ("began", "site", "outage"),
    [(31, None, True), (17, None, True), (31, None, False), (31, "far", True)],
)
def test_no_later_outage_excuses_a_write_that_began_beside_a_hung_disk(began, site, outage):
    hung = fault("hung-disk", end=32)
    later = r.Fault(kind="kill", targets=[site or hung.targets[0]], start=33, end=60, outage=outage)
    found = rules(hung, later, write(began, "replayed", took=61 - began))
    assert "a disk that hangs or fails costs more than seconds" in found


def test_a_short_outage_excuses_neither_a_long_write_nor_a_wait_for_a_third_disk():
    rule, hung = "a disk that hangs or fails costs more than seconds", fault("hung-disk", end=32)
    site = hung.targets[0]
    blip = r.Fault("kill-site", [site], 33, 33.3, outage=True)
    assert rule in rules(hung, blip, write(19, "replayed", took=110))

    loss = r.Fault("spoil-shards", [site, "b", "c"], hung.start - 2, hung.start - 1)
    outage = msgspec.structs.replace(blip, end=39)
    resend = write(22.5, "replayed", took=18)
    resend = msgspec.structs.replace(resend, refused_at=[33.1, *range(34, 41)])
    assert rule in rules(hung, outage, resend)
    assert rule in rules(loss, hung, outage, resend)


def test_a_hang_just_after_two_other_disks_were_lost_excuses_only_prompt_refusals():
    hung, held_up = fault("hung-disk"), write(13, "replayed", took=19)
    slow = msgspec.structs.replace(held_up, refused_at=[*range(21, 32)])
    site, rule = hung.targets[0], "a disk that hangs or fails costs more than seconds"

    def loss(targets, ago):
        end = hung.start - ago
        return r.Fault(kind="spoil-shards", targets=targets, start=end - 1, end=end)

    third = loss([site, "b", "c"], 1), hung
    unreachable = gap(FIRST, "unreachable"), gap(SECOND, "unreachable")
    assert not rules(*third, slow)
    assert not rules(*third, download(30, [], *unreachable))
    assert rule in rules(hung, download(30, [], *unreachable))
    assert rule in rules(*third, download(30, [], *unreachable, end=33))
    for refusals in ([], [*range(26, 32)], [21, 24, *range(27, 32)]):
        assert rule in rules(*third, msgspec.structs.replace(slow, refused_at=refusals))
    late = msgspec.structs.replace(slow, end=40, refused_at=[*range(21, 33), 39])
    ended = third[0], fault("hung-disk", end=32)
    assert rule in rules(*ended, late)
    for at, targets, excused in (33, [site], True), (28, [site], False), (33, ["far"], False):
        next_hang = r.Fault(kind="hung-disk", targets=[*targets, "b"], start=at, end=at + 20)
        assert (rule not in rules(*ended, next_hang, late)) == excused
    for end, outage, excused in (38, True, True), (36, True, False), (38, False, False):
        pause = r.Fault(kind="pause", targets=[site], start=33, end=end, outage=outage)
        assert (rule not in rules(*ended, pause, late)) == excused
    for kind in "power-cut-site", "kill-site":
        brief = r.Fault(kind=kind, targets=[site], start=33, end=33.3, outage=True)
        assert rule in rules(*ended, brief, late)
    served_by_waiting = msgspec.structs.replace(slow, end=33, refused_at=[*range(21, 25)])
    assert rule in rules(*ended, served_by_waiting)
    never_refused = msgspec.structs.replace(late, refused_at=[39])
    for kind in "hung-disk", "pause":
        later = r.Fault(kind=kind, targets=[site], start=33, end=50, outage=kind == "pause")
        assert rule in rules(*ended, later, never_refused)
    for other in (loss([site, "b"], 1), loss(["far", "b", "c"], 1), loss([site, "b", "c"], 21)):
        assert rule in rules(other, hung, slow)
    assert rule in rules(loss([*hung.targets, "b"], 1), hung, slow)
    assert rule in rules(loss([site, "b", "c"], 3), hung, slow)  # first sent after the loss
    for call in (
        download(13, [FIRST, SECOND], end=32),
        msgspec.structs.replace(slow, sequences=[2], receipt=[]),
        msgspec.structs.replace(slow, intent="abort", receipt=[]),
    ):
        assert rule in rules(loss([site, "b", "c"], 1), hung, call)


def test_a_foreign_disk_must_not_change():
    assert not rules(r.Inspection(20, "node", []))
    assert rules(r.Inspection(20, "node", ["v1/ballast"])) == {"another lake's disk is changed"}


def test_edr_may_not_deny_what_is_stored():
    def listing(at, **fields):
        return r.Collections(start=at, end=at + 1, entry="orca", **fields)

    def denial(at):
        return download(at, [], front_end="EDR", error="not_found")

    assert not rules(
        listing(20, simulations=[(1, 1)]),
        listing(20, marked_partial=True),
        listing(120),
        denial(120),
    )
    assert rules(listing(20), denial(20)) == {
        "EDR's list of collections is short without a word",
        "a request for stored fields is called mistaken, through EDR",
    }


def test_a_null_is_no_answer_where_the_cell_has_a_value():
    point = {"type": "timeseries", "points": [[50, 10]]}
    right = dict(zip(GRIB, Oracle().digests(list(GRIB.values()), point), strict=True))
    assert r.digest_values(np.array([np.nan])) not in right.values()
    edr = {"verb": "extract", "front_end": "EDR", "request": {"feature": point}}
    assert not rules(download(20, [], fields=list(right.items()), **edr))
    short = download(20, [], fields=[(FIRST, right[FIRST])], blanks=[SECOND], **edr)
    assert "a key is neither delivered nor listed, through EDR" in rules(short)


def test_rotating_disks_keeps_their_bytes_and_holes(tmp_path):
    folders = [tmp_path / name for name in "abc"]
    for folder in folders:
        (folder / "v1").mkdir(parents=True)
        (folder / "v1/data").write_bytes(folder.name.encode() + bytes(1 << 20))
    disks.rotate(folders, spare=tmp_path / "spare")
    for folder, name in zip(folders, [b"b", b"c", b"a"], strict=True):
        assert (folder / "v1/data").read_bytes() == name + bytes(1 << 20)
        assert (folder / "v1/data").stat().st_blocks * 512 < 1 << 19


@pytest.mark.parametrize(
    ("kind", "site", "outage", "is_explained", "is_forced"),
    [
        ("kill-site", "orca", True, True, True),
        ("kill", "orca", False, True, False),
        ("kill-site", "lynx", True, False, False),
        ("cut-link", "orca", True, False, False),
    ],
)
def test_a_revocation_needs_its_own_site_and_no_other(kind, site, outage, is_explained, is_forced):
    run = r.Run(seed=0, expver="test", sites=["orca", "lynx"], start=0, seconds=60, wall_offset=0)
    revoke = r.Revoke(start=20, end=40, subject="ana", site="orca", error="unavailable")
    fault = r.Fault(kind, [site, "lynx"], 19, 41, outage)
    findings = judge(History([run, revoke, fault])).findings
    assert any("no fault explains" in one.rule for one in findings) != is_explained
    assert any(one.detail.endswith("refused: Revoke") for one in findings) != is_forced


def test_a_field_saved_anew_on_another_grid_is_owed_to_all_but_requests_for_the_old_one():
    half, old_grid = "half a step is delivered", {"gridspec": "h8-nested"}

    def after(grid, read, **outcome):
        anew = msgspec.structs.replace(write(115, "saved"), intent="conflict", **outcome)
        return rules(r.Message(stream=0, key=FIRST, decoy=True, grib=other[grid]), anew, read)

    other = {g: make_field("test", FIRST, g, "grid_ieee", NOISE) for g in ("nested", "ring")}
    without_it = download(120, [SECOND], gap(FIRST, "expired"), request=old_grid)
    assert not after("ring", without_it)
    assert half in after("nested", without_it)
    assert half in after("ring", without_it, error="conflict", receipt=[])
    assert half in after("ring", download(112, [SECOND], gap(FIRST, "expired"), request=old_grid))
    assert half in after("ring", download(120, [SECOND], gap(FIRST, "expired")))
    assert half in after("ring", download(120, [SECOND], request=old_grid))
    assert half in after("ring", download(120, [FIRST], gap(SECOND, "expired"), request=old_grid))

    mixed = download(120, [SECOND])
    mixed.fields.append((FIRST, r.digest(other["ring"])))
    assert not after("ring", mixed)
    mixed.request = old_grid
    assert after("ring", mixed) == {"a field of another grid is delivered"}
