# Why entries reached the shard late

**Problem.** In the adapter night of 0.6.0 on separate machines, half of the sites had committed after 1.0 s, but their entries were on the shard only after 3.1 s. The whole night may take 5.7 s.

On one machine and without payload files, 340 scripted sites have their cosignatures and their receipts after 0.57 s (`vendor_load night`). So the delay needs the payloads, the links or both.

**The questions for separate machines.** With 340 real gates, the vendor and the emulated links do not fit in 32 cores, so one machine cannot answer these:

1. Which of a gate's requests wait, and do they wait in the network or in a server?
2. What remains when four shards take away the limit of one core?
3. What does plain TCP achieve through the same links, now that the vendor's is shaped?

**The questions for a second run,** with ingest workers: what is the next bottleneck, and what does avoiding a host with lagging witnesses gain when a vendor machine is slow?
