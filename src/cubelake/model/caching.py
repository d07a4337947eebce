"""A cached property that takes no lock.

On Python 3.11 that of `functools` holds one lock for all instances while it computes, and a child
that is forked meanwhile inherits it locked. Later versions have none.
"""

import functools
from typing import TYPE_CHECKING, Any

__all__ = ["cached_property"]

if TYPE_CHECKING:
    from functools import cached_property
else:

    class cached_property(functools.cached_property):
        def __get__(self, instance: Any, owner: type | None = None) -> Any:
            if instance is None:
                return self
            return instance.__dict__.setdefault(self.attrname, self.func(instance))
