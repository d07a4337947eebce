"""Statistics over areas, periods and members, with the same bits on any cluster layout.

`planning` numbers a request's fields so that each stage joins consecutive inputs into groups.
A `Cascade` takes fields or partial results in any order. It finishes the groups that it has
whole, and passes them to the next stage. Nodes, site gateways and the client each run one, and
hand on what they could not finish. Sums stay exact until a group is finished (`exact`).
"""
