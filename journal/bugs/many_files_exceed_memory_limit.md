# The listing exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 594 MiB of 512, for 200,000 files.

**Cause.** The budget ignored the objects of each file.

**Fix.** They come out of the sums' share, for a peak of 440 MiB. Listing 400,000 local files peaks at 390 MiB instead of 541, because their
statuses are no longer all held at once.

**Still open.** The sums keep a quarter of the limit, so 400,000 files beside 8,000,000 units peak at 618 MiB of 512. A minimum of
1/32 was tried and undone: 28 columns of fastparquet that fit the limit, in 947 MiB, took 19.2 s instead of 3.5 s. One unit's large page could then
multiply the reading time, and move the send time. Nor would it suffice: the estimate for 300,000 files exceeds 512 MiB without any sums.

**Second attempt.** Each local entry held its path twice. Sharing it took the peak of listing 200,000 files from 1,027 to 926 bytes for each file, in one run each. That does not suffice.
Before it, `tracemalloc` showed 504 live bytes for each file and a peak of 891, or 905 and 1,403 with a manifest. The rest is four separate objects of 85 to 120 bytes, or eight with a manifest, and none dominates.
400,000 files fit 512 MiB beside full sums only with about 400 bytes each, which needs a listing in columns or on disk, and so a change of every module that takes an `OutcomeFile`.
Refusing a listing that cannot fit was rejected, because one unit's partition values could then hold a day back.

**Test.** `test_listing_takes_its_memory_from_the_sums` and `test_listing_holds_each_path_once`. `test_listing_of_300_000_files_and_the_sums_fit_the_limit` is expected to fail.

**Cost.** More passes, on a day with very many files and full sums.
