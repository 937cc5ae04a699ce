# A catch-up of adapters exceeded the memory limit

**Found by.** An independent tester (a model).

**How it showed.** Seven due days of an adapter of 16 million values took 1,140 MiB under a `memory_limit_mib` of 1,024.

**Cause.** The scheduler kept every day's totals until the send time, and gave each reading the whole limit.

**Fix.** An attempt reads no further day once its totals exceed an eighth of the limit, and each reading gets the limit less the totals that are held,
but at least 512 MiB. That alone left a peak of 1,106 MiB: after each release, the scheduler downloaded its noised values into a list that it never read. It no longer does. The plan fixes their size, so no row decides when a day leaves.

**Test.** `test_catch_up_holds_only_the_totals_that_fit_the_memory_limit`, which fails without the fix.

**Cost.** Such an adapter catches up two days in each attempt, so a week takes four hours. One of a million values still needs one attempt.
