# Signing in through the centre's provider

## The problem

In a trial as an operator, letting in 2,000 analysts meant issuing, sending and renewing 2,000 tokens by hand, and nothing listed them afterwards.
A centre already has an OIDC provider that knows its people and their groups. But [a site must serve while it is cut off](tokens.md),
and a token is checked on the event loop in front of every request.

## How a gateway checks a token

| Option | Verdict |
| --- | --- |
| Ask the provider about each token (introspection) | Not built. A provider that is down would stop everyone, and gateways would need a secret. |
| Swap the provider's token for one of the lake's own | Not built. Polytope and EDR clients would need that extra call, and someone who leaves a group would keep it until the lake's token ends. |
| **Check the signature with the provider's public keys, and remember the result** | Chosen. Other sites need nothing new, since the entry gateway already tells them the subject's projects. |

Times are the best and worst of five batches, on one core of a busy 32-vCPU AMD EPYC VM, for RS256 with 2,048 bits, 20 groups and 100 grants.

| Check, with expiry and revocations | Time |
| --- | --- |
| One of the lake's own tokens, seen before | 1.0-1.4 µs |
| The provider's token, seen before | 1.7-2.3 µs |
| The provider's token, the first time at a gateway (signature and grants alone) | 160-210 µs |

With 2,000 analysts who renew every 150 s, first checks take about 0.2% of a core. So they run on the loop, and need no thread.

PyJWT checks the signature. Its `PyJWKClient` was not used, because it fetches with a blocking call in the middle of a check, and keeps nothing across a restart.
One background task fetches instead. Only a request whose key is unknown waits for it, and all such requests share one fetch a second.
The keys are in a file, and not in the catalog: they need no agreement, and a file needs no new record. The price is that a gateway
with an empty disk knows no keys until the provider returns. It then answers 503 and not 401, so that clients try another gateway.

The first version sent every token through the provider's cache, which remembered "not mine" too. Anyone could have filled it with 80 MB of rubbish.
Now the lake's own tokens are told by their header, and only accepted tokens are remembered.

## Revoking

`revoke --subject` used to cover the tokens issued so far. For a sign-in that would be useless: the client would fetch a new token and go on.
The claim `auth_time` could tell a renewal from a new sign-in, but it is optional, and the test's provider leaves it out. So a revoked subject stays out
until `token readmit`. A readmission is one more entry among the revocations, and spreads between sites as they do.

## Listing

The catalog had only the time of each subject's latest token. Each issued token's claims are now a record, which is forgotten after it expires.
They could have gone among the revocations, which need no new format. But those are never pruned, and are summed for every heartbeat.
Sign-ins are only in the gateways' memory, since recording them would make a read into a write. So the list asks every gateway, and names those that are silent.

## ID tokens

With the default audience an ID token passed as an access token. Demanding RFC 9068's type `at+jwt` would shut out Keycloak's default tokens.
Refusing only known marks would miss an ID token of the device flow, which need have neither `nonce` nor `at_hash`.
So a token that is addressed to the client must have that type, or a scope and no `at_hash`. A provider that gives neither needs another `audience`.

## The clients

| | Chosen | Why |
| --- | --- | --- |
| `cubelake login` | The device flow, with the standard library | Analysts work on login nodes, which a browser's redirect to localhost does not reach. The flow is three form posts. Authlib would bring `cryptography` into a plain install, which is at its size limit |
| The page | The code flow with PKCE, by oauth4webapi (under 7 kB gzipped) | The gateway keeps no session and sees no refresh token |

A refresh token may work only once, and many processes share one sign-in, so a renewal holds a file lock and first rereads the file.
Renewal begins at half a token's life and runs in the background, so a provider that hangs delays no call. A command's exit may wait for it, up to 10 s.

## The provider in the tests

Debian has Glewlwyd, which starts in under a second and has the device flow, refresh tokens that work once, and a login page for the browser's test.
conda-forge had neither Keycloak nor Dex. No other provider has been tried. Glewlwyd gives a list as one string with commas,
so claims that are lists or nested are tested with tokens that the test signs itself.
