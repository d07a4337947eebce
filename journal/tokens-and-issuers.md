# Tokens that end with their issuer, whatever the clocks say

## The problem

A revoked admin's tokens went on working, so whoever stole an admin's token could issue another first. A pickled lazy view held its user's token with all its rights.
The folder's token was placed among revocations by the operator's clock, and the rule that caught a fast clock refused sound tokens (bugs 607 and 744).

## Issuers

| Option | Outcome |
| --- | --- |
| At a revocation, look up the admin's tokens and revoke their ids | Misses those that a site issues behind a cut |
| A token names its chain of issuers | Chosen. Each site checks it alone |

Each issuer carries the number of its last revocation so far, and any higher one ends the token. So an admin who returns can issue again. A chain has at most 20 issuers, to fit in a header. Tokens of earlier releases name none.

## The folder's token

It has no date, and so comes before every revocation of `admin`. But the operator must be able to get back in. So one id is exempt, and revoking `admin` asks every site for that id and revokes it too.

The id could have gone in the config. Gateways of format 4 refuse an unknown key there, and a gateway takes up a config only at `reload`, which needs the token. So it is a file beside the secret, which is read only for a token that would otherwise be refused.

## A pickled view

It holds the user's identity with the role `read`, signed anew, for at most a day. It keeps the id, so every revocation of the user's token ends it, and the catalog stores nothing. The client asks for it at the first pickling, and reuses it for ten minutes, since Dask pickles a view for each task.
