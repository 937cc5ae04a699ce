# A sealed object was summed from one download and hashed from another

**Found by** an independent tester (a model).

**How it showed.** One flipped bit gave a sum of 0 in place of 76,543.

**Cause.** The digest used only bytes that arrived in order, and downloaded the others again. Every second pass, Hadoop's checksums and the register had the same gap.

**Fix.** `DownloadLog` records the CRC-32 of each range that a reader downloads, and compares it with the bytes that the verifier hashes. If a new range arrives behind the verifier, the object is verified again from its start. The register is verified after it is read.

A local file, also on a network mount, is still hashed beside its readers, with which it shares the page cache.

**Test.** `test_damaged_downloads.py` damages each download in turn.

**Cost.** Up to two CRC-32 passes over each download of an object with a checksum, and a few hundred bytes for each range. Neither was measured.
