# Light client and load generator

These choices were made by argument. Their alternatives were not built or timed, except where a figure is given.

**The nonce when producers refuse reads.** Guessing 0 is fast, but after a wrong guess no proof can show that the transfer
did not execute, so the payment could never be retried safely. The sender instead lists a transfer with nonce 2^64 - 1,
which cannot execute, and reads its account from the host. That takes about 5 blocks, once for each key and store.

**A key that `wallet new` made.** Its nonce is 0, so its first censored payment need not wait for that read. A flag in the
key file would return with every restored backup, and `wallet new` does not know the state directory. The statement is
therefore an empty file beside the key, and deleting it is the claim: only one `send` can. On a default
devnet on a shared machine, with only the hosts as `--endpoints`, `wallet send` had its list after 1.0 s with the file and
after 3.8 to 4.9 s without it (three keys each, about 0.9 s of key decryption included).

**States.** Pending, listed, final, failed, expired and halted do not cover a nonce that is used while its receipt is
hidden. Calling that expired would make a wallet pay twice, so `unresolved` and `replaced` exist.

**Three hosts for one transfer.** Under censorship only a host that was asked serves the receipt, and a later listing
yields only a skipped result. With 30% of hosts faulty, three independent choices are all faulty 2.7% of the time.

**Starting nonces in bench.** One proof for each sender grows with the run, and reading blocks grows with the chain's age
and fails after pruning. `bench` estimates both costs and takes the lower. The factor of 50 between them is an estimate.

**Resending after the timeout.** Dropping a timed-out transfer leaves a nonce gap that blocks a busy sender for the rest
of the run. It is resent with backoff and still counted as timed out. Signing it again would change its bytes.
