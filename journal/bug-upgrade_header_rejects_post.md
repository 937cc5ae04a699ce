# A POST with `Upgrade: h2c` gets status 400

**Found by.** An independent tester (a model).

**How it showed.** A POST that offers an upgrade to HTTP/2 gets 400, although a server may ignore the offer.

**Cause.** httptools ends such a request after its headers and raises `HttpParserUpgrade`, which `transport/http_message.py` treats as an invalid message.

**Fix.** Open; none was attempted. It needs the body to be framed outside that parser, or the head to be parsed again without the header, on the path of every request. A client can omit the header, as egressgate's own do.

**Test.** `test_server_ignores_the_upgrade_header_of_a_post` in `tests/unit/transport/test_http_framing.py` is expected to fail.

**Cost.** None.
