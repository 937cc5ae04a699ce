# A flush confirmed rows in a day that the gate would never release

**Found by.** An independent tester (a model).

**Symptom.** After a change from daily to weekly queries, a running trainer's flush succeeded, and wrote its rows to Wednesday's directory. Sunday's release lacked them. The reverse change kept writing to Sunday's.

**Cause.** An open sum was compared with the approved plan by its definition digests, which omit the cadence.

**Fix.** The comparison includes the cadence, so the client opens the right day's sum and learns which units that lacks.
That alone made every later `flush` of the client raise: it tracked lost units by their hashes, which depend on the window. Each reply now also has a unit ID that does not.

**Test.** `test_flush_confirms_no_row_in_the_directory_of_the_former_cadence`.

**Cost.** One more HMAC for each unit in a request. Speed was not measured.
