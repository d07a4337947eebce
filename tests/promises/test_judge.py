"""The judge on records made by hand, for the breaches that no planted bug reaches."""

import itertools

import msgspec
import numpy as np
import pytest

from checks.promises import record as r
from checks.promises.census import take_census
from checks.promises.judge import History, Promise, judge
from checks.promises.judge.gaps import Gap, unlisted_holes
from checks.promises.judge.oracle import Oracle
from checks.promises.judge.progress import judge_progress
from checks.promises.workload.fields import make_field
from cubelake.errors import Missing

STREAM = r.Stream(id=0, site="orca", generation=1, realization=1, params=[167, 151], first_day=0)
KEYS = STREAM.keys(1)
ONE_DAY = r.Selection(1, [1], [167, 151], [0])
UNKNOWN_FAULTS = r.Fault(kind="outside", targets=[], start=-1, end=999)


def message(key, decoy=False):
    grib = make_field("test", key, "nested", "grid_simple", np.random.default_rng(int(decoy)))
    return r.Message(stream=0, key=key, decoy=decoy, grib=grib)


@pytest.fixture(scope="module")
def sent():
    return [*map(message, KEYS), message(KEYS[0], decoy=True)]


@pytest.fixture
def rules(sent):
    """What is broken, after one step was sent at 10 and acknowledged at 11, to expire at 110."""

    def broken(*entries):
        run = r.Run(seed=0, expver="test", sites=["orca"], start=0, seconds=60, wall_offset=0)
        verdict = judge(History([run, STREAM, *sent, write(10, "saved"), *entries]))
        return {f.rule for f in verdict.findings if f.promise != Promise.PROGRESS}

    return broken


def write(at, status, intent="save", expires=110.0):
    receipt = [r.Saved("run", 0, status, 1, expires)]
    return r.Write(
        start=at, end=at + 1, stream=0, intent=intent, sequences=[1], lifetime=100, receipt=receipt
    )


def download(at, messages=(), gap=None, site=None, **more):
    missing = [Missing({"date": "20000101", "param": "151/167"}, gap, 2, site)] if gap else []
    return r.Read(
        start=at,
        end=more.pop("end", at + 1),
        verb="download",
        entry="orca",
        selection=ONE_DAY,
        request={},
        allow_partial=True,
        marked_partial=bool(missing),
        missing=missing,
        fields=[(m.key, r.digest(m.grib)) for m in messages],
        **more,
    )


def test_right_answers_pass(rules, sent):
    assert not rules(
        download(5, gap="absent"),
        download(10.5, gap="absent"),
        download(20, sent[:2]),
        download(30, gap="unreachable", site="lynx/orca"),
        download(115, sent[:2]),
        download(120, gap="expired"),
    )


def test_half_a_step(rules, sent):
    assert "half a step is delivered" in rules(download(10.2, sent[:1]))


def test_a_hole_in_a_daily_series_must_be_listed():
    delivered = [r.Key(1, 1, 167, day) for day in (0, 1, 3, 5)] + [r.Key(1, 1, 151, 9)]
    gap = Gap.of(Missing({"date": "20000103", "param": "167"}, "absent", 1))
    assert list(unlisted_holes(delivered, [gap])) == [r.Key(1, 1, 167, 4)]


def test_a_step_from_the_future(rules, sent):
    assert rules(download(5, sent[:2])) == {"a step is visible before all of it was sent"}


def test_aborted_bytes(rules, sent):
    assert rules(download(20, sent[1:])) == {"aborted or refused bytes are delivered"}


def test_blaming_the_wrong_site(rules):
    found = rules(download(20, gap="unreachable", site="lynx"))
    assert found == {"a stored step is left out without a word"}


