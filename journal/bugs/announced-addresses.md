# A bonded host could direct the pool's handshakes at any address

The design of [address gossip](../address-gossip.md) recorded this limit. Every node dialed whatever a host announced, including its own loopback and private ranges, every 1 to 2 minutes forever.

## Fix

- The dialer checks each IP address after name resolution, so a name cannot hide one. Outside a test network, one that is not public needs `allowed_announced_ranges`. The address book is the operator's own, and is not checked. Later producers in a seed's book are, because the seed took them from announcements.
- The delay between dials of an unproven address doubles up to a day: about 30 dials in the first week, in place of 6,700. A proven name that resolves to another IP address is unproven there.
- The delay stays within 2 minutes for a producer, and while the node has no connection. So each leaf finds a producer soon after an outage, and a leaf that was offline finds its hosts.

**Rejected.** Dropping such records in gossip, because nodes with different settings would then compute different uplinks. Resetting the delay for a new address, which a host can announce every minute.

**Cost.** A private network that uses `public_address` needs the new key on every node. Leaves dial a corrected address up to as long after the correction as it was wrong.

**Limit.** A successful handshake resets the delay. So a host that keeps alternating between its own address and a third party's gets about 12 dials from each of its leaves for each change.

Tests: `TestAnnouncedLoopbackAddressIsDialedOnlyIfItsRangeIsAllowed`, `TestOnlyAddressesOfPublicHostsArePublic`, `TestDialsOfAnEndpointThatNeverAuthenticatesAreBounded`.
