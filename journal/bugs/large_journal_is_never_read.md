# A long journal was never read on a slow link

**Found by.** An independent tester (a model).

**How it showed.** At 2 Mbit/s, after 100 releases, every audit reconciled no request and warned that the leader gave no reply.

**Cause.** The followers' empty pages formed the quorum, and the leader's page then got only a straggler's time.

**Fix.** A straggler's download extends that time for as long as it makes progress.

**Test.** `tests/unit/transport/test_calls.py`: `test_straggler_whose_download_makes_progress_adds_its_answer`.

**Cost.** Such an audit takes as long as the download.
