# The manual's backup of a directory did not exclude a renewal

**Found by.** An independent tester (a model).

**How it showed.** The archive had the certificates of two authorities.

**Cause.** A directory has two locks, and each command of the manual took one.

**Fix.** Both commands take both, in the order of a roster change. The reproduction has the manual's lock files as a constant, which its docstring
says to change, so it ran as a copy with both.

**Test.** `integration/test_backups.py`: `test_manuals_backup_of_a_directory_holds_every_lock`.

**Cost.** Scripts that copied the commands need the second lock.

**Review.** An independent reviewer (a model) found the adapted script as strict as the original, since only its constant changed, to the manual's two locks.
