"""From the results of an answer to the groups of each stage. No I/O, and no values.

The entry gateway, each site and the client work out the same plan from the same `Basis`, so
only the numbers of inputs need to travel with partial results.
"""

from cubelake.reductions.planning.flows import Flow, ReductionPlan
from cubelake.reductions.planning.kept import plan_reduction
