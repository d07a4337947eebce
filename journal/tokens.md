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
gateway issues tokens, and only gateways check them, so a second kind of key would protect nothing. The signing key is derived
from that secret, so that a signature made for one use is worthless for the other.

## What this costs

- Whoever can read the secret on a gateway's machine can make an admin token for every site. The sites of
  a federation trust each other's operators. Changing the secret ends every token at once.
- A signed token cannot be taken back, only listed as revoked. So each carries an id, and the time
  that it was issued, which lets one entry revoke all of a subject's earlier tokens.

## Taking the secret from storage machines

In the first release every machine held the secret. A node could therefore sign an admin token, order any node to delete its volumes,
call any gateway as a gateway, and, with its certificate, write to etcd. That had to end before writers could connect to nodes.

| Option | Verdict |
| --- | --- |
| A new signing key, for gateways only | It ends every token that was issued, or else the old key goes on being accepted. The node's other powers stay. |
| Roles in certificates | The release's have none, etcd would not read them, and a local cluster may have no TLS. |
| **Nodes get only keys that are derived from the secret** | Chosen. Tokens do not change. |

The release greets a process with HMAC(secret, its name), which is in effect a password that only that process checks. So a node can be
given just that value. It then admits gateways of either release, and can call nobody else. A second key, one for each site, lets nodes
make the few calls that they need of each other: reading fields and shards, and sending drafts of shards.
A node's certificate lost its right to act as a client. That shuts it out of etcd, which checks nothing else, and of the gateways' peer ports.
Its own port now asks for no certificate, since neither nodes nor writers have one to show.

We first put a node's keys in the file `secret`, so that the next deployment would overwrite the secret with no further step.
But two bundles unpacked into one folder then broke each other, and a node of the old release would have taken the keys for the secret.
So each process has a file of its own, and the operator deletes the old secret once.

A node is still trusted with what it holds: it can read its site's fields, and falsify its own copies, a stripe that it seals, or its
copy of the catalog's log. A machine that was taken while it held the secret has it still, and only a new secret mends that.

## Details that matter

- Expiry is judged on a clock that the caller passes in, and the issue time is not judged at all.
  PyJWT's default refuses a token issued "in the future", which would turn a slightly fast clock at
  one site into refusals at the others.
- A write token must name a site. A token that names a site can change only that one, whatever its
  role, and can read at all of them.
- Errors never quote a token, and `Identity` cannot be turned back into one, so both can be logged.