def test_the_list_of_missing_keys_claims_no_more_than_is_known(rules):
    def listing(at, *missing):
        return msgspec.structs.replace(download(at), marked_partial=True, missing=list(missing))

    day = {"generation": "1", "realization": "1", "param": "151/167", "date": "20000101"}
    expired, silent = Missing(day, "expired", 2), Missing(day, "unreachable", 2, "lynx")
    silent_later = Missing(day | {"date": "20000102/to/20000106/by/2"}, "unreachable", 6, "lynx")
    assert not rules(listing(120, expired, silent, silent_later))
    assert rules(listing(120, Missing(day, "expired", 4))) == {
        "an entry's count is not that of its keys"
    }
    assert rules(listing(120, expired, silent_later)) == {
        "a key is only expired while a site is silent"
    }
    assert rules(listing(5, Missing(day, "absent", 2), silent_later)) == {
        "absence is claimed while a site is silent"
    }


def test_a_lost_step(rules):
    assert rules(download(50, gap="absent", final=True)) == {"an acknowledged step is lost"}


def test_an_extension_counts_only_if_acknowledged(rules):
    def extension(**outcome):
        return r.Extend(start=50, end=51, stream=0, sequences=[1], lifetime=100, **outcome)

    late = download(120, gap="expired")
    assert rules(extension(expires=150), late) == {"a step expires early"}
    assert not rules(extension(error="unavailable"), late)


def test_an_extension_fails_if_and_only_if_a_step_has_expired(rules):
    def extension(at, **outcome):
        return r.Extend(start=at, end=at + 1, stream=0, sequences=[1], lifetime=5, **outcome)

    gone, failed = download(120, gap="expired"), {"error": "incomplete", "expired": 1}
    assert not rules(gone, extension(130, **failed))
    assert rules(extension(20, **failed)) == {"an extension calls a live step expired"}
    assert rules(gone, extension(130, expires=135)) == {"a step expires early"}


def test_a_slow_reader_keeps_its_snapshot_unless_a_fault_restarts_it(rules):
    slow = download(100, gap="expired", first_values=101, end=120)
    assert rules(slow) == {"a step expires early"}
    assert not rules(slow, r.Fault(kind="kill", targets=[], start=105, end=106))


def test_expiry_is_for_good_and_does_come(rules, sent):
    assert rules(download(111, gap="expired"), download(120, sent[:2])) == {
        "an expired step is back"
    }
    assert rules(r.Healed(at=60), download(170, sent[:2], final=True)) == {"a step does not expire"}


def test_receipts(rules):
    assert rules(write(20, "replayed", "conflict")) == {
        "different bytes for a saved key are accepted"
    }
    assert rules(write(20, "saved", expires=120)) == {"a step is saved a second time"}
    assert rules(write(20, "replayed", expires=9999)) == {
        "the stated expiry is later than ever asked"
    }


def test_a_replay_states_the_expiry_in_force(rules):
    def replay(expires):
        return msgspec.structs.replace(write(20, "replayed", expires=expires), lifetime=5)

    assert not rules(replay(110))
    assert rules(replay(25)) == {"the stated expiry is earlier than one stated before"}


def test_a_month_that_lacks_steps_is_marked(rules, sent):
    point = {"type": "timeseries", "points": [[10, 20]]}
    cuts = Oracle().digests([m.grib for m in sent[:2]], point)
    right = [r.Period(key.param, 0, 1, False, cut) for key, cut in zip(KEYS, cuts, strict=True)]
    short = [Missing({"date": "20000101/to/20000131"}, "incomplete")]

    def summary(periods, missing=short, reduce="monthly-mean", allow_partial=True, **more):
        return r.Summary(
            start=20,
            end=21,
            verb="extract",
            entry="orca",
            selection=ONE_DAY,
            request={"feature": point, "reduce": reduce},
            allow_partial=allow_partial,
            marked_partial=bool(missing),
            missing=missing,
            periods=periods,
            **more,
        )

    wrong = {"a period's values, steps or wholeness are wrong"}
    refusal = {"allow_partial": False, "error": "incomplete"}
    assert not rules(summary(right), summary([], **refusal))
    assert rules(summary(right[:1])) == wrong
    assert rules(summary([period._replace(whole=True) for period in right])) == wrong
    assert rules(summary([period._replace(digest=0) for period in right])) == wrong
    assert rules(summary(right, missing=[])) == {"a reduction's partial mark is wrong"}
    assert rules(summary(right, allow_partial=False)) == {"a reduction's partial mark is wrong"}

    # One step shows no cadence: it may be the first hour of its day.
    refused = summary([], reduce="daily-max", **refusal)
    whole = summary([period._replace(whole=True) for period in right], [], "daily-max")
    assert not rules(refused)
    assert wrong <= rules(whole)
    next_day = [*map(message, STREAM.keys(2)), write(12, "saved")]
    next_day[-1].sequences, next_day[-1].receipt = [2], [r.Saved("run", 1, "saved", 2, 112)]
    assert rules(*next_day, refused) == {"a reduction is refused without ground"}
    assert not rules(*next_day, whole)


