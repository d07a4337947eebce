# A review of interleavings, assumptions and caveats

## The problem

The outside check injects faults at random, so it seldom hits a window of a millisecond, and it
never makes a system call fail. The code that carries the promises was therefore read apart from its
writing, for orders of events that break one, for what it assumes of other software, and for
warnings that excuse a loss. Each test below failed before its fix.

## Faults found

| Fault | Harm | Fix | Test |
| --- | --- | --- | --- |
| A disk was lost between an append and its commit. Repair ran before the commit, and never again. | An acknowledged step had a copy fewer than reported | A volume repaired while open is repaired again when it closes | `cluster/test_unlucky_timing.py` |
| A node took a disk of another site, whose volumes have the same numbers | It could serve that site's values, with good checksums | The disk names its site | same |
| A step's last field had lost its start. Only the gateway's log said so. | The step was committed without it, for good | Refused | same |
| A resend was overtaken by its lost attempt while it read digests | `Conflict` for equal bytes | It is sorted again | same |
| A deletion failed on a node that stayed up | Space was held until a restart | The janitor takes stock each `scrub_pause` | same |
| A volume was opened after its proposer had given up | It stayed open while the gateway ran | The gateway closes it | same |
| A lagging gateway appended to a store that had been set back | It replaced an acknowledged entry on the nodes | No append at an index that a node has witnessed | `catalog/test_replica.py` |
| An old SQLite copy held its last entry decided, but not shown | That entry was hidden until the next write | A new gateway finishes it first | same |
| Python 3.11's `wait_for` drops a cancellation that arrives with the result | A cancelled call could go on to hold a pin for 15 minutes, or a volume for good | `asyncio.timeout` | same |
| Table rows were written before their data was synced | After a power loss or failed sync, repair counted a copy that was not there | Data first | `node/test_failing_disks.py` |
| Writer threads shared a descriptor, and Linux reports a write-back error once a descriptor | One could acknowledge lost pages | Each append syncs through its own | same |
| While one field could not be mended, the volume's mended ones were fetched again at each try | The disk filled | They leave the list of damage | same |
| The journal took SQLite's "busy" and "too big" for damage | A witness erased its records | They fail that call only | same |

Four more were fixed from reading alone, with no test: the config and secrets were renamed into place
unsynced, a node on a full disk freed its ballast and then exited, a spare distant gateway lost its
heartbeat while calls still ran on it, and a node removed before its first heartbeat could block the
catalog.

### What safe syncs cost

Milliseconds an append to one volume, median (range) of 9 alternating runs on a busy shared VM.

| | 500 kB, one thread | 2 MiB, four threads |
| --- | --- | --- |
| Before | 2.5 (1.7-3.9) | 2.4 (2.2-3.6) |
| One sync at a time, counting failures | 2.3 (1.7-5.4) | 4.0 (2.8-5.1) |
| A descriptor each (chosen) | 2.5 (2.4-7.4) | 2.9 (2.6-4.1) |

The tests imitate the failing `fdatasync`. No real device error was injected.

## Caveats judged

| Caveat | Verdict |
| --- | --- |
| The tail of an older message is ignored | A real NCEP file has one, so local files keep the warning, which their owner sees. A tail that starts with zeros is refused, and so is any at a gateway. |
| GRIB has no checksum | Nothing to fix. Digests cover a field from its arrival. |
| A failed hole punch is ignored | The next release punches every gap again, and deleting the volume frees all. |
| etcd's peer port has no password without TLS | Loopback only. Still open to other users of that machine. |
| etcd can come back older, if two directories are old | **Open.** A new gateway compares it only with the nodes that answer. If none does yet, listings are short and unmarked until a witness returns and the catalog is rebuilt. Waiting for all nodes but one would close this, and stop gateways from starting at a large site with two nodes down. |

Also open: a gateway that answers heartbeats and takes requests, but cannot reach the catalog, keeps
pinning its old index. That delays reclaiming for as long as it lasts, and loses nothing.

