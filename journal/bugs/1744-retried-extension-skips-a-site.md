# 1744. Retried extension skips a site

**Status.** Fixed.

**Found by.** A model testing several sites.

**How it showed.** An extension of a closed site's run failed at a cut, and succeeded when repeated. A correction at the third site still got the old expiry.

**Cause.** The first try was logged at its own site, so the second found nothing to do.

**Fix.** Before it answers an extension or a cursor's deletion, a gateway passes on every such change that it has not seen confirmed by all sites in service.

**Cost.** Each gateway sends each extension once more.

**Tests.** `a_repeated_extension_reaches_the_site_that_missed_it` in `tests/simulation/backlog_scenes.py`.
