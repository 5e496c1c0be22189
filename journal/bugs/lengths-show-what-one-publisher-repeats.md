# Packet lengths show what one publisher's updates have in common
- State: open
- Kind: security
- Case: K26
- Found by: review
- Test: `TestNoLengthShowsWhetherAPublisherRepeatsItself` in `internal/base/packet`

[Publishers no longer shrink against each other](lengths-on-the-air-give-away-a-code.md). Within one, an update that repeats an earlier one takes less room, and that is all that compression is. Any padding that hid it
would give back what it saves. The manual says so, and `--no-compression` is for a site that wants the other choice.

**An argument that no fix is possible.** The third release promises that the same radios carry 6 to 30 times as many map and sensor updates, and sites are planned by that. Take two feeds whose updates have the same lengths and times: gauge readings, and random bytes.
If what is on the air shows nothing of what updates share, both take the same room. Random bytes cannot shrink, since n bits have 2^n values. So the readings do not either. No system keeps both, and the operator chooses.

| what was tried, on 5,000 readings of 95 bytes | packets |
| --- | --- |
| As it is | 12 |
| Each compressed only against itself, as under a publisher of its own. Lengths still show what repeats within an update. | 469 |
| Random bytes of that length, which is what any padding that hid everything must send | 464 |

**Padding to a few sizes was tried, and not kept.** It was to stay if it cost under 3%. [The patch](../lost/padded-packets.patch) pads the records of part-filled, compressed packets, and has the measurement: five real feeds,
each for 60 s on a small simulated ring. No live frame is added, since a packet takes a frame anyway. But history brings several short packets in a frame, so it slows as they grow.

| records padded to | packets' bytes at 2 and 20 updates/s | at 200 | all bytes on the air, at 200 |
| --- | --- | --- | --- |
| 64, 128, 256, 512 or 1,024 | +14 to 26% | +6.5 to 11% | +3.9 to 5.5% |
| A multiple of 256 | +88 to 134% | +4.6 to 10% | +2.8 to 4.1% |
| A multiple of 64 | +13 to 23% | +1.0 to 2.2% | up to 1.3% |
| A multiple of 16 | +3.6 to 5.2% | +0.3 to 0.5% | up to 0.3% |

At 2 updates a second the air is mostly heartbeats, and grew by 3% at most. At 20 it moved by anything from −17 to +30%, which was not traced. Only the finest steps are cheap, and they hide least. No steps stop a guesser,
who can lengthen a guess until it lies at the edge of one. The format has a flag for padding, so a later choice needs no new version.

**Why it is open.** A second reader found that the argument covers only padding of updates. Links are encrypted. If each sent frames of one size at one pace, and filled them with nothing when it had nothing to send, both
feeds would look the same on the air. The readings would still shrink, so the link would still carry more of them. That keeps both promises. It would keep every radio busy all day, which is a high price on batteries
and on a shared channel, and it was not built.

Another second reader agrees, and adds that the figures for padding change nothing in this: they give a price, and no proof. Steps of 64 bytes cost under 3% of the air at 200 updates a second, so the table does not rule them out. They would not close this bug.

**Why a quiet idle site does not rescue the argument.** A link need not be busy all day. It could send just the frames that the same updates would take uncompressed, as far as its rate allows, and fill what compression
frees with nothing or with later updates. The air would then show only raw lengths, an idle site would be quiet, and a full link would still carry more readings. So a better system exists, and the bug stays open.
It was not built because a feed that shrinks 6 to 31 times would take that many times the air and battery, where 3% was allowed. On a shared channel it would take that air from other links.

Pages of [the state](../../docs/design/state.md) count as one publisher here, whoever published their entries.
