# The audits accused honest nodes, and dropped findings

Independent tests of the operator's tools found these on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `audit` reported a violation for each void height when no host's API was reachable | Only a host's proof counted, and no answer counted as no proof | The absence is a violation only if every endpoint answered and one is a host. Otherwise any node's proof counts, and without one the audit is incomplete |
| `audit --follow` logged one of four fraud proofs, and marked the others as seen | The limit of one finding a second also applied to findings with a height | Each finding with a height is logged once. An invalid final block now has one too |
| `audit --follow` accused a gateway that still served the predecessor | A block or record was verified before the endpoint's chain was known | A stream starts with that check. A block with an unexpected header is judged by the endpoint's own certificate, which also turns the other side of a fork into a conflict |
| `audit --follow` accused a producer whose proxy truncated one block | Bytes that did not decode counted as misconduct | Only an answer that decodes and fails verification counts |
| By reading: a proxy's JSON error page with status 200 was an invalid certificate, or an empty list of proofs | JSON decoding accepts any object | An answer without its required field is missing data |

Counting any node's proof in every case was rejected, because the audit of a fully reachable network should still show that hosts keep the proofs.

The tests are in `internal/tools/audit/accusation_test.go`.
