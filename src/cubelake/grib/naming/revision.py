"""What a stored field is to be called, now that its message has been read again."""

from msgspec.structs import replace

from cubelake.model.dating import dating_of
from cubelake.model.field import FROM_START, Variable
from cubelake.query.parse.spelling import timespan_text


def revised(stored: Variable, fresh: Variable) -> Variable:
    """`fresh` is from the message alone, so a stored key that differs was set by its writer.

    The exceptions are soft keys, so the field stays in the series that requests know it by.
    """
    key = stored.key | {"gridspec": fresh.key["gridspec"]}
    for name in ("timespan", "startoffset", "endoffset", "components"):
        if name in fresh.key:
            key.setdefault(name, fresh.key[name])
    if (dating := dating_of(fresh)).months and dating.length and "timespan" in fresh.key:
        as_days = FROM_START, timespan_text(dating.length)  # as months were once counted
        key["timespan"] = fresh.key["timespan"] if key["timespan"] in as_days else key["timespan"]
    named = fresh if key["param"] == fresh.key["param"] else stored
    return replace(named, key=key, axes=stored.axes, step_type=fresh.step_type)
