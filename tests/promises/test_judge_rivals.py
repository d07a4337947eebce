"""The judge on hand-made records of one key that was saved twice."""

import numpy as np
import pytest

from checks.promises import record as r
from checks.promises.judge import History, Promise, judge
from checks.promises.judge.oracle import Oracle
from checks.promises.workload.fields import GRIDSPECS, SHARED_KEYS, make_field
from cubelake.errors import Missing

BOX = {"type": "boundingbox", "points": [[-40, 10], [40, 200]]}
CHOSEN = {"one of two fields that fit is chosen without a word"}
UNFOUNDED = {"a request that has one meaning is refused"}
GRIDS = {"error": "bad_request", "message": "ambiguous, for gridspec: h8-nested, h8-ring"}
SITES = {"error": "conflict", "message": "orca and lynx differ: add `site`"}
FAULT = r.Fault(kind="cut-link", targets=[], start=0, end=99)


class Pair:
    """The first version is saved at 11 and kept. The second is saved at 21, and expires at 120."""

    def __init__(self, site, gridspec):
        self.entries, self.messages, self.grids = [], [], ["h8-nested", gridspec]
        for version, (place, lifetime) in enumerate([("orca", 7200), (site, 100)]):
            grid, at = self.grids[version], 10 + 10 * version
            stream = r.Stream(version, place, 0, 1, [167], 0, version, grid)
            (key,), noise = stream.keys(1), np.random.default_rng(version)
            grib = make_field("test", key, GRIDSPECS[grid], "grid_simple", noise)
            receipt = [r.Saved("run", 0, "saved", 1, at + lifetime)]
            call = {"intent": "save", "sequences": [1], "lifetime": lifetime, "receipt": receipt}
            self.messages.append(grib)
            self.entries += [
                stream,
                r.Message(stream=version, key=key, decoy=False, grib=grib),
                r.Write(start=at, end=at + 1, stream=version, **call),
            ]

    def read(self, at, *versions, site=None, gridspec=None, **more):
        cuts = Oracle().digests([self.messages[version] for version in versions], BOX)
        more.setdefault("gridspecs", [self.grids[version] for version in versions])
        return r.Read(
            start=at,
            end=at + 0.5,
            verb="extract",
            entry="orca",
            selection=r.Selection(0, [1], [167], [0], site, gridspec),
            request={"feature": BOX},
            allow_partial=True,
            marked_partial="missing" in more,
            fields=[(r.Key(0, 1, 167, 0), cut) for cut in cuts],
            **more,
        )

    def rules(self, *entries):
        run = r.Run(seed=0, expver="test", sites=["orca"], start=0, seconds=60, wall_offset=0)
        verdict = judge(History([run, *self.entries, *entries]))
        return {f.rule for f in verdict.findings if f.promise != Promise.PROGRESS}


@pytest.fixture(scope="module")
def grids():
    return Pair("orca", "h8-ring")


@pytest.fixture(scope="module")
def sites():
    """The second was saved soon after a cut, when orca may still have been silent."""
    pair = Pair("lynx", "h8-nested")
    pair.entries.append(r.Fault(kind="cut-link", targets=["lynx", "orca"], start=0, end=0.5))
    return pair


def test_a_rival_is_refused_while_its_site_can_be_asked():
    assert Pair("lynx", "h8-nested").rules() == {"other bytes than another site holds are accepted"}


def test_right_answers_pass(grids, sites):
    assert not grids.rules(
        grids.read(15, 0),
        grids.read(20.2, 0),
        grids.read(20.2, **GRIDS),
        grids.read(30, **GRIDS),
        grids.read(30, 0, gridspec="h8-nested"),
        grids.read(30, 1, gridspec="h8-ring"),
        grids.read(130, 0),
    )
    assert not sites.rules(
        sites.read(30, **SITES), sites.read(30, 0, site="orca"), sites.read(30, 1, site="lynx")
    )


@pytest.mark.parametrize("version", [0, 1])
def test_no_fault_excuses_a_choice_of_grid_at_one_site(grids, version):
    assert grids.rules(FAULT, grids.read(30, version, spells_every_key=True)) == CHOSEN


def test_both_grids_are_no_answer_either(grids):
    assert grids.rules(grids.read(30, 0, 1)) == {"two fields are delivered for one key"}


