# The bytes of a frame

## The problem

Where [air time is paid by the byte](air-time-by-the-byte.md), a link of R frames a second carries R × 1,400 bytes, and the scheduler
already filled it. So the [comparison with the peers](peers-compared.md) could only gain from shorter frames. A peer's update costs
about 1,060 bytes, and ours cost 1,200 to 1,270.

Figures are from the four first sites of `bench/sites`, flat out with `byte_share: 1`: every frame decoded from 50 to 90 s, and the
updates accepted in that time. Each is one run, whose rate is good to about half a percent.

| Mean bytes of a frame with a mixture, on `spread` | Before | After |
| --- | --- | --- |
| The update | 1,024 | 1,024 |
| The packet's header: flags, term, number, length, publisher, counter | 37 | 10 |
| The signature, or the longest share of one | 64 | 13 |
| Length and padding | 27 | 1 |
| Coefficients, with their count | 50 | 27 |
| The block's index and the mark | 3 | 3 |
| The seal | 18 | 18 |
| The frame's flags, ack, pulse, report and messages | 15 | 15 |
| In all | 1,238 | 1,111 |

The totals and the last row are measured. The rows between are split by arithmetic, and by the runs below.

## What each cut gains

Updates a second, with one cut at a time taken back out.

| | bridges | mixed | spread | tight | Bytes that the cut saves | Its gain |
| --- | --- | --- | --- | --- | --- | --- |
| **All four** | 447 | 404 | 795 | 365 | | |
| Signatures whole | 430 | 387 | 762 | 349 | 42 to 52 | 4.3% |
| Every coefficient listed | 427 | 384 | 759 | 357 | 22 to 27 | 4.2% |
| No template | 436 | 394 | 775 | 352 | 27 to 30 | 2.9% |
| Padded to 32 bytes | 439 | 395 | 778 | 358 | 17 to 19 | 2.0% |
| None of them | 395 | 355 | 690 | 328 | 121 to 127 | 13.4% |

Seeds gain twice what their mean says, probably because they save most where it counts: a node just before a cut holds nearly
all that the post has made.

Where all frames cost the same, nothing changes. On 40 sites of every shape and radio, without the cuts and with them, the mean
share was 0.947 and 0.948, the median p99 1.87 s both times, and the frames a delivery 1.21 both times.

**Shares of a signature.** A mixture is as long as its longest packet, so the one signed packet in ten lengthened all. The post
signs a batch when it has all of it, so each packet can carry an equal part. Nothing waits longer, since a batch could only ever be
verified at its end. It is in the stored packet, so the scheduler knows nothing of it, and packets of version 1 hash as they did.
A term can end within a batch, and its shares then belong to no signature. The next signature covers them, or a forger could change them.

**Seeds.** I expected them to help only a node that holds plain packets, which in a full mesh is little more than the post. But any node may choose
freely the coefficient of each row that it holds, and one pass of its usual reduction finds the mixture that has them. Only the
coefficients of its gaps must travel. Mixtures had 39 to 62 coefficients, of which 5 to 32 were gaps.

The first version broke `TestALoop`. The old mixtures gave every row a factor that was not 0, so one mixture always passed on one gain.
With seeds the factors follow from the coefficients, and one hop in 256 passed on nothing. A seed that leaves out the newest row is now drawn again.

**Templates.** If all of a mixture's packets have the same byte in some place, the mixture has that byte times the sum of its
coefficients. Both ends take the bytes to expect from the first packet of a block that both have verified. With several
publishers only the term is left out, which saves 10 bytes and not 28.

## What lost

| Option | Why not |
| --- | --- |
| A report beside data every 8 or 32 gains, and not every one | Frames were 8 and 11 bytes shorter, with the acks that ride along, and the rate moved by −0.1% and +0.1%. Fresh reports seem to pay for themselves. |
| One stretch of listed coefficients in place of a bit for each gap | Simpler, but the stretch was 12 to 34 bytes where mask and gaps were 10 to 40: longer on three sites of four. |
| A seed of two bytes | By arithmetic, one block in 30 would bring a node the same mixture twice. |
| Signing only at a block's end | Witnesses need a signature, so acceptance would wait up to 64 packets. Not built. |
| Signatures as messages beside the data | Each link would carry all 30 a second: 26 bytes a frame on `tight`. Not built. |
| Shares on the wire only | A node that reloads half a batch from its log could not rebuild its rows. Not built. |
| Batches that end with their block | A block's edge cuts a batch short, and its shares are long: 12 to 22 bytes where whole batches would need 4 to 7. It would gain about 1%, for [more syncs](batches-and-rounds.md). Not built. |
| Each header against the one before it | The block's first packet keeps its whole header, and lengthens every mixture. |
| A template that each link agrees on | It needs acks and generations, and a mismatch would read as a forgery. |
| A shorter tag on the seal | 8 bytes, for a weaker cipher. |

## A fault that this exposed

A test of forgery began to fail, and to pass again, with any change to the mixtures' draws. A packet forged for a block far ahead had spread, and
stalled the mesh for 1.5 s when the stream got there, 24 s after its forger had stopped. I first blamed the end of a wary spell. Nodes now refuse blocks
that lie over 3 s past the post's head. Of 30 seeds, 6 stalled before and none does now.

## The processor

Taking in a full mixture and making another (`BenchmarkRelay`) costs about 2.2 µs with GFNI and 4 to 7 with AVX2 alone, on a busy EPYC.
Seeds added about 0.3 µs. Rows are still rounded up to 32 bytes in memory, since the library takes any rest a byte at a time.
For arm64 the tests pass under QEMU, and 87% of the time is in the library's NEON loop, so a loop of our own has little to
save. By counting its instructions, a relayed packet takes about 50 µs on a Cortex-A53, or 1.5% of a core at 300 a second. No real tablet was timed.
