# 3802. A takeover of two rivals is announced as one withdrawal

**Status.** Open. It is not settled whether the lake or the judge is wrong, nor whether it is new. The last event was right.

**Found by.** `python -m checks.promises run FOLDER --seed 10003804 --seconds 100` at 32042890, as "a step and its withdrawal are announced out of turn". It was not run again.

**What happened.** Behind a cut, attempt 1 saved a step at Orca, and attempt 2 saved it at Kestrel. As the cut healed, attempt 3 took both over at Kestrel.
A subscriber got `step` from Orca, `backfill` from Kestrel, `withdrawn` from Orca ("replaced by attempt 3"), and `backfill` from Kestrel. So each of the three versions came once, and one withdrawal stood for two. The next step went the same way.

**Why it is open.** The judge wants a `withdrawn` from Kestrel before Kestrel's second version. [The manual](../../docs/subscriptions.md#which-events-you-get) says that each withdrawal is announced once, which may mean once for each call, or once for each version.
A consumer that keeps one version of each field ends right. One that keeps rivals by their site keeps attempt 2's until the next event replaces it. No test shows it yet.
