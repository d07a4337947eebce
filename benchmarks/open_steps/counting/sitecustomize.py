"""With this folder in PYTHONPATH, a node takes its disks for hard disks, and logs their reads.

Each line of the file that DISK_READS names has a node's process, and a turn's seeks and bytes.
A field that is read whole counts as FIELD_SCALE times as large, and so does one that is written.
"""

import math
import os
import sys


def count_reads(log: int, scale: int) -> None:
    from cubelake.scheduling import disk_queue

    class HardDisk(disk_queue.DiskQueue):
        seconds_a_read = 1 / 150

        def leave(self, turn: disk_queue.DiskTurn) -> None:
            super().leave(turn)
            if turn.user and turn.user.name != disk_queue.INGEST:
                seeks, size = turn.reads, (turn.work - turn.reads) * disk_queue.BYTES_A_READ
                if turn.user.name.startswith(" ") and size * scale > 2 * large:
                    seeks, size = math.ceil(size * scale / disk_queue.TRANSFER_BYTES), size * scale
                os.write(log, f"{os.getpid()} {seeks} {size:.0f}\n".encode())

    vars(disk_queue)["DiskQueue"] = HardDisk
    from cubelake.node.copies import uncached

    large = vars(uncached)["LARGE_BYTES"]
    vars(uncached)["LARGE_BYTES"] = large // scale


if "DISK_READS" in os.environ and "serve" in sys.orig_argv:
    file = os.open(os.environ["DISK_READS"], os.O_WRONLY | os.O_APPEND)
    count_reads(file, int(os.environ["FIELD_SCALE"]))
