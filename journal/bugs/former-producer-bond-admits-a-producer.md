# A replaced producer's waiting bond admitted it as a producer

**Found by** a lead from a reading of the code, which the test below confirmed.

**Symptom.** A former producer whose node key had a waiting bond was among the admitted producers, and not among the hosts.

**Cause.** A member keeps the role of the last epoch that listed it, and a waiting bond is in no epoch.

**Fix.** A bond makes its key a host once no admitted epoch has it as a producer. Until then it stays one, since it may still have to sign.

**Test.** `TestReplacedProducerWithAWaitingBondIsAHost`.
