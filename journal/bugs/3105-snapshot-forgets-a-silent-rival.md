# 3105. A snapshot forgets a silent site's rival

**Status.** Fixed.

**Found by.** A model testing the core.

**How it showed.** An answer was partial, since a silent site was known to have other bytes for a step. With `as_of` it came back whole.

**Cause.** A site's notes of rivals have no history, so a read of a snapshot left them out.

**Fix.** The snapshot marks a silent site whose rival the answer listed, and a read of it lists that site's rivals again. Listing them for every snapshot would have made whole answers partial later.

**Cost.** If the rivalry has been ended since, the answer is whole, and names the site in `unheard`.

**Tests.** `an_answer_that_is_partial_for_a_silent_sites_rival_stays_so_in_its_snapshot` in `tests/simulation/cut_scenes.py`.