def test_another_site_counts_unless_it_may_have_been_silent(sites):
    silent = [Missing({"date": "20000101"}, "unreachable", None, "lynx")]
    assert sites.rules(sites.read(30, 0, spells_every_key=True)) == CHOSEN
    assert sites.rules(FAULT, sites.read(30, 0)) == CHOSEN
    assert not sites.rules(FAULT, sites.read(30, 0, spells_every_key=True))
    assert not sites.rules(sites.read(30, 0, missing=silent))


def test_a_whole_answer_fills_in_no_key_and_names_the_silent_site(sites):
    def read(unheard=("lynx",), filled_in=()):
        call = sites.read(30, 0, unheard=list(unheard), filled_in=list(filled_in))
        call.request |= {name: own for name, own in SHARED_KEYS.items() if name not in filled_in}
        return call

    unnamed = CHOSEN | {"a whole answer has keys filled in"}
    assert not sites.rules(FAULT, read())
    assert sites.rules(read()) == sites.rules(FAULT, read(unheard=["kestrel"])) == CHOSEN
    assert sites.rules(FAULT, read(filled_in=["time"])) == unnamed
    (of_all := read()).selection.params = None
    assert sites.rules(FAULT, of_all) == unnamed


def test_only_a_fault_between_the_two_sites_silences_one(sites):
    def after(kind, *targets, **more):
        fault = r.Fault(kind=kind, targets=list(targets), start=0, end=99)
        return sites.rules(fault, sites.read(30, 0, spells_every_key=True, **more))

    assert not after("kill", "lynx", "lynx-gateway-1")
    assert not after("cut-link", "lynx", "kestrel", "orca")
    assert after("kill", "kestrel", "kestrel-gateway-1") == CHOSEN
    assert after("cut-link", "kestrel", "lynx", "orca") == CHOSEN
    assert after("outside", final=True) == CHOSEN


def test_a_key_is_called_expired_only_if_the_site_that_keeps_it_is_named(sites):
    expired = Missing({"date": "20000101"}, "expired", 1)
    silent = Missing({"date": "20000101"}, "unreachable", None, "orca")
    assert not sites.rules(sites.read(130, missing=[expired, silent]))
    assert sites.rules(sites.read(130, missing=[expired])) == {"a step expires early"}
    assert sites.rules(sites.read(30, missing=[expired, silent])) == {"a step expires early"}


@pytest.mark.parametrize(
    ("dead_at", "later", "stays"),
    [(2000, True, True), (9000, False, True), (9000, True, False), (3000, True, False)],
)
def test_a_dead_side_stream_stays_only_on_a_shared_or_last_page(grids, dead_at, later, stays):
    live, dead = map(r.digest, grids.messages)
    found = [r.Found(live, 0, 1500), r.Found(dead, dead_at, dead_at + 1500)]
    found += [r.Found(live, 20_000, 21_500)] * later
    volume = r.StoredFile("v1/volumes/1.data", 8192, found)
    disks = [r.Census(node=f"node-{n}", files=[volume]) for n in range(3)]
    broken = grids.rules(grids.read(130, 0, final=True), *disks)
    assert broken == (set() if stays else {"dead bytes stay on disk"})


def test_each_version_is_exact_and_stays_readable(grids):
    other = "a field is delivered that was not sent or not asked for"
    assert other in grids.rules(grids.read(30, 1, gridspec="h8-nested"))
    mislabelled = grids.read(30, 1, gridspec="h8-ring", gridspecs=["h8-nested"])
    assert grids.rules(mislabelled) == {"a field is labelled with another grid"}
    absent = [Missing({"date": "20000101"}, "absent", 1)]
    assert grids.rules(grids.read(30, gridspec="h8-nested", missing=absent, final=True)) == {
        "an acknowledged step is lost"
    }
    expired = [Missing({"date": "20000101"}, "expired", 1)]
    assert grids.rules(grids.read(130, missing=expired)) == {"a step expires early"}


def test_a_refusal_needs_two_fields_and_names_them(grids, sites):
    expired = [Missing({"date": "20000101"}, "expired", 1)]
    gone = grids.read(125, gridspec="h8-ring", missing=expired)
    assert grids.rules(grids.read(15, **GRIDS)) == UNFOUNDED
    assert grids.rules(grids.read(30, gridspec="h8-ring", **GRIDS)) == UNFOUNDED
    assert grids.rules(gone, grids.read(130, **GRIDS)) == UNFOUNDED
    assert sites.rules(sites.read(30, site="orca", **SITES)) == UNFOUNDED
    vague = grids.read(30, error="bad_request", message="ambiguous: gridspec h8-ring")
    assert grids.rules(vague) == {"a refusal does not list the choices"}
