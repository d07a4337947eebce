"""Requests: parsing them, matching them to what is stored, and judging the answer. No I/O."""

from cubelake.query.completeness.verdict import Verdict, judge
from cubelake.query.match.explain import incomplete
from cubelake.query.match.index import VariableIndex
from cubelake.query.match.rows import Duplicate
from cubelake.query.parse.parser import jsonable, parse_request
from cubelake.query.parse.spelling import canonical_value, parse_expiry
from cubelake.query.request import Request, Timing
from cubelake.query.schedules.schedule import Schedule
