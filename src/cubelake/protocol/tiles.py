"""How a client tells the gateways which encodings of tiles it reads."""

TILES_HEADER = "Cubelake-Tiles"  # its newest
STRAYS_HEADER = "Cubelake-Strays"  # It reads the columns of points that are off a grid.
FILLED_IN_HEADER = "Cubelake-Filled-In"  # It shows its user the keys that were.
CALENDARS_HEADER = "Cubelake-Calendars"  # It reads the times of every calendar.
CALL_HEADER = "Cubelake-Call"  # a random name, which all tries and requests of one call share
MAY_MOVE_HEADER = "Cubelake-May-Move"  # It would try another gateway, if this one is slow.
CHAINED_HEADER = "Cubelake-Chained"  # The call may go on with further requests, by `as_of`.
FIRST_TILES = 3  # Every client reads those up to this.
BANDED_TILES = NEWEST_TILES = 6  # 5 stands for encodings 10 and 11, and 6 for bands of cells.
