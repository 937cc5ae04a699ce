# A reply that is not the node's own counts against its address

**Problem.** An independent tester (a model) put two load balancers behind one host name, and broke the first. With 502 or a wrong certificate there, every merge and audit exited with 75: the address was demoted, but those programs ask a witness once, and the demotion ended with the process. With 503 in JSON, 500, 404 or 522 nothing was demoted, and a release timed out after 60 s. The old rule listed three statuses, and took any JSON body for the node's.

**Rule.** `transport/address_failover.py` is inside the HTTP client, so no caller can omit it. A request goes to each address at most once, until a reply has the best evidence that its protocol offers:

| Request | Evidence |
| --- | --- |
| Signed | The signature. A relay lacks the key, and checks only that there is one |
| Unsigned | The request's content type, or the closed error body. 403 and 404 prove nothing, because a stale route leads to another node |
| `add-checkpoint` | Signature lines, a size, or the closed error body |
| Any | The header of a busy node, whose load a repeat would double |

If no reply qualifies, the most plausible one is returned, so a standard witness's 404 still names the cause. A failed handshake continues at the next address. A request whose caller does not hedge gets a hedge after half of its timeout.

**Rejected, without building them.**

- More statuses in the list: a balancer can also answer 200 with a page. That was a failed verification (exit code 1) for unsigned requests, and is now an outage.
- A retry in each caller, or in `run_call`: eight callers send single requests.
- Demoting at each bad reply, as before: a node that is down makes every address fail, which would restore the broken balancer's rank. An address is now demoted only when another succeeds.

**A wrong guess.** I first took a journal record to cover any number of repeats. It covers a stated count, so the client calls `Request.record_repeat` before each.

A try was at first recorded if an address had been used. An idle connection from before the host had a second address erased that fact when it failed, so the client now counts its tries.

**Diagnosis.** The failover hides a broken balancer, so `site doctor` probes each address by itself.

**Cost.** None for a host with one address. While a node is down, each request to it is sent once for each address. A signature is still verified once.

**Limits.** Through an outbound proxy, or behind one virtual address, the client cannot choose the balancer. A forged but well-formed reply to an unsigned request is not repeated; its caller's checks refuse it.
