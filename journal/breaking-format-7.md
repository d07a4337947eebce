# Breaking format 7

A model that wrote none of the code tried to make the new paths lose data or answer wrongly. [Its review of the checks](checks-under-format-7.md) is on another page.

**Reading found one loss,** [3801](bugs/3801-a-restore-of-three-machines-forgets-changes.md): with flash, a restore of three machines could forget acknowledged changes. That is fixed.
**No run lost a field, gave a wrong value or served a revoked token.** Three runs failed otherwise, and none was repeated.

The runs shared a machine of 32 cores, at a load of up to 107. They used 190db93b, or 7089d766 and 32042890, which have that fix. Later changes were not tried.

## The runs

| Check | Seeds and options | Size | Result |
| --- | --- | --- | --- |
| `checks.promises` | 3801, `--disks 3 --flash`, volumes of 64 KiB, at 190db93b | 31 faults, 11,616 calls | Passed |
| | 3802, `--disks 2 --nodes 5`, volumes of 64 KiB | 34 faults, 8,802 calls | **Failed** `fill-site` |
| | 3803, `--flash`, with its four faults, `old-machine`, `snapshot-rollback` and `kill-site` | 14 faults, 8,711 calls | Passed |
| | 10003804, which chose `--timers unsealed` | 28 faults, 7,655 calls | **Failed** on a withdrawal's event |
| The outside recorder | 3801, `--sims stored --faults disks --timers deep --disks 3` | 22 faults, 59,663 fields | **Failed** on a stall |
| | 3802, `--sims young --faults sites` | 12 faults, 16,450 fields | Passed |
| | 3804, `--sims first --faults all --disks 2`, by the changed judge alone | 16 faults, 42,093 fields | Passed |
| `checks.simulation --restarts` | 38000 to 38019 with `--flash`, and 38100 to 38113 without | 34 seeds | Passed |
| [basins.py](breaking-format-7/basins.py) | 1 to 6. Seeds 2 and 5 began with a lake of 8d14093c, and 3 and 6 had flash | 60 faults, 4,411 harmed aprons, 20,698 boxes, 13,762 points, 2,178 reads of Zarr | Passed, but see below |
| [siblings.py](breaking-format-7/siblings.py) | 1 and 2 | 24 faults, 2,301 reads just after a change, 954 just after a revocation | Passed |
| [importing.py](breaking-format-7/importing.py) | 1 and 3 | 1,800 fields each. Three workers and two exports were killed midway | Passed |
| [resuming.py](breaking-format-7/resuming.py) | 1 to 4, which all drew SQLite | One true word, and three false ones after a restore | It resumed whole on the first, and refused the others |

- `basins.py` reads four grids, some with bitmaps, in codes of three to five data shards. Runs are sealed, merged and expire meanwhile. Nodes are killed two at a time, paused and wiped, and aprons are torn, flipped, swapped or lengthened.
  The older lakes were started and killed six times each, three of them while the janitor was adding aprons. A Zarr reader raised twice, when the gateway in its address was dead, and never got a fill value.
- `siblings.py` saves, corrects, withdraws, reinstates or revokes at one of three gateways, and at once reads through others, at both sites for data.
- The recorder's judge gave the same verdicts before and after [its changes](checks-under-format-7.md#the-outside-recorder). Neither of those two runs had the racing attempts that most of those concern.
- Of the 1,144 shards that the first promise check left, 47 had an apron, and all were right. Its fields are mostly too small for one.

## The failures

- **`fill-site`** took 126 s to fill the site, so the steps that were to make room had expired after 60. [The manual](../docs/promises.md#the-promise-check) names that limit of the check.
- **The withdrawal** is [3802](bugs/3802-one-withdrawal-for-two-rivals.md). One event stood for two rivals, and the last event was right.
- **The stall** looks like [3501](bugs/3501-a-repair-that-never-ends.md). The recorder met such stalls at 8d14093c too.
- **The scripts' own mistakes.** A first try of `basins.py` wrote forecasts, whose starts are rightly saved in any order, so a view of all dates was refused. Its seed 1 then misnamed a Zarr dimension, which was refused 12 times.
  Seeds 1 and 2 ran three sites and used one, so about two thirds of their kills struck nothing. A first import named no site.

## Not tried

- Full simulator seeds. Two with `--flash` were stopped after ten minutes of CPU each, while they were still recording calls.
- `--isolate`, TLS, real power cuts, separate machines, real hard disks and their copies on flash.
- The rules of overload under faults. No run was loaded until it was refused.
- `site resume` after a restore that leaves no sign, or with etcd. Expiry that follows other sites' counts was only read.
- Statistics across shards under faults, but for those of the promise check. Imports from S3 or an FDB.
- Uploads without a project, but for those of the promise check.
