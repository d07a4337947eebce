"""The rules of docs/maintenance.md. It imports nothing of the product.

Changes count for a closed site's fields at once, so most calls follow their usual rules.
"""

from checks.histories.amending import wait
from checks.histories.calls import Call
from checks.histories.mirroring import copy_overdue
from checks.histories.model import Refused, Run, Unspecified


def close(run: Run, call: Call) -> None:
    if len(run.serving) == 1 or (run.closed and run.cuts):
        raise Unspecified("maintenance of every site, or of a second beside a cut")
    if any(part.call.site == call.site for part in run.parts):
        raise Unspecified("whether parts wait through maintenance")
    run.closed += (str(call.site),)
    run.untold |= run.cuts & call.links
    run.unaccounted |= run.untold


def reopen(run: Run, call: Call) -> None:
    """The stopped sites are started again before anything is compared."""
    site = call.site or next(iter(run.closed), None)
    if site not in run.closed or run.cuts:
        raise Unspecified("the end of no maintenance, or of one beside a cut")
    copy_overdue(run, str(site))
    run.closed = tuple(other for other in run.closed if other != site)
    run.expire_what_is_due()


def reopen_and_wait(run: Run, call: Call) -> None:
    """The stopped sites stay so until the wait is over."""
    wait(run, call)
    reopen(run, call)


def admit(run: Run, call: Call) -> None:
    """Raises unless the call's usual rule applies."""
    if not run.closed or call.kind in ("cut", "heal", "reopen", "outwait"):
        return
    if call.site in run.closed:
        if call.kind in ("mirror", "unmirror", "close") or run.cuts:
            raise Unspecified("an order at a closed site, or a call to one beside a cut")
        raise Refused("Unavailable")
    if call.site not in (None, *run.readers):
        raise Unspecified("a call at a site that has missed a change to a closed one")
    if call.kind == "copy" and run.shut_in().intersection(call.keys):
        if run.cuts:
            raise Unspecified("a copy that may wait an hour for a closed site's link")
        if run.readable(run.serving).keys() & call.keys:
            raise Unspecified("how far a copy gets without the closed site")
        raise Refused("Unavailable")


RULES = {"close": close, "reopen": reopen, "outwait": reopen_and_wait}
