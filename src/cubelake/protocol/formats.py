"""The one number that covers what a site stores and what its processes say to each other.

All processes of a lake run in the same format. See docs/formats.md.
"""

FORMAT = 7
FIRST_FORMAT = 1  # A stored lake may have any since, and is migrated when it is opened.
FORMAT_HEADER = "Cubelake-Format"  # of the Python client, which plans reductions as a gateway does

# The history of an old disk that an operator has vouched for: no era contradicts it.
VOUCHED = (1, 0)
