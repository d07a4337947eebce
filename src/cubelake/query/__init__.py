"""Requests: parsing them, matching them to what is stored, and judging the answer. No I/O."""

from cubelake.query.spelling import canonical_value, parse_expiry

__all__ = ["canonical_value", "parse_expiry"]
