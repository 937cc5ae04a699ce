# A replaced replica's certificate was served

**Found by.** An independent tester (a model).

**How it showed.** It got 200 from `/v1/roster` and `/v1/delivery`.

**Cause.** The check knew the serials of client roles, but not those of replicas.

**Fix.** It also compares a replica's serial with the roster.

**Test.** `unit/gate/test_access.py`: `test_certificate_of_a_replaced_replica_is_refused`.

**Cost.** None.
