# Calling the roll

The post could not tell who had an evacuation order. It needs two facts from each of 6,000 tablets, over 100 hops: that the order has arrived, and that somebody has seen it.
They must not delay the next order, must outlast a change of post, and no tablet may give them for another.

## The options

Only the last was built. The others' figures are arithmetic, for one order and 6,000 tablets, in messages of 1,200 bytes.

| design | into the post | on every link | why not |
| --- | --- | --- | --- |
| A [signed report](crews-answer.md) from each tablet | About 270 bytes each with certificate and signature, so 1,500 frames | 6,000 more updates, kept in every log for good | Every tablet pays for every other's receipt, and again for its acknowledgement. It alone would tell a new post about a tablet that has since died. |
| "Received up to N" in [the tablets' own reports](tablet-reports.md) | 3 more bytes in each, for ever | Nothing | Those reports are unsigned, so any relay could forge it. Their budget of 3,400 bytes a second on each of the post's four links lets each tablet report every 18 s. With a signature that would be 54 s. Acknowledgements are not a running number either. |
| Sets that merge on the way | 750 bytes for each list and link | Up to that | The cheapest by far, and any relay can set any bit. Signatures that merge need pairings, and new keys for every site. |
| A call, with signed receipts | 69 bytes each, so 353 frames | One frame | Five times the bytes, and a signature to check for each. Relays would also need certificates to gain anything from it. |
| A call, with receipts under a secret shared with the post | 13 bytes each, so 66 frames, and 41 back | One frame | Chosen. |

Asking, in place of telling, removed most of the cases. A new post asks again, so nothing is handed over. An old order is asked about when somebody wants to know.
A sensor that publishes hundreds of urgent updates a second costs one call in 8 s. A tablet does not search its log, since the call names the packets.

The price is that a post which restarts lists as missing a tablet that answered its last life, and has since been turned off. That errs on the safe side.

A receipt is confirmed from end to end, so a relay may forget anything and a site falls silent once all have answered. A bitmap in the call could confirm them too,
but each acknowledgement would then cost a frame on every link.

## Measured

[The figures](#later-figures) compare each run with one whose post never calls.
With 6,000 tablets, the median order took 0.60 s to reach 99% of them in both, and the post accepted 9,182 updates against 9,136.
Six of the seven orders were within 0.07 s of their twins. The last took 0.94 s against 0.61 s. That was not traced, and one pair of runs cannot tell it from chance.
A crowd on one channel was not measured.

On eight real nodes on loopback, all were listed 0.16 s after an order. One then acknowledged it behind a split, and was killed together with the post.
The spare had taken over and had the right lists 3.2 s later. It had that acknowledgement 1.2 s after the split healed.

## What went wrong

- The first call carried a term's nonce as one varint. The wire's reader refuses any above 2^56, so nobody answered. The new promise showed it at once.
- The takeover test passed when a restarted tablet forgot its acknowledgements. The checker learns of a new post from its updates, and that one had published none, so nobody counted as connected.
  The test now publishes after the takeover.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures recorded in commits 65b95bcb to 78fd6090.*

These are grids with links of 400 packets a second and 2% loss. For 16 s the post is offered 600 packets a second, with an order every 2 s, and half of the crews [acknowledge](../docs/operating/receipts.md) each.
Each figure is the range over the seven or eight orders of one simulated run, with `sim.Options{StandIn: true, UrgentEvery: 1200}`. Times count from an order's first delivery, and the lists are read once a second.

| Nodes | Hops | Every tablet listed | Order at 99% of the tablets | The same, with no roll call | Frames added |
| --- | --- | --- | --- | --- | --- |
| 400 | 28 | 0.9 to 1.9 s | 0.13 to 0.27 s | 0.13 to 0.32 s | 0.7% |
| 6,000 | 108 | 2.9 to 4.0 s | 0.54 to 0.94 s | 0.56 to 0.64 s | 0.9% |
