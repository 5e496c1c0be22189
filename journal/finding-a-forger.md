# Finding a forger

## The problem

Packets are mixed and relayed before they are [verified](blocks-verify-alone.md). One false symbol spoils every mixture made from it,
and honest nodes pass those on. So a failed block names nobody, and fetching it again the same way fails again. Honest links must
still get the stream through, the forger must be named, and an honest node must never be: the operator revokes on that word.

## Options

| way | verdict |
| --- | --- |
| Homomorphic signatures, so that each mixture verifies alone | Not built. They need a large field, and public-key work on every frame. |
| Relay only what is verified | Not built. Every hop would wait for a signature, with no forger about. |
| Keep each symbol, and check it against the true block later | Not built. It finds who passed a false symbol on, and honest nodes do that. |
| After a failure, take each block from one neighbour who vouches that it has verified it | Built. It costs nothing until a block fails. |

## How honest nodes were accused

| version | what went wrong | cure |
| --- | --- | --- |
| Remember the suppliers of the last block handed to the store | The next block was handed over before the failed one's suppliers were read. | Hand over nothing until a failure is dealt with. |
| Count suppliers by port | A banned forger's rows outlived its link. The neighbour that finished the block was the only suspect left. | A block carries its origin, which lives and dies with its rows. |
| Vouch from the block in memory | The post was accused in 3 of 96 runs. It had taken a forged packet ahead of time, and kept that row when it made the real one. | Vouch from a copy of the store's verified packets. Drop received rows when the store gains a block another way. |

Reading found three more ways. The store checks lazily, so the block that fails may be the other lane's. A port may have a new owner.
A row can be false in its end mark alone, which no signature covers, and then spoils mixtures made from a block that verified.

Two rules now close them all. A vouched mixture is made from verified packets only and with no template, so it is true whenever it
arrives, and stale flags or reports do not matter. A neighbour is convicted only if it vouched for every unverified row of every block
that the store may have been checking.

## How the stream was stopped

The measure is the most seconds that any honest node is behind the offers, in a minute with a forger that never stops. The runs are
`TestOnAnySiteTheStreamGetsPastForgersAndNobodyElseIsNamed`; the first row is from 200-byte updates.

| cause | cure | before | after |
| --- | --- | --- | --- |
| Junk that mixes in packets not yet made never decodes, and swells the rank so that nobody is asked. | Drop it after 1.5 s and turn wary. With that came dropping a stalled supplier's rows, and asking it last; they were not measured apart. | 38 | 9 |
| A packet of an impossible length reset the scheduler, but was not counted as forged. Honest nodes passed the false rows back and forth, resetting six times a second. | Count it. | 53 | 8.7 |
| A link put off a wary peer's request at its quota, 48 of 64, and the peer gave it up as stalled. | No quota for a wary peer. | 11.8 | 3.6 |

With all three, on 25 seeds of six forgeries on each site, nobody honest was accused in 900 runs:

| site | updates a second | worst lag | named, of 125 that forge what they vouch for |
| --- | --- | --- | --- |
| Two honest links of 80 into a district | 100 | 3.7 | 125 |
| Grid of 25 | 100 | 4.9 | 125 |
| The same, with two forgers | 100 | 4.5 | 125 |
| Ring of 12 | 100 | 4.4 | 125 |
| Grid of 16 | 3 | 6.7 | 88 |
| Ring of 6 | 0.5 | 3.0 | 56 |

On the slow streams, a forger of one frame in 50 has few frames to spoil, and junk that never decodes proves nothing.

The 1.5 s rule can fire with no forger, if data has outrun word of the head and then stops. It did so 7 times in 150 runs of the fault
campaign, which all passed. That costs a spell of wariness and accuses nobody.

`TestHonestLinksGetTheStreamPastAForgerThatNeverStops` allows a second's lag at one instant, 40 s in. With `-forgery-seeds 100` it
misses that in 23 of 400 runs, with 1,842 to 1,897 updates for 1,900, and accuses nobody honest. The likely cause, not traced, is that
the forger's ban has just ended: its neighbours trust it again until a block fails. Coming out of a ban wary would be the thing to try.

## Wrong guesses

- That stale flags and symbols in flight were the danger. Every false accusation came from a node's own bookkeeping.
- That one site of seven nodes was test enough. The post was accused only on the grid.
- That updates of 200 bytes load a link. A backlog of them packs five to a packet, which hid the quota's stall. For the same reason
  two links of 80 owe nearly all of 1,000 such updates in 5 s, and not the 500 that a test once asked.

## What is not named

One that forges only what it does not vouch for. To its neighbours it is an honest node passing on another's forgery, and it can claim
to have been fooled too. Telling them apart needs proof of what each node was sent, which is a signature on every frame. Counting
failures by neighbour would accuse the honest node next in line. It held nobody back by more than 3.7 s in the runs above.
