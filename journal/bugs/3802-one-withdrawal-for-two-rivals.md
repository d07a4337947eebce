# 3802. A takeover of two rivals is announced as one withdrawal

**Status.** Fixed in the judge, which was wrong. The lake is as it was.

**Found by.** `python -m checks.promises run FOLDER --seed 10003804 --seconds 100` at 32042890, as "a step and its withdrawal are announced out of turn". It was not run again.

**What happened.** Behind a cut, attempt 1 saved a step at Orca, and attempt 2 saved it at Kestrel. As the cut healed, attempt 3 took both over at Kestrel.
A subscriber got `step` from Orca, `backfill` from Kestrel, `withdrawn` from Orca ("replaced by attempt 3"), and `backfill` from Kestrel. So each of the three versions came once, and one withdrawal stood for two. The next step went the same way.

**Cause.** The judge wanted a `withdrawn` from Kestrel before Kestrel's second version, though it would have failed a second `withdrawn` in a row too. The manual said only that each withdrawal is announced once.
The reference model, which is older than this finding, has always held that one call's withdrawal of a key is one event, however many versions it hides. So does the design in [1880](1880-a-gone-rival-is-never-announced.md). An event names fields and not versions, and a version that stays is told again.
Seed 10691003 of the simulator, at 7f0f612b with `--seconds 100`, showed the same events twice. In both, one upload of attempt 3 had hidden both versions.

**Fix.** A withdrawal also ends a rival if its reason names an attempt that had begun that step, the rival's is lower, and the rival is not told again. Any other second version from a site still needs its own withdrawal. The manual now says so.

**Tests.** `test_one_withdrawal_stands_for_both_rivals_only_if_its_call_hid_both` in `tests/promises/test_judge_jobs.py`.