## Found sound

By reading, unless a test is named.

- **Log:** an entry of unknown outcome is retried at its own index, and never applied twice. A paused
  janitor's records carry their preconditions. A late `Delete` is stopped by the node's fence.
- **Reclaiming:** what a closed volume must keep only shrinks, and pins are taken before the sync.
  A read that outlives its pin finds no row or fails a checksum.
- **Answers:** a restarted share replaces the old one whole. The client needs an End frame and every
  announced row. Turns and quotas are returned on cancellation.
- **Subscriptions:** a position is the only state, and only shown entries are applied.
- **Series copy:** a segment serves only fields whose digests the table still holds.
- **aiohttp:** a body cut between two messages, by length, by chunks or by a bad chunk, commits
  nothing (`cluster/test_unlucky_timing.py`).
- **http.client:** a cut reply raises, or ends before the End frame.
- **ecCodes:** the installed build reports `ECCODES_THREADS`, which nodes rely on.
- **etcd,** against recorded experiments and not its source: reads go through the Raft log, repeated
  transactions know their own effect, and no lease, lock or watch is relied on.
- **Files:** new volumes sync their folder, offsets are never reused, and the lock is not inherited.

Not reviewed: the C kernel, geometry, reductions, the front ends and the parser of etcd's log.

# The second review: what was new after the first release

Each new library and system call was again read by someone who had not written its caller. We expected the faults
where the code is most daring: raw pointers into OpenSSL, ISA-L through `ctypes`, direct writes. None was there. The
wrong answers were in the lazy view, which believed what xarray seems to promise a backend.

## Faults found

| Assumed | True | Harm | Test |
| --- | --- | --- | --- |
| xarray hands a backend distinct places | Only if they were out of order. The old test had `[700, 3, 3]`. | `sel(time=..., method="nearest")` that met a step twice gave NaN for all but the last | `gridded/test_lazy.py` |
| xarray checks bounds | Not along a dimension without an index | `isel(cell=768)` of 768 gave cell 0 | same |
| A note can excuse equal Dask names | Dask merges such arrays | Through `engine="cubelake"`, views at two snapshots gave the same values in one computation | same |
| Any grid can place no cells | pyproj raised | An empty selection of a projected grid failed to load | same |
| zstd reads whatever zstd writes | Not windows over 128 MiB, by default | A sound file was refused as damaged | `client/test_sources.py` |

After the first three fixes, 744 random selections of lazy views were compared with the loaded arrays. None gave a wrong
value, and 34 raised. Five were the empty selections above. The rest seem to be xarray's and Dask's own trouble with empty
or overshooting slices and with transposed arrays, and were not traced.

One `wait_for` had come back, in the node's listener, and was replaced from reading alone.

## Found sound

| Subject | How |
| --- | --- |
| ISA-L's parity | Equal to a separate GF(256) for 2, 3 and 10 data shards, at every length to 269 bytes, with each buffer against a forbidden page at either end. Repeated on emulated Haswell and Sandy Bridge. |
| Its inverses | Every lost shard from every set of survivors, for all codes from 1+1 to 10+3: 3,635 rebuilds |
| Finding it | pyeclib's wheels for aarch64 and musl hold it under the same name. They were not run. There is none for macOS or POWER. |
| Bulk TLS | Refuses an expired certificate, another name or address, and TLS 1.1. On eight threads, all 320 cut or changed bodies were refused, also with pyOpenSSL 26.0. `security/test_sessions.py` keeps watch. |
| The kernel | Its tests and the sealed form's pass under ASan and UBSan, with and without AVX-512. Of 93,000 corrupted CCSDS streams under them, without AVX-512, the 24,000 that still decode were sealed and read back as ecCodes reads them. |
| Older processors | 137 of those tests pass on an emulated Sandy Bridge, which has no AVX2 |
| Keys and permits | By reading. Labels cannot collide, an empty greeting opens nothing, and a ticket is spent at the greeting. |
| Direct and short transfers | By reading. Each is continued or falls back, and a large field shares no page with a cached write. |
| Reads that skip etcd | By reading. They use no lease. A read's start is timed before the store is asked, so a paused process errs on the safe side. |
| cachetools | By reading. The one cache that threads share has a lock. The others stay on the event loop. |
| h5py, pyproj, SciPy, Shapely, GeoPackage | By reading, and 4,500 points interpolated at the edges of meshes along the equator, the prime meridian and elsewhere |

