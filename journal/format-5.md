# Moving to format 5

**The problem.** The new rules for attempts, versions, schedules and owners all change what a catalog entry does. Formats 2 to 4 were each still served, so over a hundred places asked which format the site had.

**What was chosen.**

- Only formats 4 and 5 are served. The first gateway that opens an older lake moves it to format 4 in its first entry, so older releases upgrade with a stop.
- `catalog/frozen` has the rules that only stored logs need, and the migrations. It gets the first look at each record while the site's format is below 5.
- A site moves to format 5 only once every process of every site reads it.

**Why all sites wait for each other.** Until now each site moved by itself. But sites exchange their runs' records, and even a plain upload now adds a fact, the run's owner.
A site in format 5 would state facts that an older site refuses, and reads that need the two to agree would stop. Translating each new fact for older sites would have kept the old rules alive beside the new.
The cost is that one site that is down holds back restarts and withdrawals everywhere, until it has been upgraded or removed. Reads and plain ingest go on.

**An option that lost.** Copying all of `catalog/rules` into the frozen folder would have let the live rules forget formats altogether. Most rules did not change, so most of that copy would have been the same logic twice.

**Wrong guesses.**

- Two of us took msgspec's `omit_defaults` to drop the last fields of a struct that is encoded as an array. It does not, so the last release refused every exchange of records. The check of upgrades had one site and could not have seen that. It now has two.
- A reply's field `format` was deleted since no new code read it. The last release took its absence for format 2, and refused a withdrawal for good, or could have left that site out. The check of upgrades met that in one of four runs.
- A call with no format byte looked like something that only version 0.2 sends, and its handling was deleted. Clients send deposits that way.

**How it is checked.** `tests/compatibility/test_random_calls.py` opens three sites that the last release wrote with 288 random calls, some behind a cut. Every field, snapshot and position must be as that release gave it.
