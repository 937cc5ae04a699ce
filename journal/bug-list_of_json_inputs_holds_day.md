# Further lists of inputs held their day back

**Found by.** An independent tester (a model).

**How it showed.** `inputs.sha256` had `/raw/outcomes.json` and `/raw/contracts.json`, beside `outcomes.jsonl`. Both commands refused the day, as they did
if the names had no directory, or started with the day's date. Version 0.3.0 released all three.

**Cause.** [The earlier fix](bug-list_of_inputs_holds_day.md) compared prefixes, so `.json` matched `.jsonl`, and it covers only names from another directory.

**Fix.** The format's suffix must match whole.

**Still open.** Names without a directory are those of a day that lost a part and converted the others. Names that start with the day's directory
are those of an exporter whose list arrived without its parts. Only the list's own name differs, which users choose freely, and a held day can be repaired,
unlike a partial release. No change was attempted.

**Test.** `test_input_with_the_stem_of_an_output_requires_no_other_input`, of which those two cases are expected to fail.

**Cost.** Not measured.
