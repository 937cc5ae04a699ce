# Most gates chose the same shard replica

**Found by.** Two nights of `releaser serve`, in which 84% and 94% of the gates preferred one replica. An independent tester (a model) reproduced a sufficient cause in a unit test; the nights were not traced or repeated.

**How it showed.** If one host's witness replied over 50 ms before both others, all of 300 gates chose that host's shard replica.

**Cause.** A host lagged if it replied 50 ms after the first one, so all but one could lag. The sites of a burst see the same first host.

**Fix.** The faster half of the replies never lags. That host then gets half of the gates.

**Test.** `test_fleet_does_not_converge_on_the_host_whose_witness_replies_first`.

**Cost.** If two of three hosts are slow, gates avoid only the slower one.
