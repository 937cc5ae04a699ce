# The LLM night

**Problem.** The main job had never run at full size: 340 sites each release 41,943,040 values from a summed day, into an object store behind 10 Gbit/s.

## Questions for separate machines

1. Only one process of MinIO had been timed. What do eight machines carry, by object size, drives and parity, and with a dead one? Does a confirmed object survive a power loss?
2. One machine holds neither 340 sites' totals (114 GB) nor 10 Gbit/s of emulated links. Where does the time of a full-size night go, and how far is each site from its limit?
