# A later write replaced a retry that the sealed day had confirmed

**Found by.** An independent tester (a model).

**How it showed.** A write without `name` failed after its upload, the day was sealed, and the retry returned. The operator removed `_SUCCESS` to admit late rows. The next write replaced the 100 confirmed rows, and the release counted 1.

**Cause.** Failed names were kept in two collections, and the confirmation removed the name from only one.

**Fix.** One collection holds them.

**Test.** `test_retry_that_a_sealed_day_confirmed_is_not_replaced`.

**Cost.** None.
