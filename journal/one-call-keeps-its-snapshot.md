# One call keeps its snapshot

**Problem.** The manual gives a request that began before an expiry 15 minutes to finish. A site kept a snapshot only for one long result, and only for the entry gateway that had opened it. So steps were lost when a small result was read again, when the client's own gateway went, and between the requests of one call (bugs 2035, 2036, 2038 and 2040).

**Options.** None of these was measured.

- Repeat the call with a new snapshot. A range is then refused as `expired`, and a slow call on a rolling window never ends.
- Free expired bytes only after a fixed time. That needs no names, but every site holds more bytes, and it protects no call that lasts longer.
- Note every snapshot in the catalog. Each point on a rolling window would then write two entries.
- Let the client release its snapshot by a route of its own. That is one more round trip for each call, and a client that dies holds the bytes for 15 minutes.

**Decision.** The client gives each call a random name, with which its tickets, and so its notes, begin. Nothing is noted unless a step may expire before the deadline.

- A small result is only pinned in memory. It is noted once it is to be read again, or its answer turns out to be long.
- A note lingers for 5 s, so the client's next try can take it over. The site says if fields have gone since, and the entry gateway then reads the noted snapshot.
- In a chain of requests, each takes the note over, and it lingers for 60 s.

**What stays.** A chain that pauses for more than 60 s is refused if its steps have expired. So is a mask that expires between the reading of the fields and its own.