@pytest.mark.parametrize(("cut_at", "may_be_unknown"), [(13, True), (25, False)])
def test_a_lone_day_is_whole_if_a_silent_site_was_heard_to_hold_the_next(
    rules, sent, cut_at, may_be_unknown
):
    far = msgspec.structs.replace(STREAM, id=1, site="lynx", first_day=1)
    entries = [far, r.Fault(kind="cut-link", targets=["orca", "lynx"], start=cut_at, end=50)]
    entries += [msgspec.structs.replace(message(key), stream=1) for key in far.keys(1)]
    receipt = [r.Saved("far", 1, "saved", 1, 111)]
    entries += [msgspec.structs.replace(write(11, "saved"), stream=1, receipt=receipt)]
    point = {"type": "timeseries", "points": [[10, 20]]}
    cuts = Oracle().digests([m.grib for m in sent[:2]], point)

    def summary(whole, knew):
        return r.Summary(
            start=30,
            end=31,
            verb="extract",
            entry="orca",
            selection=r.Selection(1, [1], [167, 151], [0, 1]),
            request={"feature": point, "reduce": "daily-max"},
            allow_partial=True,
            marked_partial=True,
            missing=[Missing({"date": "20000102", "param": "151/167"}, "unreachable", 2, "lynx")],
            periods=[r.Period(k.param, 0, 1, whole, c) for k, c in zip(KEYS, cuts, strict=True)],
            knew_two_steps=knew,
        )

    for knew in False, True:
        passing = [whole for whole in (False, True) if not rules(*entries, summary(whole, knew))]
        assert passing == [knew or not may_be_unknown]


def test_a_token_works_until_it_is_revoked(rules):
    def knock(at, **outcome):
        return r.Knock(start=at, end=at + 1, subject="ana", gateway="", **outcome)

    revoke = r.Revoke(start=20, end=21, subject="ana", site="orca")
    cut = r.Fault(kind="cut-link", targets=[], start=0, end=50)
    assert not rules(knock(10), revoke, knock(22), knock(22, error="unauthorized"))
    assert rules(knock(10, error="unauthorized"), revoke) == {"a good token is refused"}
    assert rules(revoke, knock(30)) == {"a revoked token works"}
    assert not rules(cut, revoke, knock(30))
    assert rules(cut, revoke, knock(60, final=True)) == {"a revoked token works"}


def test_cursors(rules):
    def listen(*sequences, **more):
        events = [r.Heard(30.5, sequence, sequence - 1, False) for sequence in sequences]
        return r.Listen(start=30, end=31, stream=0, entry="orca", cursor="c", events=events, **more)

    def ack(**outcome):
        return r.Ack(start=20, end=21, stream=0, cursor="c", sequence=1, **outcome)

    assert rules(ack(), listen(1)) == {"a step is announced again"}
    assert not rules(ack(error="unavailable"), listen(1), listen(final=True))
    assert rules(listen(final=True)) == {"a step is never announced"}
    assert "a step is skipped" in rules(listen(2))


