# 1755. A restored site forgets its maintenance

**Status.** Fixed for a restore from files, also of a backup in format 5, which is now migrated before it serves. A snapshot of the disks leaves no sign, so that [no lake can know](../../docs/promises.md#what-no-lake-can-know). The loss of extensions that went with it is fixed.

**Found by.** Reading the design, and then a script on real processes.

**How it showed.** Every folder of a closed site was restored from before it closed, and it started behind a cut. It acknowledged two steps, while another site's `all` was whole without them.

**Cause.** Only the site's own catalog says that it is closed.

**Fix.** Copied files leave a sign on the nodes. If enough holders show it to have lost an entry, the first gateway logs that before it serves, and the site takes no change until it has heard every other, as after a rescue. It then gives the nodes a checkpoint, which ends the sign. `--end --stopped` goes on without a site that is stopped.
After a snapshot, the site's disks and links are exactly those of a site that restarts behind a cut, which must take writes. The other site sees what it would see of a site that is switched off, for which it must answer `all`. A lease on the account fails the second, and waiting for the others at each start fails the first. Once the link returns, such a site holds its steps and fetches the extensions and cursors of the period that it had lost.

**Cost.** A site that is restored, or moved to new disks by copying, saves and expires nothing while another site is silent, until an admin says that it is stopped. With all sites up, its first requests wait for them, and are not refused. A lake of one site does not wait. A change of the files' owner or mode while the nodes are stopped looks like a copy too. A running node renews its stamp, which it did not at first.

**Tests.** `a_restored_site_saves_nothing_while_another_may_answer_for_it` in `tests/simulation/backlog_scenes.py`, and `tests/node/test_journal_stamp.py`. For a snapshot, `all_has_the_steps_that_a_restored_site_acknowledges` in `tests/simulation/open_maintenance_scenes.py` is expected to fail. For a backup in format 5, the first test of `tests/compatibility/test_backups_of_format_5.py`.
