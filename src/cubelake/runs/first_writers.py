"""Whether every site has heard who began an open run.

A writer who begins one while a site is silent may not be its only first writer. The record's
`writers` then say so, and each site signs them when it hears of that, beside any writer of its own.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from cubelake.runs.record import RunRecord

_HEARD_AT = "heard at:"


def signature(site: str) -> frozenset[str]:
    return frozenset([_HEARD_AT + site])


def signed(news: RunRecord, site: str) -> RunRecord:
    """Returns the news as that site is to record it."""
    return replace(news, writers=news.writers | signature(site)) if unaware(news, [site]) else news


def unaware(record: RunRecord, sites: Iterable[str]) -> list[str]:
    """Returns those of the sites that may have a first writer whom the record lacks."""
    heard = {one.removeprefix(_HEARD_AT) for one in record.writers if one.startswith(_HEARD_AT)}
    return [site for site in sites if heard and site not in heard]
