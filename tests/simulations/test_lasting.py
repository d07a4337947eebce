"""What is saved, repeated or extended lasts for as long as it was meant to."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.catalog import records
from cubelake.catalog.rules import commits
from cubelake.catalog.state.stream import Stream
from cubelake.errors import Conflict
from cubelake.gateway.ingest.committing.commit import Committer
from cubelake.gateway.ingest.committing.steps import (
    add_checksums_and_sizes,
    appends_for,
    number_steps,
)
from cubelake.gateway.ingest.fields import (
    Terms,
    UploadedField,
    refuse_unverified,
    sort_out,
)
from cubelake.gateway.runs.correction_expiry import Keys, Outlaster
from cubelake.model.moments import DAY, Moments
from tests.simulations.paper import NAME, VARIABLES, Site


def commit_of(site, days, member=0, **more):
    volume = site.apply(records.Open(["n"], "g", 0))
    fields = [UploadedField(member, NAME, (d * DAY, 0), (volume, 0, d), 1, None) for d in days]
    appends = appends_for(number_steps(site.view, fields, Terms(), ()), 1e9)
    return records.Commit(appends, more.pop("lengthen", []), {volume: len(fields)}, at=1, **more)


def test_an_upload_is_turned_down_if_a_field_that_it_repeats_has_just_expired():
    site = Site("orca")
    site.save(1, 100, members=[0])
    both = commit_of(site, [1], member=1, lengthen=[records.Lengthen(NAME, 1, 1, 3e9)])
    site.apply(records.Expire(2e9))
    assert not site.apply(both) and not site.holds(1, 1)


def test_scattered_steps_are_lengthened_in_one_pass(monkeypatch):
    site, passes, lengthen = Site("orca"), [], Stream.lengthen
    site.apply(commit_of(site, range(100)))
    monkeypatch.setattr(Stream, "lengthen", lambda *given: passes.append(lengthen(*given)))
    some = [records.Lengthen(NAME, step, step, 3e9) for step in range(1, 101, 2)]
    site.apply(records.Commit([], some, {}))
    site.apply(records.Expire(2e9))
    assert [day for day in range(100) if site.holds(day)] == [*range(0, 100, 2)]
    assert len(passes) == 1


def test_a_withdrawn_steps_upload_is_known_however_many_follow(monkeypatch):
    monkeypatch.setattr(commits, "UPLOADS_KEPT", 3)
    site = Site("orca")
    for day in range(10):
        site.apply(commit_of(site, [day], upload=2**63 + day))
    site.withdraw([2], 100)
    assert site.view.saved_by(2**63 + 2, 0, (2 * DAY, 0)) == (NAME, 3)
    assert site.view.saved_by(2**63 + 3, 0, (2 * DAY, 0)) is None


def test_a_correction_takes_up_an_extension_that_came_while_it_was_saved():
    site = Site("orca")
    site.save(1, 100)
    site.save(1, 101, members=[0], replace=True)
    site.withdraw([1], 102, number=2)
    site.apply(records.Lengthen(NAME, 1, 1, 3e9))

    async def sync():
        return site.view

    async def propose(record):
        return site.apply(record)

    outlaster = Outlaster(SimpleNamespace(view=site.view, sync=sync, propose=propose), None)
    keys = Keys("", VARIABLES[:1], Moments.of([(DAY, 0)]).pack())
    assert asyncio.run(outlaster.outlast([keys], 0.0, [])) == ([], False)
    site.apply(records.Expire(2e9))
    assert site.holds(1)


def test_other_sites_hear_of_a_correction_before_its_writer_does(monkeypatch):
    """One of them may be saving a copy of the old field, and has not said so yet."""
    site, commits_made = Site("orca"), []
    site.save(1, 100)
    monkeypatch.setattr(commits, "commit", lambda _, record: not commits_made.append(record))
    site.save(1, 101, replace=True)
    committer = Committer(SimpleNamespace(view=site.view), *[None] * 6)
    assert [committer._is_pressing(added) for added in commits_made[0].facts] == [True]


def test_half_of_what_a_step_has_lost_is_refused_unless_its_own_upload_is_retried():
    site = Site("orca")
    volume = site.apply(records.Open(["n"], "g", 0))
    fields = [UploadedField(n, NAME, (DAY, 0), (volume, n, 0), 1, b"lost") for n in (0, 1)]
    appends = appends_for(steps := number_steps(site.view, fields, Terms(), ()), 1e9)
    add_checksums_and_sizes(appends, steps)
    site.apply(records.Commit(appends, [], {volume: 2}, at=1, upload=7))
    reader = SimpleNamespace(digests=lambda own, **_: asyncio.sleep(0, [None] * len(own)))
    other = UploadedField(0, NAME, (DAY, 0), (volume, 0, 1), 1, b"else")
    sorting = asyncio.run(sort_out(site, reader, [other], Terms()))
    refuse_unverified(site.view, sorting, (), upload=7)
    with pytest.raises(Conflict, match="nothing shows"):
        refuse_unverified(site.view, sorting, (), upload=8)
