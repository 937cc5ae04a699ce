# A slow uplink multiplied a delivery

**Found by.** An independent tester (a model).

**Symptom.** After a fast delivery, an upload of 11 s on a shared link of 400 kbit/s got 15 to 26 hedges, and took from 44 s to over 60 s.

**Cause.** Each attempt was judged alone. Copies share the link, so each made the others slow or lost, which started further copies.

**Fix.** A call that has a transfer and one spare attempt starts no other while they together move 20 kB/s. New bytes earn at most 3 s. The script has
one hedge, and delivers in 20.6 s.

**Test.** `test_upload_that_used_to_be_faster_gets_one_copy`.

**Cost.** If a transfer and its copy both stop, the third attempt starts up to 3 s later. Two slow paths that together have 20 kB/s hide a fast third one
for that call. Below that rate, copies still multiply.
