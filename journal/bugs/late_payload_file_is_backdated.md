# A file that left after a pause was dated before it

**Found by** an independent tester (a model).

**How it showed.** A file left three days after its entry, and `delivered_at` was the entry's time.

**Cause.** A receipt has the time of its entries, also if it waited for a file.

**Fix.** A file has the time of its last journalled request, and each request with chunks has its own record. [The rules](../release-states.md) say when that is unknown.

**Test.** `test_late_file_has_the_time_of_its_last_request_or_none`. It fails without the fix.

**Cost.** A file's time is null until every replica's journal has been read, and in a bundle of 0.5.0. A failing upload adds a record for each attempt. A watch reads the journals after each new receipt.

**Review.** An independent reviewer (a model) found `test_stored_formats.py` as strict as before: it requires null exactly where the old time had no evidence.
