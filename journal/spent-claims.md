# When a claim may go

**The problem.** A numbered upload leaves a claim of 112 bytes in its run's record. A climate run lengthens one claim, but an operational run makes one for each member of each forecast. Claims went only when every site had forgotten the whole run, which such a run never reaches.

Each commit goes through all of them. On a catalog with no servers, ten commits took this long each, in CPU time on a busy machine:

| Claims | Which is, at four forecasts a day | One commit |
| --- | --- | --- |
| 0 | | 2.4 ms |
| 1,460 | A year of one member | 2.5 ms |
| 75,000 | A year of 51 members | 30 ms |
| 750,000 | Ten years of 51 members | 403 ms |

## The options

| Option | Verdict |
| --- | --- |
| Call it a limit, since a lower attempt is refused even after an expiry | Our first choice, until we had the table |
| Each site drops from its own copy what it has forgotten | It could no longer pass those claims on to a site that was cut off, or judge an upload for a forecast that another site keeps |
| Drop all claims up to a stamp | One forecast that is kept as a case study would stop it for good |
| Each site states in the record what it has forgotten, as before | Such a statement is outdated as soon as that site takes a copy |
| Ask every site, once an hour | Chosen |

A site drops its own claims once every site has heard of them, and none remembers a stream of their times. The record names the claims that stay, as a few ranges, so a copy that is behind cannot bring the others back.
A forgotten run is now only the case in which none stays, and its own mechanism is gone.

## What is left

Nothing is dropped while a site is silent or in maintenance. A removed site's claims stay.
A site remembers 1,000 expired streams, so 51 members still keep about 51,000 claims. Restarts stay until the run is forgotten, and orders such as withdrawals stay for good. There is one of those for each call.
