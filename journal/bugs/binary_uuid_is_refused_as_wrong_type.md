# A binary UUID that is also UTF-8 was refused

**Found by** an independent tester (a model).

**How it showed.** With `unit_type = "uuid"`, about one random UUID in 77,000 was `wrong_type_unit`.

**Cause.** Only `binary(16)` was known to be bytes. Any other 16 bytes of UTF-8 were taken for text.

**Fix.** Under that type, 16 bytes are a UUID if their column is binary, if they came from escapes, or if they have a control character or a standard UUID's version and variant. The last two cover `write_rows`, which spells UTF-8 as text. There, 16 printable bytes without those bits are still refused, as the same string is.

**Test.** `test_table_paths.py`, unit kind `uuid-bytes`, and `test_only_a_binary_cell_of_16_letters_is_a_uuid`.

**Cost.** None.
