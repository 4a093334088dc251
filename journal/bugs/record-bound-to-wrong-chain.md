# A start with a damaged genesis blocked every later start

An independent test of the operator's tools started a new host with one changed bit in `genesis.json`. After the documented repair, the host
exited at every start, because its signing record belonged to "another chain".

`keys new` creates the record before a genesis exists, and opening it wrote the chain ID at once. The first change writes it now, in the same sync.
Every signature follows a change, so a record that has signed is always bound. A host with a wrong genesis reaches no peer, and so changes nothing.

`TestStartWithAWrongGenesisDoesNotBindANewRecord` shows it.