Nine sealing tests failed on QEMU 7.2's Haswell. It miscomputes NumPy's AVX2 `argsort`, as a program of a few lines
showed. Three of them were rerun under Valgrind, and passed.

## Left open

- libaec reads on past a stream's last value, and the kernel does not. So about one in 10,000 corrupted streams that the kernel
  takes is refused by ecCodes, for junk at its end. Refusing unused bytes would refuse padded files.
- xarray itself folds an index below `-size` back into range, for NetCDF too.
- A bulk connection takes the next message for its reply, and a gateway follows replies to other machines with a trailer.
  Only nodes get bulk calls. Whoever sends a gateway a body of 1 MiB must first make the carrier skip trailers.
- A shard under 256 MiB is read back from the page cache, so that checks the bytes that arrived, and not the disk.

Not reviewed: greenlet, which only the simulator uses. xxhash and msgspec were only run at their lowest versions, in some tests.

# The third review: TLS on the event loop, complex packing, and tests that were changed

We expected wrong values from the new decoder of complex packing, since its tests had only messages that ecCodes writes. There were none.

## Faults found

| Assumed | True | Harm | Test |
| --- | --- | --- | --- |
| What a TLS session says by itself fits in a kilobyte | OpenSSL answers each change of keys at once, and the answers wait for our next write | After 46 changes by `openssl s_client`, the next answer ended the connection | `security/test_federation.py` |
| A read on the event loop stops at its first miss | It went on to ask for two tables of each band, up to 512, and each miss may start a disk read | More chances for a busy disk to hold the loop | `sealed/test_spanning.py` |
| The judge excuses the hang of a third disk | Also of one of the two that were just lost, which is the last holder of nothing | A slow call could pass | `promises/test_judge_slips.py` |

## Found sound

| Subject | How |
| --- | --- |
| Values in complex packing | Read beside ecCodes' decoder. Then 4,600 messages with random orders, widths, lengths, marks, bitmaps and scales, and 5,400 with one octet changed: no bit differed. `kernel/test_complex.py` keeps 300. The kernel cuts some whose groups overrun, but saving refuses those. |
| Its bounds | 242,000 damaged or cut messages under ASan and UBSan |
| Clients of a gateway | 69 MB to curl (TLS 1.2 and 1.3, HTTP/1.0, at a limited rate), requests and Chromium. A refused upload gets its reason, and a cut one saves nothing. |
| Stalled and silent peers | Memory stayed level behind readers that read nothing. A silent handshake ended after 30 s. No descriptor was left. |
| Host names | Capitals, underscores and a final dot verify as with Python's `ssl`. A name of digits alone no longer does. |
| Tickets | The public and the mutual port share their keys, and only the want of a session context makes OpenSSL refuse one port's ticket at the other. A test now holds that. |
| Deletion, stamps, clocks, the catalog's waiting line, rebuilding's queues | By reading. Each new doubt keeps the data, and the two queues cannot wait for each other. |

## Tests that were changed

