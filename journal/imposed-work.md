# Dishonest hosts imposed work on others

These were documented limits without a reproduction. Tests on simulated time and on one send queue then showed them. None was shown on real processes, and none affects safety.

## Many origins displaced honest envelopes

| Queue | Cause | Test |
|---|---|---|
| A leaf's unverified envelopes | A link holds 16 MiB, and each origin may use 128 KiB. So 128 origins filled it, which is 30% of 427 hosts | `TestManyOriginsCannotFillAnHonestUplinksQueue` |
| An uplink's send queue to a slow leaf | It was first in, first out, and dropped new envelopes from 8 MiB on. Urgent ones also starved all bulk ones | `TestManyOriginsCannotDisplaceEnvelopesOnASlowLink` |

Both are now fair queues (`internal/p2p/fairqueue`). They serve the waiting origins at one rate in bytes, and a full one drops from the longest origin.
The send queue uses it only once 256 KiB wait, and then divides the link equally between waiting urgent envelopes and bulk frames.

With k flooding origins, an honest one keeps 1 / (k + 1) of the link and of the buffer. A dishonest uplink knows its leaves' addresses, and can still flood them outside the protocol.
Taking an envelope costs one pass over the waiting origins.

Serving one envelope of each origin in turn was built first. It admits the honest envelope, but behind a whole buffer of large ones, which takes 7 s at 10 Mbit/s.
