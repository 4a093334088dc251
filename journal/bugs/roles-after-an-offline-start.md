# A client that opened offline could miss every producer

**Found by** reading the code, and then reproduced in a test.

**How it showed.** With over 64 endpoints, most of them hosts, reads failed at random for the life of a client that had opened without a network.

**Cause.** Only `Open` asked for the roles, and a call tries 64 endpoints.

**Fix.** A call with more candidates than that, of which none has stated the needed role, asks those again.

**Cost.** Such a call waits up to 1 s for the answers. Discoveries are at least 2 s apart.

**Test.** `TestClientThatOpenedOfflineFindsTheProducerAmongManyHosts`.
