"""Cuts, and what sites learn from each other, by docs/attempts.md.

It imports nothing of the product.
"""

from itertools import permutations, product

from checks.histories.calls import SITES, Call
from checks.histories.model import THERE, Claim, Held, Run, Sites


def cut(run: Run, call: Call) -> None:
    run.cuts |= call.links
    fresh = {(one.key, one.version): one.site for one in run.held if one.batch == run.calls - 1}
    spreading = [
        (claim, site)
        for claim in run.claims
        for (key, version), site in fresh.items()
        if claim.kind == "numbered" and claim.key == key and version in claim.versions
    ]
    if spreading and run.either():  # Other sites hear of new steps within a few seconds.
        for claim, site in spreading:
            claim.known_at = set(run.side_of(site))


def heal(run: Run, call: Call) -> None:
    """The operator then repeats the command of each maintenance, as the manual says."""
    run.troubled = run.known_trouble()
    run.cuts -= call.links
    run.untold -= call.links
    for site, closed in product(run.serving * 2, run.closed):
        others = [one for one in run.serving if one != site and {site, one} not in run.cuts]
        link = frozenset({site, closed})
        hears_a_user = any(closed in run.side_of(one) for one in others)
        if link not in run.untold and (hears_a_user or len(others) == len(run.serving) - 1):
            run.unaccounted.discard(link)


def spread(run: Run) -> None:
    """The few seconds after a call."""
    if not run.is_cut:
        run.ahead = None
    sides = [run.side_of(site) for site in run.serving]
    for side in sides * 2:  # A site passes on what it has heard.
        tellers = set(side).difference(run.closed if run.is_cut else ())
        for holder in {one.site for one in run.held}.intersection(side):
            run.add_writer(holder)
        for known in run.rumours.values():
            known.update(side if known & tellers else ())
        for claim in (claim for claim in run.claims if claim.known_at & tellers):
            if claim.kind == "restart":
                obey(run, claim, set(side) - claim.known_at)
            claim.known_at.update(side)
    for one in run.held:
        if one.state == "withdrawn" and one.is_saved_again and not run.is_cut:
            one.state = "superseded"
    _compare(run)
    _mark(run)
    run.share_expiry()


def obey(run: Run, claim: Claim, sites: Sites) -> None:
    """Only a restart hides what its call has not seen."""
    for one in run.held:
        if one.key != claim.key or one.site not in sites or one.rank >= claim.rank:
            continue
        if one.state == "live" and one.version in claim.versions:
            one.rank, one.is_numbered = claim.rank, True
        elif one.state in THERE:
            one.state, one.restarted_by = "superseded", claim.call


def _compare(run: Run) -> None:
    """Equal bytes are copies. Rivals keep their own attempts."""
    sides = {site: run.side_of(site) for site in SITES}
    for one in run.live():
        one.known_at.update(site for site in run.serving if one.site in sides[site])
    for one, other in permutations(run.held, 2):
        if one.key != other.key or one.version != other.version or one.state != "live":
            continue
        if other.site not in sides[one.site] and one.site not in sides[other.site]:
            continue
        if other.state == "live" or (other.ran_out and _has_its_checksum(run, one.site, other)):
            one.first = min(one.first, other.first)
            if other.ran_out and one.site not in other.known_at and one.rank < (other.attempt or 0):
                one.rank, one.is_numbered = other.rank, True
        if other.state == "live":
            _join(run, one, other)


def _has_its_checksum(run: Run, site: str, gone: Held) -> bool:
    """Whether the site has all the fields that were uploaded with this one for its time."""
    here, place = run.readable([site]), (gone.site, gone.batch, gone.key.day)
    step = (one for one in run.held if (one.site, one.batch, one.key.day) == place)
    return all(here.get(one.key) == one.version for one in step)


def _join(run: Run, one: Held, other: Held) -> None:
    """Both belong to the higher attempt. An unnumbered field ranks below attempt 0 too."""
    if (one.rank, one.is_numbered) < (other.rank, other.is_numbered):
        one.rank, one.is_numbered = other.rank, other.is_numbered
    editions = one.edition, other.edition
    for each in run.held if len(set(editions)) > 1 else ():
        if each.key == one.key and each.edition in editions:
            each.edition = min(editions)


def _mark(run: Run) -> None:
    for site in SITES:
        seen = run.live(run.side_of(site) if run.is_cut else SITES)
        keeps_marks = run.keeps_marks(site)
        for one in run.live([site]):
            higher = [other.first for other in seen if other.mixes(one)]
            one.mixed_by = max([one.mixed_by if keeps_marks else 0, *higher])
