# Two headers evicted each other without end

**Found by** the full CI, by chance. A new rule had masked the planted bug `epochs_can_be_rushed`, so all 3,000 seeds ran, and seed 2,141 grew to 45 GB.

**Cause.** Since the open heights keep their blocks, equivocating producers can leave a host one position for later heights. Two such headers took it in turn, and each opening requested its inputs, whose answers opened it again.

**Fix.** A header outside the open heights evicts only a block that has been open for 100 ms. Refusing a header is message loss, and the open heights' rule is unchanged.

**Test.** `TestEquivocatedLaterHeadersCauseNoRequestStorm`: 27,337 messages with the fix; without it the seed passed 1,000,000, where the test stopped delivery.

Two planted bugs needed changes that nobody else has checked: `epochs_can_be_rushed` now also removes the new rule, and the stand-in certificate of `vote_before_parent_certificate` has a bitmap, without which seed 0 panicked first.
