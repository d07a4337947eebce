# Limit: a site that is cut off knows only what it last heard

**Status:** no fix is possible.

**Found by** a model checking a record of clients' requests, which reports it as `behind-a-cut`.

**How it shows.** A run is restarted, or a token revoked, at one site while another is cut off. Until the link is back, the second site
serves the old attempt's steps, and accepts the token.

**Why no fix is possible.** Take two histories that differ only in whether that change was made. The site receives the same messages in both, so it
answers alike. It must serve in the history without the change, since each site is promised to work alone. So it serves in the other too. The only
other way is to refuse the change while any site is silent, and then one centre's outage would keep all others from restarting a job or ending a stolen token.

**What still holds.** The site's answers are whole steps of one attempt. The change reaches it once the link is back.

**In the manual:** [what the promises assume](../../docs/promises.md#what-no-lake-can-know).
