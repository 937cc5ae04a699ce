# A POST with `Upgrade: h2c` got status 400

**Found by.** An independent tester (a model).

**How it showed.** A POST that offers an upgrade to HTTP/2 got 400, although a server may ignore the offer.

**Cause.** httptools ends such a request after its headers and raises `HttpParserUpgrade`. So the handler got an empty body, and the connection closed.

**Fix.** The server gives a new parser the same head without `Upgrade`, and then the remaining bytes. So llhttp still does all the framing. The head is rebuilt from the list of fields,
because a dictionary would lose a repeated `Transfer-Encoding`. `curl --http2` and Java's `HttpClient` then got their bodies back from an echo server.
In 4,000 random draws of request fragments, no reply differed with and without the header.

**Test.** `test_server_ignores_the_upgrade_header_of_a_post` and `test_body_after_an_upgrade_header_is_never_parsed_as_a_request`.

**Cost.** Such a head is parsed twice, and every message's fields pass through a list. Not measured.
