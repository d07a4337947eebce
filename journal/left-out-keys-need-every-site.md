# Left-out keys need every site

**The problem.** While a site was silent, [a left-out key was filled in](which-sites-a-request-waits-for.md) from its last summary, and the answer was called whole. Five tests then got whole answers that were refused, or different, with the site up ([2027](bugs/2027-silent-sites-rival-run-unseen.md) to [2031](bugs/2031-restored-site-fills-in-past-known-run.md)).

**The wrong guess.** Naming the site and the keys in the answer seemed enough. But programs test `partial`, and nothing else.

**The option that lost,** by reasoning alone. A receipt could wait until the other sites have the summary. That mends steps saved just before a cut, but nothing can tell of those saved behind it.

**What was chosen.** A left-out key makes the answer incomplete while a site is silent, and the error spells out the keys to add. A request with every key stays whole, unless the site is known to have a rival or another grid. A mask's keys follow the same rule.
A snapshot whose mark vouches for a site is still read as it was. Only a closed site's account now gives such a mark.

**What it costs.** One dead site refuses every request that leaves out a key, as in 0.3. Such a request also waits for the slowest site, and up to 0.2 s longer if that site was first passed over. We did not measure it again.
