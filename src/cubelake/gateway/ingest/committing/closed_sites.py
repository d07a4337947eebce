"""Refuses an upload that cannot be compared with the fields of a site in maintenance."""

from collections.abc import Iterable

from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.ingest.fields import Terms, UploadedField, key_of
from cubelake.gateway.runs.comparing import Elsewhere


def refuse_uncompared(
    view: View, terms: Terms, others: Elsewhere, site: str, fields: Iterable[UploadedField]
) -> None:
    """The site has the keys of these fields, and neither a digest nor a checksum tells its bytes.

    A copy of its version tells them. Any other version lets a replay pass, which changes nothing.
    """
    closed = view.sites_in_maintenance
    for one in fields if site in closed else ():
        holders = others.digests.get(one.key, {}).keys() - closed
        compared = {others.versions.get((one.key, holder)) for holder in holders}
        if saved := view.locate(*one.key):
            compared.add(saved.stream.version(one.variable, saved.sequence))
        if not compared or (terms.may_replace and others.versions[one.key, site] not in compared):
            way_on = ", or call `restart`, which hides every variable in its range"
            raise Unavailable(
                f"nothing was saved, since {site} is in maintenance, and its bytes for"
                f" {key_of(view, one)} cannot be compared. Send the whole step, or try again when"
                f" the site has returned{way_on if terms.attempt else ''}"
            )
