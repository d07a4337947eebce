# 1098. A gateway dies as its SQLite catalog is replaced under it

**Status:** fixed. A node's journals [map no file](1362-one-disks-journal-kills-its-node.md).

**Found by** the last promise check while [breaking the full site](../breaking-the-full-site.md), at 65174663:

    python -m checks.promises run FOLDER --seed 1094 --catalog embedded --disks 3 --seconds 150 --analysts 4 --timers default-brakes

**How it showed.** At the moment of the fault `replace-catalog-file`, one of two gateways ended without a word in its log. The other rebuilt the catalog within a second, and served on. Nothing was lost, and no answer was wrong.

**Cause.** SIGBUS. SQLite maps the `-shm` file, and a copy cuts a file to nothing before it writes it. That run's exit status was not kept.
So we made the same fault under two busy processes that used only the store. In 150 faults they died 22 times, always of SIGBUS inside SQLite.

**Fix.** A signal handler puts zeros in place of a page that a `-shm` file has lost, and counts it. The store discards every result from then on, and puts the file aside, so the nodes rebuild it.
In 450 faults none died. Any other SIGBUS still ends the process, and a server now logs its stacks on a fatal signal.

| Other way | Why not |
| --- | --- |
| Wait until the folder is quiet before making new files | It passes this fault, but a plain `cp` over the files still kills |
| A rollback journal, which maps nothing | Readers would wait for writers, and a gateway of the last release switches the file back |
| SQLite's exclusive mode, which maps nothing | Several gateways share the file |

**Nodes.** No node has been seen to die so. Exclusive mode would suit a journal, but a connection that is left open on a replaced disk would lock that disk out when it returned.
Treating a lost page as damage could empty every journal of a full site at once, whereas dying loses nothing.

**Tests.** The last two of `tests/catalog/stores/test_sqlite.py`.
