# A binary unit with the bytes of an escape counted twice

**Found by** an independent tester (a model).

**How it showed.** A UUID with the bytes of `\x2C` was two units in a table part and a row part.

**Cause.** Escapes were decoded inside bytes that are no text.

**Fix.** Only UTF-8 that is no binary UUID is decoded.

**Test.** `test_table_paths.py`, unit kind `bytes`, and `test_bytes_that_look_like_text_are_one_unit_on_every_path`.

**Cost.** None.
