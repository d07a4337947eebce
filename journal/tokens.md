# Tokens that every site can check alone

## The problem

An analyst's token must work at every site, and a site that is cut off must go on serving. So no
request may wait for another site to say who is asking. The check also sits in front of every
request, on a gateway's event loop.

## Options

Times are the best of five batches on one core of a shared 32-vCPU AMD EPYC VM, with PyJWT 2.16.

| Option | Check | Token | Verdict |
| --- | --- | --- | --- |
| Random strings, looked up in the catalog | not built | | A new token would work elsewhere only once it had been copied there, and the catalog would grow with the analysts |
| JWT, HMAC-SHA256 | 31 µs, key derivation and typed claims included | 249 bytes | Chosen |
| JWT, ECDSA P-256 | 81 µs | 292 bytes | |
| JWT, Ed25519 | 106 µs | 292 bytes | |

Speed did not decide it: at 139 requests a second even the slowest takes 1.5% of a core. A
public-key signature would let a machine check tokens without being able to make them. But any
gateway issues tokens, and every process already holds a secret that admits it to the storage
nodes, so a second kind of key would have had little left to protect. The signing key is derived
from that secret, so that a signature made for one use is worthless for the other.

## What this costs

- Whoever can read the secret on any machine can make an admin token for every site. The sites of
  a federation trust each other's operators. Changing the secret ends every token at once.
- A signed token cannot be taken back, only listed as revoked. So each carries an id, and the time
  that it was issued, which lets one entry revoke all of a subject's earlier tokens.

## Details that matter

- Expiry is judged on a clock that the caller passes in, and the issue time is not judged at all.
  PyJWT's default refuses a token issued "in the future", which would turn a slightly fast clock at
  one site into refusals at the others.
- A write token must name a site. A token that names a site can change only that one, whatever its
  role, and can read at all of them.
- Errors never quote a token, and `Identity` cannot be turned back into one, so both can be logged.
