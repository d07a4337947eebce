"""What a request's keys select at a site, whatever its dates and cells."""

from cubelake.catalog.view import View
from cubelake.query import Request
from cubelake.query.completeness import runs
from cubelake.query.completeness.members import with_all_for, with_siblings
from cubelake.query.joins import is_named


class Selection:
    """The numbers of the variables that are asked for, and of those that they are judged beside."""

    def __init__(self, view: View, request: Request, *, listing: bool) -> None:
        """`request` is as `Request.keys_only` gives it."""
        self.request = request
        self.asked = _named_by(view, request)
        names = {name for n in self.asked for name in view.variable(n).key} if listing else ()
        self.as_extraction = with_all_for(request, names)
        wider = None if request.streams else with_siblings(self.as_extraction)
        self.siblings = _named_by(view, wider) if wider else []  # with those asked
        self.is_open_ended = runs.whole_runs(request, listing=listing) is not None
        self.is_open_to_steps = runs.asks_for_steps(request)
        whole_runs = runs.whole_runs(request, listing=listing or self.is_open_to_steps)
        self.in_runs = _named_by(view, whole_runs) if whole_runs else []
        self.alternatives = view.alternatives(request)
        self.variables = (self.siblings or self.asked) + self.in_runs  # all that a plan reads of
        self._version = view.version_of_keys

    def is_current(self, view: View) -> bool:
        return self._version == view.version_of_keys


def _named_by(view: View, request: Request) -> list[int]:
    found = view.numbers_matching(request)
    return [n for n in found if is_named(request, view.variable(n).key)] if request.runs else found
