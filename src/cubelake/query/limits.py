"""How large a request may be. Past any of these it is refused before any work is done."""

from cubelake.errors import TooLarge

MAX_TEXT = 32 * 2**20  # characters, a feature's coordinates included
MAX_YAML = 2**18  # characters; YAML is read a hundred times slower than JSON
MAX_KEYS = 64
MAX_VALUES = 100_000  # listed for one key
MAX_SPANS = 100  # ranges without `by`, for one key other than time
MAX_PERIODS = 1_000  # different timespans
MAX_COMBINATIONS = 200_000  # of the keys other than time
MAX_MOMENTS = 5_000_000  # of one series; a century of hours is 876,600
MAX_STAGES = 8  # of a reduction
MAX_WINDOW = 1_000  # steps of a running window
MAX_WINDOW_INPUTS = 10_000_000  # fields times the steps of the windows that they are in
MAX_KEPT_VALUES = 1 << 26  # regions times the steps that one percentile is taken from
MAX_STATISTICS = 64  # of all its stages, multiplied
MAX_UNFINISHED = 2 << 30  # bytes of partial results that only the client can put together
MAX_FIELDS = 1_000_000_000
# The effort of reading or judging each, in the units of `scheduling.effort`.
A_VALUE, A_SERIES, A_MOMENT = 20, 50, 0.1


def check_limit(count: int, limit: int, what: str) -> None:
    if count > limit:
        raise TooLarge(f"the request has {count:,} {what}; the limit is {limit:,}. Split it up")