def test_disks(rules, sent, tmp_path):
    (tmp_path / "volume").write_bytes(b"GRIB, but not".join(m.grib for m in sent[:2]) + bytes(9))
    disks = [take_census(f"node-{number}", tmp_path) for number in range(3)]
    live, gone = download(50, sent[:2], final=True), download(120, gap="expired", final=True)
    assert not rules(live, *disks)
    assert rules(live, *disks[:2]) == {"copies are not restored"}
    assert rules(gone, *disks) == {"dead bytes stay on disk"}


def test_a_cached_copy_counts_as_none_and_goes_with_its_field(rules, sent, tmp_path):
    (cache := tmp_path / "v1/cached").mkdir(parents=True)
    (tmp_path / "volume").write_bytes(b"".join(m.grib for m in sent[:2]))
    disks = [take_census(f"node-{number}", tmp_path) for number in range(2)]
    (tmp_path / "volume").rename(cache / "1.data")
    cached = take_census("node-2", tmp_path)
    live, gone = download(50, sent[:2], final=True), download(120, gap="expired", final=True)
    assert rules(live, *disks, cached) == {"copies are not restored"}
    assert "dead bytes stay on disk" in rules(gone, cached)


@pytest.fixture
def disk_rules(rules, sent):
    """What is broken, if three nodes hold the live step and the first also holds `files`."""

    def broken(files, dead=()):
        found = [r.Found(r.digest(m.grib), n * 2000, n * 2000 + 1500) for n, m in enumerate(sent)]
        found += [r.Found(found[2].digest, start, stop) for start, stop in dead]
        volume = r.StoredFile("v1/volumes/1.data", 8192, found)
        extra = [r.StoredFile(path, size, []) for path, size in files.items()]
        disks = [r.Census(node=f"node-{n}", files=[volume, *extra * (n == 0)]) for n in range(3)]
        return rules(download(50, sent[:2], final=True), *disks)

    return broken


MIB = 1 << 20


