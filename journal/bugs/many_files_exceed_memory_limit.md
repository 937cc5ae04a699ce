# The listing exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 594 MiB of 512, for 200,000 files.

**Cause.** The budget ignored the objects of each file.

**Fix.** They come out of the sums' share, for a peak of 440 MiB. Listing 400,000 local files peaks at 390 MiB instead of 541, because their
statuses are no longer all held at once.

**Still open.** The sums keep a quarter of the limit, so 400,000 files beside 8,000,000 units peak at 618 MiB of 512. A minimum of
1/32 was tried and undone: 28 columns of fastparquet that fit the limit, in 947 MiB, took 19.2 s instead of 3.5 s. One unit's large page could then
multiply the reading time, and move the send time. Nor would it suffice: the estimate for 300,000 files exceeds 512 MiB without any sums.

**Test.** `test_listing_takes_its_memory_from_the_sums`. `test_listing_of_300_000_files_and_the_sums_fit_the_limit` is expected to fail.

**Cost.** More passes, on a day with very many files and full sums.
