"""A subscriber's position is one or more texts, joined by LINK.

Each later one says what has moved, and is a position by itself. The position of a subscriber to
thousands of runs is long, and most events only add a link to the one before.
"""

LINK = "."
# With this, an event's position may be only what it adds to that of the event before it.
LINKS_HEADER = "Cubelake-Position-Links"
