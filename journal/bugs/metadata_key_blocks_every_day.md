# An unrelated key under `metadata/` held back every day

**Found by.** An independent tester (a model).

**How it showed.** With the days under `data/`, the key `metadata//schema.json` failed the check for an Iceberg table. Version 0.3.0
released the days.

**Cause.** The client cannot list such a key, and a failed table check had become an error.

**Fix.** The listing is repeated from `metadata/0`, which follows empty and dot components, and precedes Iceberg's file names. Ignoring the
error would let one stray key hide a table.

**Test.** `test_invalid_key_under_metadata_does_not_decide_the_table_check`.

**Cost.** That listing is recursive. If it meets an invalid key too, such as one with a control character, the days are still refused, with
the key's name.
