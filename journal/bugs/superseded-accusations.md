# Accusations of superseded headers outlived a migration

An independent test of recovery let producers misbehave above a migration's last block, where no host votes any more.

| Stored record | Effect after the migration |
|---|---|
| A double seal | Every restarted host refused the header of version 3 at that height, so the chain halted for good |
| A fraud proof | It no longer verified, so each new node muted the honest peers that offered it |

**Cause.** The conversion dropped only votes and void certificates above the last height.

**Fix.** `Chain.IsSuperseded` is the one rule: a header from before the migration whose height or number follows the last block. The records store deletes accusations of such headers at every start, which also repairs a node that an earlier build migrated.
`FindHeaderEpoch` refuses such a header with `ErrWrongEpoch`, so a node that has not migrated is neither believed nor muted.

**Safety.** A pool quorum's stop statements exclude a certificate for such a header, and hosts of version 3 sign none. So forgetting its double seal cannot let a host contradict a vote that counts. Double lists stay, because open lists keep their messages.

**Rejected.** Ignoring the evidence only in `HasDoubleSeal` leaves a record under the key that a real double seal of that height needs.

**Cost.** A migrated node reads its accusations twice at a start. The misbehavior above the last block is no longer on record.

**Tests.** `TestMigrationDropsOnlyTheAccusationsOfSupersededHeaders` and `TestAccusationOfASupersededHeaderIsIgnoredAndMutesNobody`.
