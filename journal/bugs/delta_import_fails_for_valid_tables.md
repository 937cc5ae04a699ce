# Valid tables were no longer imported

**Found by** an independent tester (a model).

**How it showed.** A local Delta Lake table with a space or an umlaut in its path, or a shallow clone, had a "missing" file. Columns named `maße` and `masse`, and window texts such as `2026-12-10-23.30.00` or `2026-12-10/23`, were refused. Release 0.5.0 imported them all.

**Cause.** The check of letter case cut the table's encoded URI from each decoded one, and folded names further than Delta Lake does. The list of suffixes without a time zone was too short.

**Fix.** The paths come from the table's log, and are opened from the store's root. Names are compared in lower case. The list has those suffixes.

**Test.** `integration/test_outcome_import.py`: `test_delta_files_are_found_at_any_path` and `test_text_suffix_without_a_time_zone_is_accepted`.

**Cost.** One more pass over the table's list of files.
