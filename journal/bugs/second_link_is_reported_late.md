# A second link to a released file was reported as a late file

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** A day had two links to one file, and a manual release named one. `releaser serve` reported the day as changed. 0.3.0 reported neither that nor a real late file.

**Cause.** The record had only the named path, and the day's listing has both.

**Fix.** The record also has each other path in the day that leads to a file of the release, with the version that was read.

**Test.** `test_second_link_to_a_manually_released_file_is_not_a_late_file`.

**Cost.** A manual release of a scheduled local day lists its directory once more. Not measured.
