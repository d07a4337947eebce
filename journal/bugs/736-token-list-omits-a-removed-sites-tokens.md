# `token list` omits the working tokens that a removed site issued

**Status.** Open.

**Found by.** A model testing the operator's tools.

**How it showed.** `token list` shows unexpired tokens, but for the folder's and those from before format 3. An admin's token was issued through the lake's first site, which is the default. That site was then taken out of `hosts.yaml`. The token went on working at the other site, but the list was empty and warned of nothing. So an audit misses it. A site that was emptied and set up again lost its entries too.

**Cause.** `Access.note_token` writes the entry only to the issuing site's catalog, while every site accepts the token.

**Fix.** None yet. Spread the entries with the revocations. Or have the manual say to list the tokens before a site is removed.

**Tests.** `test_a_token_of_a_removed_site_is_listed_while_it_works` in `tests/operations/test_tokens_across_sites.py`, which is expected to fail.
