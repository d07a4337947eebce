# 2000. Equal bytes told twice

**Status.** Fixed if the two sites saved the same fields for the step, or if one call hid both versions and neither has expired. Open if one has expired and the other site saved only a part of its step, as in [1709](1709-lost-or-expired-field-counts-as-different.md), or once the stream has had 1,024 more expiries.

**Found by.** A model reproducing earlier suspicions.

**How it showed.** Both sides of a cut save the same bytes, and one copy expires. A subscriber hears a `step` and a `backfill` for them. The manual allows it.

**Cause.** `_differing` in `gateway/simulations/reconciling.py` compares only fields that both sites can still read.

**Fix.** A field that was saved unseen is compared with the other site's expired step by its checksum, and the two versions are noted as equal. A subscriber that comes first has the site do so at once.
If both have expired, the subscriber's gateway compares the two checksums. For that, a stream notes which sites were silent when it saved a step, since bytes that are saved again after a known expiry are news.
Hidden fields stay on disk until they expire, so a site now sends their digests with the step's checksum, and they are compared one by one. [What is left](../what-sites-cannot-know.md#bytes-that-have-expired) needs the digests of expired fields. Taking a part for equal without them was tried, and gave wrong answers.

**Cost.** One comparison before a step that follows another site's expired version. A stream keeps two numbers for each outage of another site during which it was written.

**Tests.** `test_equal_bytes_are_told_once_though_a_copy_has_expired` in `tests/cluster/simulations/test_events_across_sites.py`, and `tests/simulation/event_scenes.py`. `repeating_part_of_an_expired_upload_is_no_news` in `open_cut_scenes.py` beside it is expected to fail.
