# The next seal counted a refused replacement

**Found by.** An independent tester (a model).

**How it showed.** A named replacement overlapped sealing in a store, and its undo failed or its agent was killed. It got `ConflictError`, and the `outcomes seal` that the day then needs took its rows.

**Cause.** The writer reported an unknown outcome only if the object under a listed name had the content of another write.

**Fix.** It does so whenever that object is not the listed one.

**Test.** `test_replacement_is_not_refused_while_the_next_seal_would_take_it`, which fails without the fix.

**Cost.** Such a write raises `UnavailableError` until the part is restored or the day is sealed again.
