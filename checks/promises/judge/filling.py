"""A whole answer may go without a site only if it says so, and names each key that it filled in."""

from checks.promises.record import Fetch, Read
from checks.promises.workload.fields import SHARED_KEYS


def names_its_filling(call: Read | Fetch) -> bool:
    """No key can be filled in for a request that has `all`."""
    axes = call.selection.axes() if isinstance(call, Read) else [call.days, call.params]
    return all(axes) and sorted(call.filled_in) == sorted(SHARED_KEYS.keys() - call.request)


def went_without(call: Read | Fetch, site: str) -> bool:
    return site in call.unheard and names_its_filling(call)
