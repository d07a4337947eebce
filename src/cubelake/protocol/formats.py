"""The one number that covers what a site stores and what its processes say to each other.

A site moves to a newer format only once all its processes read it. See docs/formats.md.
"""

OLDEST_FORMAT = 1
NEWEST_FORMAT = 3
