# A delivery that a later one overtook could receipt a file that one replica held

**Found by.** An independent tester (a model), who reviewed the delivery without an exchange of sizes. No release had that shortcut.

**How it showed.** A log's first file was on one replica of three. That replica took the next night's leaves, and a third night's before it had replied. Its reply had a receipt for the first night.

**Cause.** The shortcut needs an earlier receipt only if earlier leaves have files. It decided that by comparing the replica's present missing files with the file count of the confirmed, older state. The third night's file made them equal.

**Fix.** It reads the file count of the state before the delivery.

**Test.** `test_first_file_needs_a_majority_if_a_later_delivery_overtakes_the_reply`. It failed without the fix.

**Cost.** None.
