# Four histories disagree with the model

**Status.** Fixed.

**Found by.** The reference model, in the simulator.

**How it showed.** None of them showed a loss.

| Seed | What happens |
| --- | --- |
| 1025, wide | A restart behind a cut hides a mirror's copy, while a higher attempt keeps the original. Subscribers hear nothing at the heal, but get `withdrawn` and `step` once the original is released |
| 1335, wide | After a heal, while a site is closed, fields are called `mixed` that the model takes for sound |
| 3079, wide | With two sites closed, `all` does not put their fields down to `maintenance` |
| 4089 | Expired bytes that were first saved unnumbered come again from attempt 2 on both sides of a cut. Attempt 0's field of the step is called `mixed` |

**Cause.** Judged by the manual, the lake was wrong in all four, so the model stayed as it was.

| Seed | What the manual says |
| --- | --- |
| 1025 | [Subscribers](../../docs/subscriptions.md#which-events-you-get) get no event for a `release`. Here they get two, and the first calls a readable field expired |
| 1335 | The field that is delivered belongs to attempt 3, as does the rest of its step, so it is not [`mixed`](../../docs/attempts.md#when-fields-are-mixed). This is the least clear of the four, since a site keeps its marks while it is in maintenance. But that site's copy is not the one that is delivered |
| 3079 | The site in service has both accounts, so the reason is [`maintenance`](../../docs/maintenance.md#while-it-lasts). The lake says `unreachable`, also for a member that was never saved |
| 4089 | Bytes that were first saved unnumbered make nothing `mixed`, and an expired field is compared by its step's checksum |

They shrink to these arguments of `python -m checks.histories`:

```text
--seeds 1025:1026 --calls 'ingest members=2 params=166 days=3 site=orca; mirror members=2 params=166 days=3 site=lynx; cut site=orca; restart members=2 days=3 site=lynx attempt=3; ingest members=2 params=166 days=3 site=orca attempt=4 again; heal; release members=2 params=166 days=3 site=orca'
--seeds 1335:1336 --calls 'cut site=kestrel; ingest members=2 params=165 days=4 site=lynx attempt=1; ingest members=2 days=4 site=kestrel attempt=3 again; close site=lynx; heal'
--seeds 3079:3080 --calls 'mirror members=1 days=2 site=lynx; ingest members=1 params=167 days=2 site=orca attempt=1; ingest members=1 params=165 days=2 site=lynx; close site=lynx; ingest members=1 params=165 days=2 site=orca attempt=1; close site=orca'
--seeds 4089:4090 --calls 'ingest members=1 params=167 days=2 site=orca attempt=0; ingest members=1 params=165 days=2 site=lynx expires=1; wait; cut site=lynx; ingest members=1 params=165 days=2 site=lynx attempt=2 again; heal'
```

**Fix.** Each had its own cause.

| Seed | Cause and fix |
| --- | --- |
| 1025 | Only a site that could still read a version counted as holding it, so after the release the hidden copy seemed the last. A version that a restart spared now stays with the subscriber while a new copy of it is unheard |
| 1335 | An account cannot end its marks, and they were listed for another site's copy. Only the delivering sites' marks count now |
| 3079 | A note that two sites may have rivals was checked against a closed site's account, but not if the note itself was in an account. Now it is |
| 4089 | An upload behind a cut was compared with expired fields only if an attempt had saved its key. Unnumbered ones count too now |

**Cost.** While a known writer is silent, each numbered upload asks the other sites once more.

**Tests.** `test_a_history_with_a_cut_or_two_maintenances_agrees` in `tests/simulations/test_histories_with_faults.py`.