def test_what_a_node_keeps_by_design_is_no_leak(disk_rules):
    kept = {"v1/ballast": 8 * MIB, "v1/journal.sqlite-wal": 4 * MIB, "v1/series/1-0-0": 4096}
    assert not disk_rules(kept | {"v1/journal.sqlite": MIB // 2})


@pytest.mark.parametrize(
    "files",
    [
        {"v1/forgotten": MIB + 50_000},  # neither an absent ballast nor other nodes lend it room
        {"v1/journal.sqlite": MIB + 50_000},
        {"v1/journal.sqlite-wal": 5 * MIB + 50_000},
        {"v1/ballast": 9 * MIB + 50_000},
        {"v1/ballast.old": 8 * MIB},
    ],
)
def test_a_leak_of_a_megabyte(disk_rules, files):
    assert disk_rules(files) == {"space does not come back"}


@pytest.mark.parametrize("path", ["v1/series/2-0-0", "v1/volumes/2.table", "v1/volumes/2.data"])
def test_a_dead_volume_leaves_no_file(disk_rules, path):
    assert disk_rules({path: 0}) == {"files of a volume outlive its fields"}


def test_dead_fields_beside_live_ones_become_holes(disk_rules):
    assert disk_rules({}, dead=[(8192, 20_000)]) == {"pages of dead messages are not freed"}


def test_a_lake_that_refuses_everything_fails():
    run = r.Run(seed=0, expver="test", sites=["orca"], start=0, seconds=60, wall_offset=0)
    refusal = r.Write(stream=0, intent="save", sequences=[1], lifetime=9, error="unavailable")
    verdict = judge(History([run, STREAM, refusal, UNKNOWN_FAULTS, r.Healed(at=60)]))
    assert {finding.rule for finding in verdict.findings} == {"too few calls are served"}


@pytest.mark.parametrize(
    ("kind", "targets", "excused"),
    [
        ("cut-link", ["orca", "lynx"], False),
        ("kill", ["lynx", "lynx-node-1"], False),
        ("kill", ["orca", "orca-node-1"], True),
        ("outside", [], True),
    ],
)
def test_a_site_needs_no_other(kind, targets, excused):
    fault = r.Fault(kind=kind, targets=targets, start=0, end=50, outage=True)
    (found, *_) = findings_in_each_order(fault, part(0, 10, 11))
    assert found == (
        set() if excused else {"a site with no fault of its own does not serve its own clients"}
    )


@pytest.mark.parametrize(
    ("kind", "targets", "outage", "broken"),
    [
        ("cut-link", ["orca", "lynx"], True, set()),
        ("kill-site", ["lynx"], True, set()),
        ("kill", ["lynx", "lynx-gateway-1"], False, {"too few"}),
        ("kill", ["lynx", "lynx-node-1"], False, {"too few", "a site "}),
        ("cut-link", ["kestrel", "lynx"], True, {"too few", "a site "}),
    ],
)
def test_only_an_outage_of_that_site_excuses_many_refusals(sent, kind, targets, outage, broken):
    run = r.Run(seed=0, expver="test", sites=[], start=0, seconds=60, wall_offset=0)
    fault = r.Fault(kind=kind, targets=targets, start=25, end=50, outage=outage)
    reads = [download(5), *(download(at, gap="unreachable", site="lynx") for at in (30, 40))]
    findings = judge(History([run, STREAM, fault, *reads])).findings
    of_reads = (f for f in findings if f.promise == Promise.PROGRESS and "download" in f.detail)
    assert {finding.rule[:7] for finding in of_reads} == broken


@pytest.mark.parametrize(
    ("targets", "outage", "excused"),
    [
        (["lynx", "orca"], True, True),
        (["lynx", "orca"], False, False),
        (["lynx", "kestrel"], True, False),
    ],
)
def test_only_an_outage_on_the_way_to_its_stream_excuses_a_subscriber(targets, outage, excused):
    run = r.Run(seed=0, expver="test", sites=[], start=0, seconds=60, wall_offset=0)
    fault = r.Fault(kind="cut-link", targets=targets, start=25, end=50, outage=outage)
    asked = {"stream": STREAM.id, "entry": "lynx", "after": 0, "cursor": None, "server_sent": True}
    refused = r.Listen(start=30, end=31, error="unavailable", **asked)
    findings = judge(History([run, STREAM, fault, refused])).findings
    assert any("server-sent" in finding.detail for finding in findings) != excused


def test_refusals_that_an_outage_demands_make_up_for_no_others():
    run = r.Run(seed=0, expver="test", sites=[], start=0, seconds=60, wall_offset=0)
    outage = r.Fault(kind="kill-site", targets=["lynx"], start=25, end=35, outage=True)
    refused = [download(at, gap="unreachable", site="lynx") for at in (26, 28, 30, 40, 42)]
    findings = judge_progress(History([run, STREAM, outage, download(5), *refused]))
    assert "1 of 6, 3 rightly refused: download" in [finding.detail for finding in findings]


def progress_rules(*entries):
    sites = ["orca", "lynx", "kestrel"]
    run = r.Run(seed=0, expver="test", sites=sites, start=0, seconds=600, wall_offset=0)
    return {finding.rule for finding in judge_progress(History([run, STREAM, *entries]))}


REFUSED = {"start": 30, "end": 31, "error": "unavailable"}
REFUSED_WRITE = r.Write(stream=0, intent="save", sequences=[1], lifetime=9, **REFUSED)
FULL_WRITE = msgspec.structs.replace(REFUSED_WRITE, error="storage_full")
REFUSED_LISTEN = r.Listen(stream=0, entry="lynx", **REFUSED)
REFUSED_FOLLOW = r.Follow(
    simulation=0, subscriber="s", entry="lynx", name=None, after=None, **REFUSED
)


@pytest.mark.parametrize(
    ("call", "kind", "targets", "outage", "explained"),
    [
        (REFUSED_WRITE, "kill-site", ["orca"], True, True),
        (REFUSED_WRITE, "kill", ["orca", "orca-node-1"], False, False),
        (FULL_WRITE, "full-disk", ["orca", "orca-node-1"], False, True),
        (REFUSED_LISTEN, "cut-link", ["orca", "lynx"], True, True),
        (REFUSED_LISTEN, "cut-link", ["kestrel", "lynx"], True, False),
        (REFUSED_LISTEN, "kill-site", ["kestrel"], True, False),
        (REFUSED_FOLLOW, "cut-link", ["kestrel", "lynx"], True, True),
        (REFUSED_FOLLOW, "cut-link", ["kestrel", "orca"], True, False),
    ],
)
def test_each_refusal_needs_a_cause(call, kind, targets, outage, explained):
    rule = "a call is refused, and no fault explains it"
    fault = r.Fault(kind=kind, targets=targets, start=25, end=50, outage=outage)
    assert (rule not in progress_rules(call, fault)) == explained


def test_no_outage_excuses_a_withdrawal_that_takes_too_long():
    fault = r.Fault("kill-site", ["orca"], 0, 1000, outage=True)
    change = r.Change(simulation=0, number=0, kind="withdrawal", site="lynx", days=[1], at=0)
    send = r.Send(simulation=0, change=0, start=0, end=1000)
    assert "a call takes too long" in progress_rules(fault, change, send)


@pytest.mark.parametrize("outage", [False, True])
def test_only_an_outage_excuses_refusing_every_follower(outage):
    fault = r.Fault("kill", ["orca", "orca-node-1"], 25, 50, outage=outage)
    run = r.Run(seed=0, expver="test", sites=["orca", "lynx"], start=0, seconds=60, wall_offset=0)
    findings = judge_progress(History([run, fault, REFUSED_FOLLOW]))
    assert any(finding.detail.endswith("refused: Follow") for finding in findings) != outage


def test_a_conflict_with_no_rival_does_not_end_a_stall():
    refused = msgspec.structs.replace(REFUSED_WRITE, error="conflict")
    assert "a step cannot be saved" in progress_rules(refused)


@pytest.mark.parametrize(
    ("at", "upload", "error", "excused"),
    [
        (120, None, "unavailable", True),
        (120, "another", None, True),
        (120, "first", None, False),
        (50, None, "unavailable", False),
    ],
)
def test_a_step_is_saved_again_only_by_a_new_upload_after_its_expiry(
    sent, at, upload, error, excused
):
    first, second = write(10, "saved"), write(at, "saved", expires=at + 100)
    first.upload, first.error = upload and "first", error
    first.receipt = [] if error else first.receipt
    second.upload, second.receipt[0].sequence = upload, 2
    reads = download(20, sent[:2]), download(115, gap="expired"), download(130, sent[:2])
    run = r.Run(seed=0, expver="test", sites=["orca"], start=0, seconds=60, wall_offset=0)
    broken = judge(History([run, STREAM, *sent, first, second, *reads])).broken
    assert (broken == {Promise.PROGRESS}) == excused
    assert (Promise.EXACTLY_ONCE in broken) != excused


def test_a_step_that_is_saved_anew_is_owed_again(rules, sent):
    again = write(120, "saved", expires=220.0)
    again.receipt[0].sequence = 2
    assert not rules(again, download(130, sent[:2]), download(225, gap="expired"))
    assert rules(again, download(130, gap="expired")) == {"a step expires early"}


def test_the_events_and_extensions_of_a_step_that_is_saved_anew_are_judged(rules):
    again = write(120, "saved", expires=220.0)
    again.receipt[0].sequence = 2

    def heard(*expired):
        events = [r.Heard(131, number, 0, one) for number, one in enumerate(expired, 1)]
        return r.Listen(start=130, end=132, stream=0, entry="orca", events=events, final=True)

    assert not rules(again, heard(True, False))
    assert rules(again, heard(True, True)) == {"a live step is announced as expired"}
    assert rules(again, heard(False, False)) == {"an expired step is announced as live"}
    assert rules(again, heard(True)) == {"a step is never announced"}
    longer = r.Extend(start=200, end=201, stream=0, sequences=[1], lifetime=100, expires=300)
    assert not rules(again, longer, download(115, gap="expired"))
    assert rules(again, longer, download(250, gap="expired")) == {"a step expires early"}


@pytest.mark.parametrize(("at", "expired"), [(50, False), (120, True)])
def test_other_bytes_are_saved_only_for_a_step_that_has_expired(rules, sent, at, expired):
    other = write(at, "saved", intent="conflict", expires=at + 100)
    right = {
        "different bytes for a saved key are accepted",
        "aborted or refused bytes are delivered",
    }
    assert rules(other, download(at + 5, sent[1:])) == (set() if expired else right)


def test_a_step_that_one_call_saves_twice_is_found(rules):
    slow = write(10, "saved", expires=220.0)
    slow.end, slow.sequences, slow.receipt = 120, [2], [r.Saved("run", 1, "saved", 3, 220.0)]
    assert rules(slow) == {"a step has the wrong sequence"}


def test_missing_ranges_are_expanded():
    gap = Gap.of(Missing({"param": "all", "date": "20000101/to/20000105/by/2/20000110"}, "absent"))
    assert [day for day in range(12) if gap.covers(r.Key(7, 7, 167, day))] == [0, 2, 4, 9]


def part(number, start, end, status=None):
    """One of a step's three parts. Without a status, its call failed."""
    return r.Write(
        start=start,
        end=end,
        stream=0,
        intent="save",
        sequences=[1],
        lifetime=1000,
        part=number,
        parts=3,
        receipt=[r.Saved("run", 0, status, 1, end + 1000)] if status else [],
        error=None if status else "unavailable",
    )


def findings_in_each_order(*entries):
    run = r.Run(seed=0, expver="test", sites=["orca"], start=0, seconds=600, wall_offset=0)
    for order in itertools.permutations(entries):
        verdict = judge(History([run, STREAM, r.Healed(at=600), *order]))
        yield {finding.rule for finding in verdict.findings} - {"too few calls are served"}


def test_the_part_that_commits_may_be_answered_before_the_others():
    parts = (
        part(0, 7.824, 8.41, "pending"),
        part(1, 7.854, 8.406, "saved"),
        part(2, 7.899, 8.42, "pending"),
    )
    assert not any(findings_in_each_order(*parts))


@pytest.mark.parametrize(("saved_at", "stalled"), [(None, True), (130.1, True), (129.9, False)])
def test_a_stall_counts_from_the_first_send_of_the_last_part(saved_at, stalled):
    parts = [part(0, 8, 9, "pending"), part(1, 9, 10, "pending"), part(2, 10, 11)]
    parts.append(part(2, 125, saved_at or 126, saved_at and "saved"))
    for found in findings_in_each_order(UNKNOWN_FAULTS, *parts):
        assert found == ({"a step cannot be saved"} if stalled else set())


def test_an_early_receipt_binds_the_lake(sent):
    parts = part(0, 7, 9, "pending"), part(1, 7, 8, "saved"), part(2, 7, 10, "pending")
    for found in findings_in_each_order(*parts, download(20, gap="absent"), sent[0]):
        assert found == {"a step acknowledged earlier is called absent"}


def test_an_extension_rests_on_the_one_before(sent):
    def extension(at):
        return r.Extend(
            start=at,
            end=at + 1,
            stream=0,
            sequences=[1, 2],
            lifetime=100,
            expired=1,
            expires=at + 100,
        )

    late = download(200, gap="expired")
    for found in findings_in_each_order(
        sent[0], write(10, "saved"), extension(50), extension(140), late
    ):
        assert "a step expires early" in found


def test_parts_that_all_stay_pending():
    parts = [part(number, 10 + number, 11 + number, "pending") for number in range(3)]
    for found in findings_in_each_order(part(0, 100, 101, "pending"), *parts):
        assert "every part of a step is called pending" in found


def test_a_later_round_of_parts_is_not_held_against_the_first():
    parts = part(0, 10, 11, "pending"), part(1, 50, 51, "pending"), part(2, 51, 52, "pending")
    for found in findings_in_each_order(*parts):
        assert "every part of a step is called pending" not in found