| Change | Verdict |
| --- | --- |
| No rule on delay for a hang just after two lost disks | Weaker. Only resent steps needed it, but it excuses every call of that hang. It would now miss the slow download that the same seed showed, which has a test of its own. |
| Planted bugs in the simulator | The same rules must fire, but in one of six runs, and the promise is no longer compared. Of 11 bugs, 6 showed in all six seeds, 3 in five, and the stale catalog and a project's keys in three. So about one commit in 30 will fail it for no fault. |
| A subscriber's refusal in an outage counts as right | Weaker, but no more than for reads. Refusals with no outage on the way still count. |
| A slow node among six, where there were four | Slightly weaker: it no longer has exactly enough other nodes |
| A node's certificate is refused with "verify failed" | Slightly weaker: the reason is not named. Its neighbour shows that a gateway's passes. |
| Reads at once, disks that are gone, expiry by a moved clock, sealing off where copies are counted, seeded properties, the page's waits | As strict |

## Left open

- Without TLS, closing waits without limit for a peer that reads nothing. The new TLS did too, and now gives up after 30 s, as uvloop's did.
- A peer that only changes keys makes the answers pile up, at the rate that it sends.
- Linux may wait even in a read that is told not to. On a hung disk that stops the heartbeat, so the node counts as down, as it should.
  No really hung block device was tried.

# The fourth review: signing in, reads that are abandoned, and cheaper threads

This covers the source since d38b8de, read by a language model that wrote none of it. We expected the fault where the event loop
gives up on a direct read that the disk may still complete. There was none. Most faults were in what sign-in expects of a provider.

## Faults found

| Assumed | True | Harm | How it was shown | Fix |
| --- | --- | --- | --- | --- |
| The device flow needs no PKCE | Keycloak demands it there too, if the client must use it at all. The manual has one client for both flows | `cubelake login` would be refused | Keycloak's issue 9710. No Keycloak was run | 8484a784 |
| A signed token with our audience gives access | The default audience is the client's id, which every ID token has. RFC 9068 says to tell them apart | An ID token opened the lake | A token with `at_hash` was accepted | 9c85d572 |
| A token fits in a header | aiohttp takes 8,190 bytes by default, and a token may list every group | A plain 400, for a user with many groups | 8,300 bytes to a gateway | aa9d5c39 |
| `wait_for` can be cancelled | Not on Python 3.11, if the result comes with it. This is its third return | A replaced provider went on fetching keys | Woken and cancelled in one turn | 610dca26 |
| A future holds any error | Not `StopIteration`, on Python 3.11 | The call hung, and its user lost a reading thread for good | The next job never started | 28dbe99b |
| `cachestat` either knows or fails | On an overlay it succeeds, and counts no page | Speed only: such a node reads cached chunks past the cache | 0 pages of a file just read, and 1 on ext4 | **Open** |

## Found sound

| Subject | How |
| --- | --- |
| An abandoned read | By reading. Its buffer is never freed, and is lent again only once every event of its queue is collected. So neither late bytes nor late events reach another read. With all 16 buffers out, reads go the ordinary way |
| Its file | By reading. Linux holds the file while a read is in flight, and a call holds each shard that it names. The limit on open shards counts the second descriptor |
| `RWF_NOWAIT` | By reading. An error or a short read is a miss, which a thread then reads |
| The kernel | The 595 tests of the kernel and the sealed form pass under ASan and UBSan, with AVX-512. ASan does not see what a disk writes |
| The new threads | By reading. Their futures are done as soon as they are cancelled, even if the work goes on. Sealing must wait for running work before it frees its files, and keeps an ordinary pool |
| PyJWT 2.16 | RS256, RS384, RS512 and PS256 verify whether or not the key names an algorithm. So do ES384, ES512 and Ed25519. Six unusable keys each left their neighbour working |
| The device flow and the code flow | By reading, against RFC 8628 and RFC 7636 as the reviewer knows them |

## Left open

- An Ed448 key that names no algorithm is not loaded, and a key without a `kid` verifies no token that has one.
- The page asks for `offline_access` without `prompt=consent`. A strict provider then gives no refresh token, and the user signs in again.
- Polling for a confirmation ends at the first timeout, where RFC 8628 has it slow down.
- Only one provider has ever been run, and no really hung block device.
