# 1098. A gateway dies as its SQLite catalog is replaced under it

**Status:** open. It was seen once, at 65174663. Whether 238e1e2e has it is not known.

**Found by** the last promise check while [breaking the full site](../breaking-the-full-site.md):

    python -m checks.promises run FOLDER --seed 1094 --catalog embedded --disks 3 --seconds 150 --analysts 4 --timers default-brakes

**How it showed.** At the moment of the fault `replace-catalog-file`, one of two gateways ended without a word in its log. The other rebuilt the catalog within a second, and served on. Nothing was lost, and no answer was wrong.

**Cause.** Not established, and the exit status was not kept. Our guess is SIGBUS. The fault empties the folder, and then copies old files in. If the gateway makes a new `-shm` file in between, the copy truncates a file that SQLite has mapped.

**Next.** Record the exit status, and repeat only that fault on this commit and on 238e1e2e.
