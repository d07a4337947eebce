# A project's run that was forgotten goes on as open data

**Status.** Fixed. The lead's second half is refuted.

**Found by.** A model reading the rules for projects.

**How it showed.** It was a lead, and the test reproduced it. Once all of a private run had expired
and the site had forgotten its streams, a member's next step named no project and was open to all.

**Cause.** Only streams gave keys their project. The second half, that keys used both openly and for
a project may open steps in doubt, was true of a rule that ended a doubt by the kind of writer. Only
older stored entries still follow it. Now a doubt ends as open only once all sites have agreed to
keep the keys open.

**Fix.** If no site has the keys, a member's upload that names no project takes the one that they
had, from the run's record or from what the site kept when it forgot the run.

**Cost.** Such keys [cannot be reused](758-outsider-opens-a-forgotten-private-run.md) for open data.

**Tests.** `test_a_forgotten_run_goes_on_in_its_project` in
`tests/simulations/test_forgotten_owners.py`. For the second half,
`test_a_doubt_ends_on_news_that_all_sites_keep_the_keys_open_and_on_no_less` in
`tests/simulations/test_attempts.py`.
