# Radios that charge by the byte

[A later design](a-filter-for-link-rates.md) replaced this one.

## The problem

The scenarios' radio charges every frame alike, and the [link meter](link-rates.md) was built on that. Real radios charge a fixed
cost plus the bytes. `radio.byte_share` was added to [charge tidecast as its peers are charged](peers-compared.md), and it showed
that the product fell apart on such a radio, although no frame costs more there than before.

The first train had short frames, so a link of 75 frames a second was measured at 1,913. Data then swamped it. The model took the
radio for idle and so never measured again, and the queue stood at over 100 ms.

Figures are the worst settled share of the cut, flat out, on the 48-node sites of `bench/sites`. The cut counts frames of
1,400 bytes and a mixture's frame has about 1,285, so about 1.09 is all there is.

| Meter | tight | bridges | mixed | spread | tight, a fifth fixed |
| --- | --- | --- | --- | --- | --- |
| All frames alike | 0.43 | 0.87 | 0.93 | 0.87 | 0.40 |
| Byte share from the delays of frames that found the radio idle | 0.49 | 0.88 | 0.85 | 0.93 | 0.50 |
| The same, with a padded train | 0.17 | 0.87 | 0.80 | 1.05 | 0.27 |
| Told the true share, as a bound | 1.04 | 1.00 | 1.02 | 1.04 | 1.00 |
| **From a train of full and bare frames, timed by the receiver** | 1.05 | 1.03 | 1.07 | 1.05 | 0.98 |

## What lost

**Learning from ordinary traffic** needs no change to the wire, and I expected it to do. But a full link has no idle frames, and
a wrong rate makes queued frames look idle. After 40 s only 122 of 192 link ends on `tight` had a significant figure, and 86 on
`mixed`. On a radio that charges all frames alike, some estimates stood above 1.

**A constant for each kind of radio** would be the least code. A share of 0.9 gave 0.95 to 1.01 on `tight` for true shares from
0.5 to 1, so little precision is needed. For a true share of 0 it gave 0.17. UDP cannot know what lies beneath it, and a wrong
guess either way loses over half of the cut.

**Timing two trains from acks** was not built. An ack times only the newest frame, and both ends send their trains at once.

## What was chosen

The receiver sees every arrival, so it fits a line to the full frames of the peer's train and another to the bare ones. It uses
the result for its own frames. A difference counts only at five standard errors, so jitter leaves the share at 0. The reading
is most precise on slow links, where it matters most: `mixed` lost two points with a share of 0.9 for a true 0, and `tight` lost 79.

It costs eight bare frames for each new link. Where all frames cost the same, no effect stands out from the spread of seeds:

| Mean settled share | Before | After |
| --- | --- | --- |
| `tight`, 12 seeds, each from 0.949 to 0.987 | 0.975 | 0.971 |
| `bridges`, 4 seeds | 0.976 | 0.978 |
| `levee`, 4 seeds | 0.977 | 0.977 |
| `churn`, 4 seeds, the worst tablet during churn | 0.973 | 0.968 |

The share is read once, so it does not follow a radio whose fixed cost stays while its bit rate changes. A shaper whose burst
holds the whole train would hide it.

## Two faults that the longer train exposed

Both are at 5,000 frames a second with 10% loss and 20 ms of jitter, where one test passed only by its seed.

- In 3 of 40 seeds the first measure was 50,000 or more, and it stood for good, for the same reason as the 1,913. A frame sent
  50 ms before an earlier one left the queue now counts as back to back, whatever the model thinks.
- Loss read 15.5%, because frames that no ack had described were counted as lost. Without them it reads 8.6%.
