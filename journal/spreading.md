# One rule for how far apart data lies

## The problem

Placement, open volumes, sealing, repair and the log each had their own idea of what fails together. Some counted disks, some named domains, and none counted nodes.
So [a rack](bugs/1800-one-rack-loses-a-machines-fields.md) and [a site that had grown](bugs/1801-grown-site-keeps-fields-on-one-machine.md) lost fields with one machine, while status showed nothing missing.

## The rule

`spreading.py` gives each disk a location: its domain, machine, node and itself. The failure domain that counts is the largest of these of which the site has several.
New copies go as far apart as they can, at each level in turn. Saved data counts as missing if one domain has more of it than it can lose.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What counts as missing? | Whatever could lie further apart, or only what one domain's loss would destroy | The second. The first would copy every volume that was written during a reboot, and the promise needs no more than the second |
| Does a draining machine count? | Yes, or no | No, or a site of three machines could never be drained to two while a model writes. It still takes a copy in place of a node that is down |
| Does a disk count to which a copy is still moving? | Yes, or no | No. It is in the catalog before it has any bytes |
| When is an open volume closed? | When the answering disks could give more breadth, or when placement would | When placement would. A nearly full machine would otherwise close a volume at every step |
| When are old volumes judged? | 200 at each look, or all in one paced pass | In one pass, since `settle` must wait for it, and a million volumes would take 5,000 looks |
| What if two domains share a machine? | Believe the names, or join them | They are joined, unless all nodes are on one machine, which may stand in for a larger site |

These options were weighed by reading, and only the chosen ones were built.

## How it is checked

`tests/simulation/spreading_scenes.py` grows, shrinks, drains, relabels, fills and restarts a site while a model writes. It copies the site whenever `settle` passes, and destroys each machine of each copy in turn, with the catalog.
