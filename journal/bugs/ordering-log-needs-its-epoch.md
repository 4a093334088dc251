# The repair of a snapshot discarded an intact ordering log

A design review found it, and an independent test of the epochs showed it on processes. After a change of producers, moving `segments/` away made the newcomer, and each founder whose index had changed, rename `ordering.log` as foreign and forget its lock.

The log was authenticated against the stored epochs, which are in `segments/`. A producer now verifies its own messages with its own key. A decision's quorum is checked against the epochs only in a log without any own message, which holds no lock. The signed bytes include the chain ID, so a log of another chain or producer is still refused. Writing the key into the log would have changed its format for no gain.

`TestLogOfALaterProducerSurvivesTheLossOfItsEpochs` shows it.
