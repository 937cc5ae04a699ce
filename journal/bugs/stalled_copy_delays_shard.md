# A copy from a shard replica that could not receive delayed its healthy peers

**Found by.** The fault matrix, once it ran with payload files and the limit of 5 s.

**How it showed.** Releases took 14 s and a merge 6.7 s.

**Cause.** That replica's offers made its peers copy from it, and its messages kept it from counting as silent. For 20 s, each head waited 2 s for that copy, and no other source could replace it. A search asked the next peer only after 6 s.

**Fix.** A copy whose source has sent no byte for a second is not awaited, and another source may start beside it. A fetch asks the next member after the same silence, and asks an overtaken member last.

**Test.** `test_copy_from_a_peer_that_sends_no_chunk_is_replaced`, which failed without the fix.

**Cost.** Two peers may send the same chunks if a disk takes over a second to read them.
