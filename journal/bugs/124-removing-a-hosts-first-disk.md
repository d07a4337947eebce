# Removing a host's first disk took its others out of service

**Status.** Fixed.

**Found by.** A model following the operator's manual.

**How it showed.** The first disks of three machines were drained and taken out of `hosts.yaml`. After the deploy no field was readable, and the good disks came up as draining.

**Cause.** Nodes were named by their place in the list, so the second disk got the drained node's name. Units and drains both go by name.

**Fix.** A name stays with its folder. Entries without `data` or `name` are all alike, so if one of several goes, `federation init` refuses and asks for the names of those that stay.

**Cost.** Removing the last of such entries used to work, and now needs a `name` too: the list cannot show which was meant.

**Tests.** `test_a_node_keeps_its_name_when_other_disks_of_its_host_come_and_go` and `test_entries_that_are_alike_do_not_say_which_node_goes` in `tests/security/test_federation.py`.
