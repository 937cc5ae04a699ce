# Totals describe the files as they are when the day is sent

**Problem.** Totals wait in memory for up to 30 minutes. A part that arrived after `_SUCCESS`, 10 s before the send time, was lost without a
warning. After a pause, a deletion of the day and a resume, the day was sent from memory. Days that passed `catch_up_days` vanished.
`OutcomeWriter("s3://...")` wrote raw rows to a local directory named `s3:`.

## The scheduler

| Question | Options | Choice |
| --- | --- | --- |
| When to list again | At the send time; at an offset before it | 5 s before, plus twice the first listing's time. At the send time, the number of files would move the request. A listing that overruns waits for a later send time |
| A pause within those 5 s | Drop the totals after any owner command; list once more | List once more. The ledger is read 1 s before the send time. Dropping would cost an hour for a command that changed no file |
| How to see a change after sending | Compare modification times with the release's time; remember the listing | Remember it. Copies keep modification times, and the releaser cannot read a release's time |
| One digest for the day, or one for each file | | For each file, 15 bytes each. Retention jobs delete sent files one by one, which must not alert |
| How to find expired days | Remember the days that waited; look at the directories | The directories, back to the owner's look-back. That also finds the days of a long downtime |
| A register of units that changes while totals wait | Drop the totals; keep the register from the start of reading | Keep it. Dropping was tried: an hourly export then held every day back, and adding one contract moved the send time |
| A day with a release of only some queries | Send the rest; report it | Report it. The files may have changed or been deleted since, which would pair a sum with the count of other rows. The ledger does not say which plan a day had, so the releaser records each unreleased day's queries, and a later plan raises no alert |

## The marker's list

| Question | Options | Choice |
| --- | --- | --- |
| What it lists | Names; names and sizes; versions | Names. A copy changes versions. With sizes, repairing a malformed file would hold its day back for ever, and so would a named retry that overlaps the completion. Parts detect their own truncation |
| Its format version | 2; an optional field of 1 | A field. A releaser of 0.2.0 refuses format 2, and agents are upgraded separately |
| A list above the 1 MiB that 0.2.0 reads, from about 25,000 parts | A second file; a padded head | A padded head. A second file needs a name that 0.2.0 ignores, and copy tools skip such names too |
| A file that is not listed | Read it; leave it out; refuse the day | Leave out a part, because its writer was told so and may write the rows to a later day. Refuse any other file, because nobody was told |

## Writing to a store

The first design was: upload the part, then succeed if there is no marker yet or the marker lists the part. It loses a part that is uploaded
and checked between the listing of `mark_complete` and its marker. So a pending marker precedes the listing. A writer that sees it could
wait for the marker, but would wait for ever after a crash, so it finishes the completion itself, and create-if-absent picks one list.
An unnamed part costs one upload and three lookups. The test runs a whole write before each store operation of a completion, and the reverse.
