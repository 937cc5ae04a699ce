# Further lists of inputs held their day back

**Found by.** An independent tester (a model).

**How it showed.** `inputs.sha256` had `/raw/outcomes.json` and `/raw/contracts.json`, beside `outcomes.jsonl`. Both commands refused the day, as they did
if the names had no directory, or started with the day's date. Version 0.3.0 released all three.

**Cause.** [The earlier fix](list_of_inputs_holds_day.md) compared prefixes, so `.json` matched `.jsonl`, and it covers only names from another directory.

**Fix.** The format's suffix must match whole. In the other cases, only the list's own name differs from a day that lost a part. So a list with the word
`input` or `inputs` in its name is ignored, as in 0.3.0, unless it has the path of an outcome file.

**Failed attempt.** Requiring files only of a list with an exact match needs no name, and passed those two cases. But it cannot refuse a day in which one
exporter's list arrived without its parts. A held day can be repaired, unlike a partial release.

**Still open.** A list of inputs under another name. No rule exists: its directory equals, in names and bytes, one that lost a part.

**Test.** `test_input_with_the_stem_of_an_output_requires_no_other_input`, of which two cases with `raw.md5` are expected to fail, and
`test_list_named_inputs_covers_the_outcome_files_that_it_names`. An independent tester (a model) agreed that each earlier expected failure remains with `raw.md5`.

**Cost.** A list of outputs that is named `inputs.sha256`, and was written in a staging directory, is not verified. Speed was not measured.
