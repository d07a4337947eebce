"""The rules of docs/mirrors.md. It imports nothing of the product."""

from checks.histories.calls import Call
from checks.histories.model import THERE, Held, Order, Run, Unspecified


def mirror(run: Run, call: Call) -> None:
    if run.is_cut or any((o.call.site, o.call.keys) == (call.site, call.keys) for o in run.mirrors):
        raise Unspecified("an order behind a cut, or one that is given again")
    gone = [at for at, one in enumerate(run.held) if one.state in ("released", "expired")]
    run.mirrors.append(Order(call, gone))
    kept = (one for one in run.held if one.state in THERE and one.least > run.now)
    _extend(run, call, [one for one in kept if one.site == call.site and not one.before_free])


def unmirror(run: Run, call: Call) -> None:
    """It ends the site's oldest order."""
    orders = [order for order in run.mirrors if order.call.site == call.site]
    if not orders:
        raise Unspecified("the end of no mirror")
    run.mirrors.remove(orders[0])


def give_expiry(run: Run) -> None:
    """A step has a mirror's expiry as soon as it is saved or reinstated."""
    run.mirrors = [order for order in run.mirrors if order.call.expires > run.now]
    for order in run.mirrors:
        _extend(run, order.call, run.live([order.call.site]))


def catch_up(run: Run) -> None:
    """Each target copies all that the sites within its reach serve, another's copies too."""
    for order in _working(run) * len(run.mirrors):
        site = order.call.site
        sources = [one for one in run.side_of(site) if one != site and one not in run.closed]
        troubled = run.known_trouble()
        lacking = set(order.call.keys) - run.readable([site]).keys()
        wanted = {(one.site, one.key.day) for one in run.live(sources) if one.key in lacking}
        unknown = set() if run.troubled is None else troubled - run.troubled
        if any((at, key.day) in wanted for at, key in unknown):
            raise Unspecified("whether a mirror copies a step before the sites have compared it")
        left_out = {(source, key.day) for source, key in troubled if key in order.call.keys}
        for source in sorted(run.live(sources), key=lambda one: one.doubtful):
            if source.key not in order.call.keys or source.key in run.readable([site]):
                continue
            if (source.site, source.key.day) in left_out:
                continue
            if any((at, key.day) == (source.site, source.key.day) for at, key in troubled):
                raise Unspecified("whether a field that a mirror does not want can hold it up")
            _copy(run, order, source)
    give_expiry(run)


def copy_overdue(run: Run, site: str) -> None:
    """A returning site serves its overdue steps for a moment, in which another may copy them."""
    for order in (order for order in _working(run) if order.call.expires > run.now):
        wanted = set(order.call.keys) - run.readable([order.call.site]).keys()
        overdue = [one for one in run.live([site]) if one.least <= run.now and one.key in wanted]
        for day in sorted({one.key.day for one in overdue}):
            for source in (one for one in overdue if one.key.day == day) if run.either() else ():
                _copy(run, order, source)


def _working(run: Run) -> list[Order]:
    return [order for order in run.mirrors if order.call.site not in run.closed]


def _extend(run: Run, order: Call, fields: list[Held]) -> None:
    named = set(order.keys)
    steps = {one.key.step for one in fields if one.key in named}
    for one in fields:
        if one.key.step in steps and one.least < order.expires and not one.may_have_expired:
            run.keep(one, order.expires)


def _copy(run: Run, order: Order, source: Held) -> None:
    site = str(order.call.site)
    had = [
        one
        for at, one in enumerate(run.held)
        if (one.site, one.key) == (site, source.key) and at not in order.gone_before
    ]
    released = ["released" in (one.state, one.was) for one in had]
    same = [one for one in had if one.version == source.version]
    if any(released[-1:]) or any(one.ran_out and one.edition == source.edition for one in same):
        return
    for one in had:
        if one.state == "withdrawn":
            one.state = "superseded"
    run.held.append(new := source.copy_to(site, run.calls))
    new.doubtful = source.doubtful
    run.keep(new, order.call.expires)
    run.add_writer(site)


RULES = {"mirror": mirror, "unmirror": unmirror}
