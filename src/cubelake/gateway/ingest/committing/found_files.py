"""The files that a rescue saved come back only with a project and an expiry, which they lack."""

import dataclasses
import itertools

from cubelake.catalog.state import rescued
from cubelake.catalog.view import View
from cubelake.errors import BadRequest
from cubelake.gateway.ingest.fields import Terms, UploadedField, key_of


def with_found_files(view: View, fields: list[UploadedField], terms: Terms) -> Terms:
    """A running job that sends such a step again is its first writer, and keeps its own terms."""
    if terms.running or not view.found_by_rescues:
        return terms
    known = [one for one in fields if one.digest]
    flags = rescued.are_among(view.found_by_rescues, (one.digest or b"" for one in known))
    new = next((one for one in itertools.compress(known, flags) if not view.locate(*one.key)), None)
    if new and terms.expires is None:
        raise BadRequest(
            f"{key_of(view, new)} was found by this site's rescue, which has lost its expiry and"
            " perhaps its project. Nothing was saved: give the run's `expires` and `project`"
        )
    return dataclasses.replace(terms, has_rescued=True) if new else terms
