# Slow links between local sites

## The problem

The targets hold over links of 60 ms, 0.1% loss and 10 Gb/s, and the promises must hold when a link
is cut. On loopback neither is ever exercised. Tests and users need both on one machine, without root.

## Options

| Option | Verdict |
| --- | --- |
| `tc netem` in network namespaces | Real TCP, but it needs privileges and a kernel module that `pip install` cannot promise. Not built, not measured. |
| Sleeps inside the transport | Test code on the hot path, and it would hide how the transport meets a full socket or a silent peer. Not built. |
| A TCP proxy per pair of sites | Chosen. The gateways only see another address (`routes` in the config), TLS passes through, and an untouched link has no proxy at all. |

One process serves both directions, because a rate is shared by the requests on one site's
connections and the answers on the other's, and a one-way cut must hold back acknowledgements.

## Loss on a stream

A proxy cannot drop bytes, so it reproduces what the application sees: a stall of a round trip for each
lost packet, later bytes waiting behind it, and a window that those stalls use up. The window is Linux's
default limit for a send buffer, 4 MiB, and was not fitted. Such a window holds 2,900 packets, so at 0.1%
nearly every one has a loss and takes two round trips. That predicts 0.6 s for 20 MB on one connection;
the proxy gave 0.61 s and 0.65 s in two runs, and real BBR 0.67 s.

It misses the other three real BBR figures on the fast side (the table is in docs/local-cluster.md), worst
for 20 MB over 8 connections: 0.16 s against 0.37 s. The likely cause, untested, is that real connections
that share a transfer never reach a full window. A ramp tuned to four medians would look more exact than it
is, so the gap is stated instead.

## Throughput

Each direction has a thread with its own uvloop; `recv` and `send` release the GIL. Single runs of 3 GB with
no conditions, on a shared 32-vCPU AMD EPYC VM where repeats differ by 20%:

| Variant | One connection | 8 each way at once, each way |
| --- | --- | --- |
| `loop.sock_recv`, 512 KiB bursts | 1.70 GB/s | 1.19 GB/s |
| The same, with malloc told to keep its memory | 2.09 GB/s | 1.08 GB/s |
| Try `recv` before registering with the loop | 2.33, 2.06 GB/s | 1.14, 0.96 GB/s |
| The same with 1 MiB bursts (kept) | 1.86, 2.38 GB/s | 1.17, 1.34 GB/s |

The guess that page faults on fresh buffers limited the two-way case was wrong: tuning malloc did nothing
for it, so there is no buffer pool. One direction alone always passed 1.25 GB/s; both at once are at about
that rate. `splice` through pipes would spare the copies, but an unprivileged user's pipe space is capped at
64 MiB by default, which would shrink the windows silently. It was not tried.

## Against a real link

Time from asking to the last byte, at 60 ms, 0.1% loss and MTU 1500, on kept connections. The model's
medians (of 30 small and 9 large transfers) come from `scripts/measure-link` on a shared 32-vCPU AMD
EPYC VM. The others were measured with Linux TCP between two VMs.

| Answer | Connections | Model | BBR | CUBIC |
| --- | --- | --- | --- | --- |
| 220 kB | 1 | 0.065 s | 0.09 s | 0.13 s |
| 220 kB | 8 | 0.063 s | 0.09 s | 0.07 s |
| 20 MB | 1 | 0.65 s | 0.67 s | 18.9 s |
| 20 MB | 8 | 0.16 s | 0.37 s | 3.2 s |

So the model is optimistic: by about 25 ms for small answers, and by 2.3 times for a large one spread over
many connections. Confirm figures that depend on the link on real machines.

The same command measures the proxy's own limits:

| Case | Result |
| --- | --- |
| No conditions: a round trip | 0.3 ms |
| No conditions: one connection, one way | 2.4 GB/s |
| No conditions: 8 connections each way at once | 1.3 GB/s each way |
| `--rate 10G`, which leaves 1.18 GB/s after headers: the same | 1.16 GB/s each way |
| 60 ms, 0.1% and 10G: 64 connections, one way | 1.10 GB/s |
