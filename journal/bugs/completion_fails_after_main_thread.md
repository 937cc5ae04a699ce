# `mark_complete` failed after the main thread had returned

**Found by.** An independent tester (a model).

**How it showed.** After a part was replaced in a store, `mark_complete` raised `RuntimeError` in an `atexit` handler, and in a thread that
outlived the main thread. The day had no marker. Version 0.3.0 completed it.

**Cause.** A replacement leaves an empty object, which a listing examines on a thread pool. Python refuses work for any pool once the main
thread has ended.

**Fix.** Requests then run on the calling thread. That also covers other empty objects, and slow file systems.

**Test.** `test_exit_handler_completes_a_day_with_a_replaced_part`.

**Cost.** Such requests are serial; not measured.
