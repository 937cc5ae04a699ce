# A release that did not fit stopped a majority of the gate

**Found by.** An independent tester (a model).

**How it showed.** On disks of 6 MiB, the third release of 2.4 MB stopped two replicas. Their partial files took the last block, so each restart
failed.

**Cause.** Nothing checked the free space before a file's write, and a failed write stops the node.

**Fix.** `PayloadStore` writes no chunk unless the rest of its file fits with a margin for the log, in any role. Before it draws noise, the leader
asks its followers for their space (`signedlog/file_space.py`). If no majority has it, the request ends with 75 and names the members, and later
requests go on. If only the leader lacks it, a follower takes over, as it did when that leader crashed.

**Test.** `tests/unit/gate/test_file_space.py`; all five cases fail without the fix.

**Changed check.** The new round trip shifted the ranges of `test_upload_resumes_after_a_fault_at_nine_tenths`, so its fault came after the last request, and its own guard failed. The fault now comes before the last range, at 88% of the file.

**Cost.** One round trip between replicas for each release with a file, and one `statvfs` for each written range. The small queries of a refused
request wait with it. Files leave 512 KiB free, or an eighth of their size.

**Review.** An independent reviewer (a model) found the changed test as strict as before: its guard and its bound of 1.25 times the file are
unchanged, and an upload that starts again still exceeds that.

**Review of a changed check.** An independent reviewer (a model) found the upload's fault at 87.5% as strict as at 90%, since a restarted upload still exceeds the unchanged limit of 125%.
