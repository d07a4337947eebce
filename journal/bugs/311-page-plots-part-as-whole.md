# 311. The web page plots part of a run as whole

**Status:** fixed, but for one row that belongs to 223.

**Found by** models using the page in Chromium.

**How it showed.** While a site was silent, half of an ensemble or 20 years of 30 were plotted unmarked. A correction was not shown, and a first daily total was too small.
Smaller faults gave wrong counts, titles and names of areas, two means of one area, and the last user's choices after Back.

**Cause.** The page spelled out the members and dates that it had last heard of, so that the lake would call the answer whole. It asked again only when the number of fields or the expiry changed. Its From left out the step to subtract.

**Fix.** It sends what its form says, and plots with a mark when a silent site may hold more. The listing gives a `version` that changes with each change of the run. A statistic from a typed date asks for whole days.
A variable that has gone stays chosen, so the lake gives its reason. Areas are always weighed by shares. Entries of the tab's history are marked with their visit.
`X-Fields` counts stored fields, and a copy counts once in the size of the whole fields.

**Cost.** While any site is silent, every plot is marked as partial. The mean of one polygon changes a little, since cells on its edge now count in part.

**Tests.** `tests/frontends/test_page_changes.py`.
