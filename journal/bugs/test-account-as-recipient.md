# The wallet paid a public test key's address on a real network

**Found by** an independent test of the wallet.

**How it showed.** `--to-test-account 1` was refused, but the address that `wallet address --test-account 1` prints was paid, by `--to` or in a batch. Anyone can spend from it.

**Cause.** Only the flag was checked.

**Fix.** Outside a test network, both commands compare their recipients with the first 256 test accounts. An address does not show that it is one, so higher indexes and the libraries are not covered.

**Cost.** 256 key derivations for each command.

**Test.** `TestAddressOfATestAccountIsPaidOnlyOnATestNetwork`.
