"""Requests: parsing them, matching them to what is stored, and judging the answer. No I/O."""

from cubelake.query.cadence import Cadence
from cubelake.query.explain import incomplete
from cubelake.query.index import VariableIndex
from cubelake.query.parse import jsonable, parse_request
from cubelake.query.request import Request
from cubelake.query.rows import Twin
from cubelake.query.spelling import canonical_value, parse_expiry
from cubelake.query.verdict import Verdict, judge

__all__ = [
    "Cadence",
    "Request",
    "Twin",
    "VariableIndex",
    "Verdict",
    "canonical_value",
    "incomplete",
    "jsonable",
    "judge",
    "parse_expiry",
    "parse_request",
]
