# `genesis verify` did not check `peers.toml`

Found by reading. The assembler needs no trust, but it also writes `peers.toml`, which the chain ID does not cover. It could turn mesh hosts into leaves, misdirect connections, or pin its own hosts as the trusted uplinks of every leaf.

`genesis verify --peers FILE` now compares each address with the identity files of `--public`, and the pinned hosts with `--pinned`. It warns if `--public` is given without it.
The check has its own flag because operators edit that file when a node moves. It costs nothing. `TestSuccessorFromAnEarlierExportIsRefused` covers it.
