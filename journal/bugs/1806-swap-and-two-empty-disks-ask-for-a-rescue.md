# 1806. A swap and two emptied disks ask for a needless rescue

**Status.** Fixed.

**Found by.** Seed 1042 of the restart trial, which then excused it.

**How it showed.** The store was lost, two disks were emptied and a holder's disk had changed places. The site asked for a rescue, though the holders' disks had the whole log.

**Cause.** After any move of a holder's disk, a rebuild counted every disk as a holder.

**Fix.** A holder counts as heard if its own disk answers, in whichever node. The trial's excuse is gone, and it accepts the refusal of a resent step only if no disk has that step's bytes.

**Cost.** None.

**Tests.** `test_a_rebuild_finds_a_holders_disk_in_another_node` in `tests/catalog/test_log_replicas.py`.
