# Station tables: a list of titles, and named columns

## The problem

The client tried to understand any title, such as `Lat (+ N, - S)` or `östl. Länge`, and any format of a cell.
Ten bug pages (638, 639, 746 to 748, 791 to 795) record a mirrored, dropped or refused station, and several fixes caused the next one.

## The options

| Option | Outcome |
| --- | --- |
| Go on adding words | `columns.py` had 295 lines, and each fix left a cost |
| Accept only `latitude` and `longitude` | Refuses `Latitude (°N)`, `geoBreite` and `decimalLatitude`, which ordinary files have |
| **One pattern of titles, and columns that the caller names** | Every other wording is refused with the cure |

A unit such as `°W` stays on the list, since naming such a column would otherwise mirror it.
The checks for minutes and hemispheres in other columns stay too. They only refuse, and naming the column lifts them.

A closing total with coordinates was skipped, and is now refused: no test can tell it from a last station.
Taking it for a station was tried first. That adds a place which nobody asked for, so the refusal of a row of sums came back.

The web page read no tables. It now sends a CSV to `POST /v1/stations`, so that the rules exist once and not again in JavaScript.

## The check

Two tables were rewritten in 122 ways, as spreadsheets and people save them. None was misread.
26 were refused with a cause: bad or empty numbers, a total, a closing Markdown fence, or no rows.
