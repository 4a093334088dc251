# A gateway that is behind at an alarm cannot export the last valid block

Open. An independent test of the operator's tools stopped a gateway 3 s before a dishonest pool quorum made an invalid block final. At its next start it got the alarm, and stayed 9 blocks below the last valid one, which the producers still served.
`gateway export --number` of that block fails, and a successor refuses the older state because it would revert final blocks. The state must then come from a gateway that was current, or from a producer that has not committed the invalid block.

An alarm closes the gateway's loop, and the tracker accepts no further certificate. That is deliberate: a certificate proves nothing once the stake assumption has failed, and a gateway does not verify the signatures of transfers.
A fix needs a separate path that fetches only the ancestors of the alarm's block, by their parent hashes. It has not been built.
`TestKnownBugGatewayThatIsBehindAtAnAlarmNeverReachesTheLastValidBlock` shows it.
