# One site could fill the smaller disks of its shard

**Found by.** An independent tester (a model).

**How it showed.** With disks of 4, 4 and 256 MiB, one site's releases stopped two replicas, and another site's release stayed `logged`.

**Cause.** Only the replica that took a delivery checked its free space. The gate tries each one, and the others copy what the largest disk accepts.

**Fix.** Each repair pass asks the peer for its free space and log size. A replica applies the bound to the best reachable majority that includes itself, less what each peer has yet to copy.
It stores no delivery until a majority has reported.
The request is an offer for a key that no log can have. 0.3.0 answers it harmlessly, and such a peer is taken to have the asker's space.

**The only small disk.** Counting every peer would let one full disk stop all deliveries. So that replica stops copying a site whose leaves exceed 16 times its free space, and serves the others.
With the taker's ratio of 8, a slightly smaller disk would refuse what the majority had accepted. Meanwhile a rebooted peer cannot become verified for that site.
Space that another program takes shows only in the next report, usually within a second.

**Test.** `test_one_site_cannot_fill_the_smaller_disks_of_a_shard`, and the three after it. As an expected failure, it shrank running replicas' disks and filled them before the next report, which still fails.
It now restarts the replicas first, as the script does, and also requires the refusal's reason and the other site's delivery.
An independent tester (a model) agreed that it is as strict for unequal disks: it fails if a replica uses only its own free space. It no longer covers a disk that shrinks
within one report's interval. On real processes, shrinking two running replicas' free space just before the releases stopped none.

**Cost.** One more small call to each peer per second. A delivery between a replica's start and its first report gets 503. Speed: not measured.
