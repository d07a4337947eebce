# Whose grid file places a project's fields

A grid file gives the places of every field on its grid at a site. Only a *further* version was checked against the projects that
use the grid. So an outsider could give the first, with its rows reversed, and a member's point got another cell's value.

Checking every version mends that order of events. It leaves the other: the outsider's file comes first, and the project's fields later.

| Option | Why not |
| --- | --- |
| A file for each project | One request may span projects on one grid, and an answer has one list of cells for a grid |
| Refuse the project's fields until a member has sent the file | It would stop a running model for something that only readers need |
| Let only admins give files | Every writer of open data would need an admin |
| **Record which projects have sent each version, and refuse to place any other project's fields** | |

Sending the same file again is a replay, and proves that the member has the same bytes. An admin's file serves all projects, and so does one
from before format 3, whose giver is not known.

Our first check went by the stream's name. A side stream's name joins the same simulation and would have passed it, so it goes by the fields' keys.
