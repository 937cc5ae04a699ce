# A closed site could not audit once every witness had lost its disk

**Found by.** An independent tester (a model).

**How it showed.** The site had retired its gates. The witnesses got empty disks in turn, and the model log restarted. It then answered every audit and pull with "may have missed a revocation", for good.

**Cause.** A restarted shard or model log [asks the witnesses](restored_vendor_serves_revoked_key.md) before a key's first read. If they have lost the log, it waits for the gate to send it again, and this site has no gate.

**Fix.** If the witnesses answer that they lack the log, and the site's shard says that it is closed or removed, the key is served. Silent witnesses still prove nothing.

**Test.** `simulation/test_retired_sites.py`. It failed without the fix.

**Cost.** A key that was revoked after the closure reads again if the witnesses lose the log and the vendor's services are restored to before that revocation, until a gate or `vendor confirm-rosters` repeats it.
