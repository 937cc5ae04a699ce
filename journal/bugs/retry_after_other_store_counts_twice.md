# A retry counted twice after a write to another store

**Found by.** An independent tester (a model).

**How it showed.** One process wrote to equal paths in two stores. A write to one failed, the next went to the other, and the retry then added a second part.

**Cause.** The names of failed writes were kept by path alone, so the other store's write took the name.

**Fix.** A write takes the name of another endpoint only if its own store has that part, as when one store has two addresses.

**Test.** `test_retry_counts_once_beside_an_equal_path_at_another_endpoint`, which fails without the fix.

**Cost.** A retry through another address of the same store does not replace an upload that is still in transit.
