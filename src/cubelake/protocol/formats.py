"""The one number that covers what a site stores and what its processes say to each other.

A site moves to a newer format only once all its processes read it. See docs/formats.md.
"""

FIRST_FORMAT = 1  # A stored lake may have it, and is migrated before it serves.
OLDEST_FORMAT = 5  # in which a site serves, and processes speak
NEWEST_FORMAT = 6
OLDEST_CALL = 4  # The last release marks its plain calls so, and earlier ones lower or not at all.

# The history of an old disk that an operator has vouched for: no era contradicts it.
VOUCHED = (1, 0)
