# An update of a register's directory moved the send time

**Found by.** An independent tester (a model).

**How it showed.** The temporary file of an atomic rename was in the `unit_register` directory at the refresh. The day was held back for one interval.

**Cause.** The refresh lists the register, which refuses a temporary name, and any error there held the day back.

**Fix.** If that listing fails, the day keeps the register that was read, with a warning. After a command of the owner, the error still holds the day back.

**Test.** `test_temporary_file_in_the_register_directory_does_not_move_the_send_time`.

**Cost.** It also kept a register that had changed, which was [fixed later](changed_register_is_ignored_beside_temporary_file.md).
