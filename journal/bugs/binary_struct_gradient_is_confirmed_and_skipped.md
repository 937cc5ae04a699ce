# `write_table` confirmed declared tensors that were binary or text

**Found by.** An independent tester (a model).

**How it showed.** A column of type `struct<weight: binary>` was confirmed, and the day was sent as noise, with an alert. So was one whose member was JSON text, which `write_rows` sums.

**Cause.** The check of shapes saw only Arrow columns and members with numbers.

**Fix.** It also sees the binary cells and members of a declared column, and refuses them [as in rows](json_bytes_gradient_is_refused.md).

**Open.** Members that are JSON text are still confirmed and skipped. Parsing them needs a change to the readers, which was not attempted.

**Test.** `test_writer_refuses_a_table_whose_declared_tensors_are_binary`, which fails without the fix. `test_declared_struct_members_that_are_json_text_are_summed` is expected to fail.

**Cost.** None.

**Closed in 0.7.0.** The writer decodes JSON text in a declared column. See [the producer's check](../producer-checks.md).
