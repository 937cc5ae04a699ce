# A logged loss took a delivery back

**Found by** an independent tester (a model).

**How it showed.** After an erasure and a refill, "delivered at T" became `lost`, and the summary counted -1 releases.

**Cause.** The report overwrote `delivery` for each lost file that no version had merged.

**Fix.** Arrival, loss and erasure are separate facts, and the state directory keeps each confirmed arrival. The gate still logs the loss, because it does lack the file.

**Test.** `test_erasure_and_loss_take_no_delivery_back`. It fails without the fix.

**Cost.** Two new kinds of record in the state directory, which earlier auditors ignore.
