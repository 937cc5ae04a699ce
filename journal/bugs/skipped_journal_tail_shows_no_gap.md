# A copied send journal hid its last requests

**Found by.** An independent tester (a model).

**How it showed.** The last page of `send-journal` was unreadable, and the operator replaced the file with the documented `dd` copy. A `proven` audit without
warnings then said `not-sent` of a release that had left. The read error was injected; no failing device was tried.

**Cause.** The start took the zeroed page for a torn write and reused its sequence numbers, so the journal showed no gap.

**Fix.** A start skips sequence numbers if 4,096 consecutive zero bytes follow the last valid record, as it does for an unreadable page. The padding that `dd` adds is shorter.

**Test.** `test_copy_with_a_zeroed_last_page_reuses_no_sequence_number`.

**Cost.** A power loss that leaves that many zeros at the end of the file causes a `journal-gap` too, although no request was lost.
