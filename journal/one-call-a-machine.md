# One call for each machine

**A request for values makes one call to each node, which reads all its quick disks in one call of the kernel.**

## The problem

A cold point made 24 calls to disks and 4 to their neighbours, on three sites of one machine with eight disks. The nodes spent 16.8 ms on it, of which reading, checking and cutting were 3.5. One node answered about 1,000 points a second, on one core.
A request's calls already shared a message, but each had its own task, its own hand-over to a thread, its own list of holders and its own tile. A node also tried three ways in turn: [a task outside Python](reads-without-the-gil.md), a Python thread, and a generator. Hard disks and the simulator never took the first.

A throwaway trial on the real servers had one call for each machine, and [no neighbours](zones-and-aprons.md). It took the nodes to 6.2 ms and the gateways from 18.4 to 15.4. It had no deadline, no disk queues, no deletion and no simulator.

## The design

`ReadDisks` names each disk's slices. The node cuts what it holds whole and sound, and names the rest. It needs no holders, and never waits for another machine.

- **Quick disks share one thread and one call of the kernel,** which submits all their reads at once and makes one tile. It holds their shards open, so a deletion meanwhile does no harm. Their queues are told afterwards what was read.
- **A hard or paced disk runs the same function on its own thread,** and takes its turns.
- **What is left goes on as a `Read` of one disk,** the only call that gathers, rebuilds, screens or reports a loss. If the disk is still at work on it, a ticket lets that call take the work over. So a busy disk reads nothing twice, and loses no place in its queue.
- **A shared thread that is stuck is given up.** Each of its disks is then read alone until that thread ends, or until the disk has answered a cold read in time.

The tasks, their mailbox and threads in C, the kernel's four ways of giving up, and the second way of finding unsealed fields are deleted. The simulator runs the same code.

## The options

| Option | Verdict |
| --- | --- |
| A deadline inside the kernel's wait for direct reads | Not built. It would name the late disk at once. But a hung disk also blocks in `io_submit`, in a read that fills the page cache, and in a lock, so a watch from outside is needed anyway |
| Giving up on any thread that is late | Not built. On a machine that lacks processors it would triple the work of every call. A thread counts as stuck only if it is neither running nor runnable, and has used no processor time between two looks |
| Looking twice within the deadline | Tried. On a crowded machine with one shared disk, a point sent 4.1 calls where it needed 3.7. Now the looks are a whole deadline apart |
| Hard disks in the shared call | Not built. The kernel would have to stop and resume at each turn of each disk. A hand-over costs a hundredth of a seek |
| Several replies to one call | Not built. The ticket needs nothing of the transport, and a lost one costs only a second read |
| Free-threaded Python, or reader processes | Tried in the trial. Warm calls a second: one loop 880 to 1,000, threads 2,900 to 3,500, six processes 4,900 to 5,300, threads without the GIL 4,600 to 5,000. Three libraries had no wheels for the last, and processes would have to share disk queues, deletions and open steps |
| Sending stored cubes for the client to decode | Tried in the trial. It saves the lake 1 ms of the mix's 29, but a small basin is 33 MB for 19, and the client's decoding doubles |

## Measured

Not yet timed on a quiet machine.
