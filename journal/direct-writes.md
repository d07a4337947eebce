# Large fields go from the writer to a node

## The problem

A site must take 4 GB/s with four gateways. Each field entered through a gateway, which decrypted it on its event loop, indexed it,
and encrypted it three times. That was 5.5 CPU seconds a GB at the gateway, 1.6 of them on its one loop. A gateway's 1 GB/s would also
have been 24 Gbit/s out of its link. No tuning mends the second figure, so the bytes had to go round the gateway.

## Options

| Option | The gateway, CPU s a GB | Hops for three copies | Verdict |
| --- | --- | --- | --- |
| As before, with [cheaper TLS](ingest-cpu.md#tls) | 3.2, of which the loop 1.2 | 4 | Kept, for writers that reach no node. Five gateways for 4 GB/s by their loops, if each link carries 20 Gbit/s |
| The gateway sends one copy, and nodes pass it on | About 2.4, the loop unchanged | 4 | Not built: a third way to append, which still needs five gateways |
| The gateway allots the address first, and signs a permit for it | Near 0 | 3 | Not built. See below |
| **The writer leaves the field on a node, and the gateway places it afterwards** | **0.13** | 3 | Chosen |

The gateway's 0.13 includes its heartbeats, which do not grow with the rate. So 4 GB/s is at most half a core, for one gateway.

The third option was the plan. It needs the address before the bytes are known, so a replay, a conflict, a corrupt field or a header
that lies about its body would each leave a hole in a volume, and need rules of their own. It also needs signed digests back, and
agreed clocks for the permit's expiry. Placing afterwards needs none of that. From the moment that a field has a name and a digest,
the upload runs the same code as for any other field.

## How it goes

1. The writer posts the field's header and size. The gateway guesses the volume, and asks one of its nodes for a ticket.
2. The writer connects to that node, greets it with the ticket, and sends the field. The node holds it in memory.
3. In the upload's own stream, the writer sends a stand-in of about 100 bytes that names the node and the ticket.
4. The gateway reads the header back from the node, names the field, and has the node index it. Then it allots the address.
5. It tells the other two nodes to fetch the field from the first. Then it tells all three to append it, and each answers once it has synced.

| Detail | Why |
| --- | --- |
| The ticket is 16 random bytes that the node remembers, and not a signed claim | It is used once without a list of used ones, and expires by the node's monotonic clock. Asking for it is also the flow control: a node with 1 GiB in hand makes the request wait. |
| The ticket is the connection's greeting | A stranger can make a node take 64 bytes, and a writer just the size that it stated. |
| The header is read back from the node | The first one only chooses a node. A wrong guess, as for a stream's first step, costs one more hop and nothing else. |
| The stand-in is a valid GRIB2 message | An upload stays a stream of messages, in order, and the splitter did not change. A second framing would have had to be chosen before the first `put`. |
| Nodes pull, on the gateway's order | Each acknowledgement comes from the node that synced. One node gains only the right to read from another. |
| Copying and appending are two calls | With one, a slow sender made its two receivers look slow beside it, and they would have been avoided for a minute. |
| After a failure the step goes again through the gateway | A failed copy does not say which end is at fault. The ordinary path finds out. |
| A writer that fails to reach a node rests from trying: 1 s, then four times as long, up to ten minutes | Behind a firewall that drops packets, each try costs a second. |
| Only fields of 8 to 512 MiB | A deposit costs a handshake and about eight more small calls. The lower limit is where nodes begin to write past the cache, and was not tuned. |

## How it was checked

- 64 sample files of many centres, grids and packings were sent field by field this way, 1,771 deposits, and then through the gateway.
  Every second sending was a replay of the same keys, or got the same refusal.
- The simulator's odd seeds send every field this way.
- One of them lost synced fields to a power cut, and we suspected the new append. The fault was the simulated disk's: of two syncs of one
  file, the last to return decided what was kept, even if it had begun first. Deposits make such overlaps common, as each field is an append.
- Under TLS, a lake made by the first release was upgraded one process at a time, with a large step and an emptied disk at each stage.

## What is left

- Nodes still take in 4.3 bytes for each one saved: three copies, then shards. On [separate machines](separate-machines.md) their network was the limit.
- The two hops of a field run one after the other, so a step of one field waits for both. Several fields in a step overlap.
  Passing bytes on as they arrive would need the volume's nodes before the field is named.
- A node decodes GRIB that only a holder of a write token can send. The decoder is the one that gateways ran on the same bytes.
