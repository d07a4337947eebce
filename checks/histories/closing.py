"""The rules of docs/maintenance.md, for one site at a time. It imports nothing of the product.

Changes count for a closed site's fields at once, so most calls follow their usual rules.
"""

from checks.histories.calls import UPLOADS, Call, Key
from checks.histories.mirroring import copy_overdue
from checks.histories.model import Refused, Run, Unspecified


def close(run: Run, call: Call) -> None:
    if run.closed or run.silent:
        raise Unspecified("maintenance beside a cut, or of a second site")
    if any(part.call.site == call.site for part in run.parts):
        raise Unspecified("whether parts wait through maintenance")
    run.closed = call.site


def reopen(run: Run, call: Call) -> None:
    if not run.closed:
        raise Unspecified("the end of no maintenance")
    copy_overdue(run)
    run.closed = None
    run.expire_what_is_due()


def admit(run: Run, call: Call, versions: dict[Key, int]) -> None:
    """Raises unless the call's usual rule applies."""
    if not run.closed:
        return
    if call.kind == "cut" or (call.site == run.closed and call.kind in ("mirror", "unmirror")):
        raise Unspecified("a cut during maintenance, or an order at the closed site")
    if call.site == run.closed:
        raise Refused("Unavailable")
    if call.kind == "copy" and run.shut_in().intersection(call.keys):
        if run.readable(run.serving).keys() & call.keys:
            raise Unspecified("how far a copy gets without the closed site")
        raise Refused("Unavailable")
    if call.kind in UPLOADS:
        mates = (part.versions for part in run.parts if call.kind == "part")
        _need_comparable(run, call, {k: v for each in (*mates, versions) for k, v in each.items()})


def _need_comparable(run: Run, call: Call, versions: dict[Key, int]) -> None:
    """A whole step has a checksum. `replace` with other bytes needs no comparison."""
    served = run.versions(run.serving)
    for one in run.live([run.closed]):
        if one.key not in versions or one.version in served[one.key]:
            continue
        step = [o for o in run.held if (o.site, o.key.day) == (one.site, one.key.day)]
        is_whole = all(o.state == "live" and o.batch == one.batch for o in step)
        is_whole &= {o.key for o in step} == {key for key in versions if key.day == one.key.day}
        is_alike = len({versions.get(o.key) == o.version for o in step}) == 1
        if not (is_whole and is_alike) and not (call.replace and versions[one.key] != one.version):
            raise Unspecified("what becomes of bytes that are saved uncompared")


RULES = {"close": close, "reopen": reopen}
