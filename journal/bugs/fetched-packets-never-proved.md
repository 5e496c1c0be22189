# A reader of the state waited for ever for packets that had come
- State: fixed
- Kind: hang
- Case: none
- Found by: the campaign
- Test: `TestDigestsProveTheirWholeRunWhicheverPacketTheyCameFor` in `internal/protocol/ledger/glance`

In seed 296 a tablet fetched a page packet by packet. One set of digests proves a whole run, so it asked for only one. That came for packet 1064, of a run from 1052 to 1079.
The tablet went through the block once, from its end, and so proved only the packets up to 1064. It fetched nothing more for the others, since it had both them and their digests. So nothing made it look again.
The search for pages never ended, and the state was never exact. Readers of urgent updates get their packets in the same way.

It now goes through the block until no more can be proved. A packet that has come, and is still unproved after that, no longer counts on digests that are held.
