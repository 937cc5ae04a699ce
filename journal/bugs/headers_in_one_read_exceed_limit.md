# Headers in one read exceeded the limit

**Found by.** An independent tester (a model).

**How it showed.** A request with 70,000 bytes of headers was answered, although the limit is 64 KiB.

**Cause.** The size was checked after each read, and the end of a message had already reset the count.

**Fix.** The parser gets at most the bytes that the head may still have. A head of 65,536 bytes passes and one of 65,537 gets 400, however it is split.

**Test.** `test_header_limit_does_not_depend_on_read_sizes`.

**Cost.** A body is parsed in parts of at most 64 KiB; not measured. Clients share this code, so the limit is now exact for replies too.

**What remains.** The parser reports no offsets, so counting restarts only with the next part. A trailer, or a head that is pipelined behind a refused request, can have up to 128 KiB.
