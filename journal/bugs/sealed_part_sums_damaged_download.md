# A sealed part summed a damaged download

**Found by** an independent tester (a model).

**How it showed.** One flipped bit changed a total from 0.08 to 1.08.

**Cause.** A cell's CRC-32 was skipped if the manifest listed its file, although the digest came from another download.

**Fix.** The CRC-32 of every downloaded cell is verified. A frame of over 32 MiB, which was verified from one download and read from another, is now downloaded once.

**Test.** `test_scattered_cells_of_a_part` and `test_large_frame_of_an_unsealed_part`.

**Cost.** One CRC-32 over the cells of a sealed day in an object store. Such a frame must fit the memory limit, as its record batch had to.
