"""A whole answer may go without a site only if it says so, and gives every key."""

from checks.promises.record import Fetch, Read
from checks.promises.workload.fields import SHARED_KEYS


def gives_every_key(call: Read | Fetch) -> bool:
    """A request that has `all` gives no value for that key."""
    axes = call.selection.axes() if isinstance(call, Read) else [call.days, call.params]
    return all(axes) and not (call.filled_in or SHARED_KEYS.keys() - call.request)


def went_without(call: Read | Fetch, site: str) -> bool:
    return site in call.unheard and gives_every_key(call)
