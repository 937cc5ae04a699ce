# A UTF-16 marker passed for an empty one

**Found by.** An independent tester (a model).

**How it showed.** `release` sent a day that lacked a listed part, because `_SUCCESS` was in UTF-16, as after `>` in Windows PowerShell.

**Cause.** `read_listed_marker` searched the bytes for ASCII field names, and took any other file for another tool's marker.

**Fix.** The search ignores zero bytes. The parser then refuses the marker, as it does for `releaser serve`, and its message names UTF-8.

**Test.** `test_marker_in_another_encoding_is_refused`.

**Cost.** Such a marker must be rewritten in UTF-8.
