# A dead node makes sealing ask for more room

**Status.** Fixed. Nothing was lost, and no answer was wrong.

**Found by.** An independent trial on real processes.

**How it shows.** A site has six nodes of three disks, with 26 GB free, and a run is being written. Seconds after a node is killed or paused, a gateway logs the error "sealing has stopped, and needs up to 0.8 MB free on 6 nodes ... Add a node, or let some expire". Every run of that trial logged it. Sealing went on afterwards.

**Cause.** `_note_no_room` in `gateway/upkeep/sealing/assigning.py` blames room if as many disks are up as the code has shards. Fifteen disks are, but only five failure domains.

**Fix.** It counts the failure domains that are up.

**Test.** `test_sealing_asks_for_no_room_while_it_waits_for_a_machine` in `tests/gateway/sealing/test_ring.py`.
