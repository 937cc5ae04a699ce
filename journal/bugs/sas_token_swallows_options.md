# A SAS token disabled the other options

**Found by.** An independent tester (a model).

**How it showed.** `tls_ca_file_path` had no effect beside a token.

**Cause.** The token took every option that was left, before the common ones were removed.

**Fix.** The common options are taken first.

**Test.** `test_sas_token_leaves_the_other_options_in_effect`.

**Cost.** None known; not measured.
