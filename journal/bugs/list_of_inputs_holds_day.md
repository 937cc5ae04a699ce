# A list of an exporter's inputs held its day back

**Found by.** An independent tester (a model).

**How it showed.** `inputs.sha256` had `/raw/outcomes.csv` and `/raw/contracts.csv`, beside `outcomes.jsonl`. Both commands refused the day. Version 0.3.0 released it.

**Cause.** The output passed for a conversion of the first input, so the second was a missing part.

**Fix.** Unless it is named like `SHA256SUMS`, a list from another directory requires no file if its only matches are in another format.

**Still open.** If an input has the very name of an output, the directory is that of a damaged copy from a staging directory, and is refused,
unless [the list is named as one of inputs](list_of_json_inputs_holds_day.md).

**Test.** `test_list_of_the_exporters_inputs_is_ignored`, whose case with an equal name in `raw.md5` is expected to fail.
`test_missing_part_of_a_staged_list_is_refused_if_the_others_were_converted` is expected to fail.

**Cost.** Such a list no longer shows a missing part if all other parts were converted after it was written.
