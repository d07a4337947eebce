"""The rules of docs/mirrors.md, for one order at a time. It imports nothing of the product."""

from checks.histories.calls import Call
from checks.histories.model import Held, Run, Unspecified


def mirror(run: Run, call: Call) -> None:
    if run.mirror or run.silent:
        raise Unspecified("a second mirror, or an order behind a cut")
    run.mirror = call
    run.gone_before_mirror = [
        at for at, one in enumerate(run.held) if one.state in ("released", "expired")
    ]


def unmirror(run: Run, call: Call) -> None:
    if not run.mirror or run.mirror.site != call.site:
        raise Unspecified("the end of no mirror")
    run.mirror = None


def catch_up(run: Run) -> None:
    """The target copies all that the sites within its reach serve."""
    for one in run.held:  # It extends a step some seconds later, unless that is hidden by then.
        if one.unextended and one.state != "live":
            one.least = min(one.least, one.unextended)
    if not (order := run.mirror) or order.site == run.closed:
        return
    if order.expires <= run.now:
        run.mirror = None
        return
    for one in run.live([order.site]):
        if one.key in order.keys:
            if not one.unextended:
                one.unextended, one.extended_at = one.least, run.now
            run.keep(one, order.expires)
    side = run.side_of(order.site)
    if run.rivals(side) or run.mixed()[1]:
        raise Unspecified("how far a mirror gets among rivals and mixed steps")
    for source in sorted(run.live(side), key=lambda one: one.doubtful):
        is_wanted = source.key in order.keys and source.key not in run.readable([order.site])
        if is_wanted and source.site != run.closed:
            _copy(run, order, source)


def copy_overdue(run: Run) -> None:
    """A returning site serves its overdue steps for a moment, in which another may copy them."""
    if not (order := run.mirror) or order.site == run.closed or order.expires <= run.now:
        return
    wanted = set(order.keys) - run.readable([order.site]).keys()
    overdue = [one for one in run.live([run.closed]) if one.least <= run.now and one.key in wanted]
    for day in sorted({one.key.day for one in overdue}):
        for source in (one for one in overdue if one.key.day == day) if run.either() else ():
            _copy(run, order, source)


def _copy(run: Run, order: Call, source: Held) -> None:
    had = [
        one
        for at, one in enumerate(run.held)
        if (one.site, one.key) == (order.site, source.key) and at not in run.gone_before_mirror
    ]
    released = ["released" in (one.state, one.was) for one in had]
    same = [one for one in had if one.version == source.version]
    origin = source.origin or source.batch
    expired = {one.origin or one.batch for one in same if one.state == "expired"}
    if any(released[-1:]) or origin in expired:
        return
    for one in had:
        if one.state == "withdrawn":
            one.state = "superseded"
    new = Held(str(order.site), source.key, source.version, source.rank, 0, 0, run.calls)
    new.is_numbered, new.saved_as, new.origin = source.is_numbered, source.saved_as, origin
    # The manual does not say whether expired bytes that are sent again are the same version.
    new.doubtful = source.doubtful or any(one.least <= run.now for one in same)
    run.held.append(new)
    run.keep(new, order.expires)


RULES = {"mirror": mirror, "unmirror": unmirror}
