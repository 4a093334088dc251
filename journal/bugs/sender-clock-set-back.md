# After its clock was set back, a Go sender signed an expired transfer

**Found by** an independent test of the clients, which set a wallet process's clock back 3 minutes and paid again after 130 s.

**Cause.** The age of the last proof came from the wall clock alone. A small negative age counted as recent, and added no blocks to the estimate.

**Fix.** The age is the longer of the monotonic and the wall clock's, as in TypeScript.

**Test.** Only the finder's script on real processes shows it. A Go test cannot step the wall clock apart from the monotonic one.
