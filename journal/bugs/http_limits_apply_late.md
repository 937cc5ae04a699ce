# Two HTTP limits applied late

**Found by.** Independent testers (models), as leads.

**How it showed.** The server accepted a trailer of 70,000 bytes, and such a head behind a refused request, although headers have a limit of 64 KiB. It invited and stored a signed JSON body of over 2 MiB before it refused it.

**Cause.** The parser reports no offsets, so the count of header bytes omitted those in the read that ended the preceding body. The JSON limit was a check of the admission, which runs after the body has arrived.

**Fix.** The path and the fields are also measured when they are complete. The router states the JSON limit with the request's head, for every signed endpoint.

**Test.** `test_header_limit_covers_fields_in_the_read_of_an_earlier_part` and `test_signed_json_beyond_its_limit_is_refused_before_its_body` fail without the fix.
`tests/integration/test_fuzzed_http.py` sends seeded framing and headers to each role's real process. It found no further bug.

**Cost.** One sum over each request's header fields. The refusal of an oversized JSON body is unsigned, as that of any oversized body is.
