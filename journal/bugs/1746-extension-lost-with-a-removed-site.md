# 1746. Extension lost with a removed site

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** During a maintenance one site was added and the other retired. The closed site's extended run then expired.

**Cause.** Only the sites that were in service at the call had the extension.

**Fix.** A site fetches the backlog when it is given an account, and when its gateway starts. The closed site copies its own every 5 s while it runs. If it is switched off and every other site is removed, nothing in the lake has the extension.

**Cost.** One call to each site every 5 s from a closed site.

**Tests.** `an_extension_outlasts_the_site_that_took_it` in `tests/simulation/backlog_scenes.py`.
