"""The sealed form of a volume: its bytes, its parity, and reading it. No network or waiting."""

from cubelake.kernel.sheets import read_ranges
from cubelake.sealed.errors import BadHead, LostBytes, NotWholeLayers, Unsealable
from cubelake.sealed.merge.arranging import depth_of
from cubelake.sealed.merge.body import Merged, merge
from cubelake.sealed.merge.checking import check_merged
from cubelake.sealed.parity import Code, split
from cubelake.sealed.read.fetching import Part, Served, Task, run
from cubelake.sealed.read.messages import digests, from_plain_rows, headers, messages, read_frames
from cubelake.sealed.read.sums import sums
from cubelake.sealed.read.values import values
from cubelake.sealed.read.volume import Sealed
from cubelake.sealed.write.building import Built, build
from cubelake.sealed.write.planning import piece_cells
from cubelake.sealed.write.recoding import Recoding
