"""Which disks are a site's own, and which disk each node has."""

import pytest

from cubelake.gateway.upkeep.decisions import names_by_contents
from cubelake.membership.belonging import (
    CatalogIdentity,
    DiskEvidence,
    judge_clones,
    judge_contents,
    judge_label,
)
from cubelake.membership.register import Claim, Enrolled, assign_disks

OURS, OLDER, THEIRS = (
    DiskEvidence("", frozenset([generation]), frozenset([1]), logged)
    for generation, logged in ((1, 20), (2, 10), (3, 30))
)
TRIMMED = DiskEvidence(volumes=frozenset([1]))  # In a large site, most journals hold no entry.
UNREAD, STARTING, RUNNING = (
    CatalogIdentity(),
    CatalogIdentity(generation=1),
    CatalogIdentity("", 1, True, next_volume=5),
)


@pytest.mark.parametrize(
    ("label", "owner", "labels", "refused"),
    [
        ("a", CatalogIdentity("a", trusted=True), "abb", False),
        ("a", CatalogIdentity("a"), "abb", True),  # a whole machine from another lake
        ("a", CatalogIdentity("a"), "aabb", False),
        ("b", CatalogIdentity("a"), "abb", True),
        ("b", UNREAD, "abb", False),
        ("a", UNREAD, "abb", True),
        ("a", UNREAD, "ab", True),
        ("a", UNREAD, ["a", "", ""], False),
    ],
)
def test_a_label_is_held_to_the_catalog_or_else_to_most_disks(label, owner, labels, refused):
    assert bool(judge_label(label, owner, labels)) == refused


@pytest.mark.parametrize(
    ("owner", "disks", "agrees", "refused"),
    [
        (STARTING, [OURS, THEIRS, THEIRS], [False, False], False),
        (STARTING, [THEIRS, THEIRS, OURS], [True, False], True),
        (UNREAD, [THEIRS, OURS, OURS], [None, None], True),
        (UNREAD, [OURS, OURS, THEIRS], [True, False], False),
        (UNREAD, [OURS, THEIRS], [None], True),
        (RUNNING, [THEIRS, THEIRS, TRIMMED], [True, None], True),
        (RUNNING, [OLDER, OURS], [True], False),
        (RUNNING, [THEIRS, OURS], [True], True),  # Both lakes were fed the same files.
        (RUNNING, [TRIMMED, TRIMMED, TRIMMED], [False, False], True),
        (RUNNING, [TRIMMED, TRIMMED, TRIMMED], [True, False], False),
        (RUNNING, [TRIMMED], [], True),
        (RUNNING, [DiskEvidence(volumes=frozenset([9]))], [], True),
        (
            CatalogIdentity(generation=7),
            [OURS],
            [],
            False,
        ),  # The store was set back, to an older generation.
    ],
)
def test_the_first_of_these_disks_is_judged_by_its_contents(owner, disks, agrees, refused):
    compared = {f"n{at}": same for at, same in enumerate(agrees, 1) if same is not None}
    named = {f"n{at}": disk for at, disk in enumerate(disks)}
    assert bool(judge_contents("n0", named, compared, owner)) == refused


def test_another_lake_s_disk_of_version_0_1_is_refused_with_nothing_to_compare():
    foreign = DiskEvidence(volumes=frozenset([2]))
    assert judge_contents("n0", {"n0": foreign, "n1": TRIMMED}, {}, RUNNING)


@pytest.mark.parametrize(
    ("disk", "agrees", "sealed", "refused"),
    [
        (TRIMMED, {}, None, True),
        (TRIMMED, {"unlabelled": True}, None, True),
        (TRIMMED, {"labelled": True}, None, False),
        (TRIMMED, {"labelled": True}, False, True),
        (TRIMMED, {}, True, False),
        (OLDER, {}, True, False),
        (THEIRS, {}, True, True),
        (DiskEvidence(logged=5), {}, None, False),
    ],
)
def test_once_the_site_has_labels_a_disk_without_one_needs_proof(disk, agrees, sealed, refused):
    disks = {"n0": disk, "labelled": DiskEvidence("a", logged=20), "unlabelled": TRIMMED}
    owner = CatalogIdentity("a", 1, True, next_volume=5)
    assert bool(judge_contents("n0", disks, agrees, owner, sealed)) == refused


def test_of_clones_the_one_that_the_catalog_knows_serves():
    assert [judge_clones(node, "ab", "b") is None for node in "ab"] == [False, True]
    assert [judge_clones(node, "ab", "c") is None for node in "ab"] == [True, False]


def test_a_disk_without_a_label_takes_the_name_whose_volumes_it_holds():
    placed = {"a": {1, 2, 3}, "b": {3, 4, 5}, "c": {3, 4, 5}, "d": set()}
    held = {"a": {3, 4, 5}, "b": {1, 2}, "c": {3, 4, 5}, "d": {5}}
    assert names_by_contents(held, placed) == {"a": "b", "b": "a", "c": "c"}


def test_a_disk_is_where_it_answers_and_else_where_it_was():
    enrolled = {serial: Enrolled(serial.upper(), f"n{serial}", 1) for serial in "abc"}
    claims = [
        Claim("na", False, "a", ()),
        Claim("nb", True, "a", ()),
        Claim("nc", False, None, ()),
        Claim("nd", True, "d", ("B", "nd~d")),
        Claim("ne", True, "e", ()),
    ]
    assert assign_disks(claims, enrolled) == {"A": "nb", "C": "nc", "nd~d": "nd"}
