# An upload fails above the documented 8 KiB/s

**Found by.** An independent tester (a model). Version 0.3.0 fails too.

**How it showed.** A part of 2 MiB timed out on a link of 12 KiB/s.

**Cause.** The upload shares the link with its two hedges, but its timeout assumes one copy.

**Fix.** The timeout allows three copies. Delaying the hedges was rejected: a lost upload of 2 MiB would wait 266 s instead of 18 s.

The same fix was undone once, because the tester's script still failed, with connections that broke after 31 s. Its relay caused that. It buffered 1.8 MB of each
connection and then kept its receive window closed, and the HTTP client sets `TCP_USER_TIMEOUT` to 30 s (seen with `strace`, `ss` and `nstat`).
Another independent tester (a model) replaced the relay with `tc`, at the same size and rate, and added a check of the stored part.
That script fails after 407 s without the fix, and passes after 480 s with it. A real proxy that accepts no byte for 30 s still breaks an attempt.

**Test.** `test_upload_timeout_allows_three_copies_at_the_documented_rate`. It covers only the timeout.

**Cost.** If a store accepts all three copies of 2 MiB and never answers, the error comes after 918 s instead of 406 s.

An independent tester (a model) agreed that the replacement script is as strict: version 0.3.0 fails it and passes its control, and the fix passes after 475 s.
