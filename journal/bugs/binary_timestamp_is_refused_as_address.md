# Binary timestamps were refused as addresses of objects

**Found by.** An independent tester (a model).

**How it showed.** A `binary(8)` column of little-endian millisecond timestamps in whole seconds was refused. 0.5.0 accepted it.

**Cause.** Every multiple of 8 from 2^38 to 2^48 counted as an address.

**Fix.** Only values of 47 or 48 bits count, and those as long as this process's own addresses.

**Test.** `test_addresses_that_polars_exports_for_objects_are_refused`.

**Cost.** Addresses from another machine with a smaller address space pass.
