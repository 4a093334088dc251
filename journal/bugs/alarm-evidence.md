# Gateways and audits missed an alarm

Independent tests with over a third of dishonest stake found this on real processes. After a fork, every producer and host had the alarm, but a gateway
whose upstreams had one head kept proving balances, and exported that branch. After an invalid block got a certificate, `audit` of the honest nodes passed.

## Cause

A node keeps the certificate that raised its alarm outside the chain that it serves, and sent it only to mesh peers. No HTTP route had it.

## Fix

`/v1/status` has the field `alarm`, with the reason and the certificates. Gateways and audits already read that route, so no message or stream was added.

| Reader | Action |
|---|---|
| A gateway | Passes the certificates to its tracker, which verifies them and raises its own alarm. `bucketchain_gateway_halted` then fires `BucketchainAlarm` |
| `audit` | Reports a verified conflict, or a certificate for a header with a fraud proof, as a violation. An alarm that it cannot verify makes it incomplete |
| `audit --follow` | Reads 8 random statuses a second, and records the same as findings. It logs a warning for an alarm that it cannot verify |

A claim alone stops no gateway, so one false upstream gains nothing. One false node can make `audit` incomplete until it is left out of `--endpoints`.

## Tests

`TestConflictInAnUpstreamsAlarmStopsTheGateway`, `TestForgedAlarmOfAnUpstreamHasNoEffect`, `TestBothAuditsVerifyTheEvidenceOfAnAlarm` and
`TestAlarmWithoutValidEvidenceMakesTheAuditIncomplete`.
