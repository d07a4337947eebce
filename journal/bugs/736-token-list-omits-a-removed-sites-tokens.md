# `token list` omits the working tokens that a removed site issued

**Status.** Fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** `token list` shows unexpired tokens, but for the folder's and those from before format 3. An admin's token was issued through the lake's first site, which is the default. That site was then taken out of `hosts.yaml`. The token went on working at the other site, but the list was empty and warned of nothing. So an audit misses it. A site that was emptied and set up again lost its entries too.

**Cause.** `Access.note_token` writes the entry only to the issuing site's catalog, while every site accepts the token.

**Fix.** Each site keeps every token's entry. The others are told as it is issued, and a site that missed one, or has another catalog since, is told within seconds. At first all entries were sent every five minutes, so a site that was emptied soon after a cut took some with it.

**Cost.** `issue` waits for the other sites, as `revoke` does. A site that is emptied or removed while it is cut off can still take an entry with it.

**Tests.** `test_a_token_of_a_removed_site_is_listed_while_it_works` and `test_a_token_that_was_issued_behind_a_cut_is_soon_listed_everywhere` in `tests/operations/test_tokens_across_sites.py`.
