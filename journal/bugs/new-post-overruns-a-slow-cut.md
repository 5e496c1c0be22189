# After a promotion, tablets behind a slow link can stay far behind
- State: open
- Kind: promise
- Case: trial 7742949, on seeds 5, 16 and 18; N28
- Found by: a kept trial, when the order of dials changed
- Test: `test/open/links/new-post-overruns-a-slow-cut.py`

**How it shows.** Five nodes stand in a line, with one link of 40 packets/s. The kept trial passes on its own seed, but others break `admission` and `delay`.

**Cause.** Of 20 seeds, 6 failed, in three ways.

| seeds | cause | fix |
| --- | --- | --- |
| 2 | A new term forgets what readers wait for. For a second the tablet seemed to lack nothing, and it then took a backlog of 65 s for a short one. It held the whole site to 3 packets a second for a minute. | A backlog that has grown by more than the post made is judged afresh. |
| 3, and probably 14 | An overloaded post made 128 a second over the link of 40, for the 8 s that a tablet is given to win links. This one had no other in reach. | Such a tablet asks at once. |
| 5, and probably 16 and 18 | The tablet lacks 58 s of its link at the last change, so it takes its backlog for long, and the checker takes it for short. | None |

**Why it is open.** None of the 20 now breaks `admission`. Seeds 5, 16 and 18 miss `rate`, with 54 to 71%.

On seed 18 the new post has dropped its own branch, and must fetch all 2,812 packets of the other over the link of 40. That link is full throughout, and the post opens 65 s after the last fault.
The checker excuses a post that lacks over 45 s, but does not excuse this one. By reading, `postRefilled` counts as held what the post's reader had of the dropped branch. The check has not been changed, since that wants a second reader.
The product could avoid the wait only by reusing those updates, or by accepting before its log is whole.

**Since a post [leads with a gap](../leading-with-a-gap.md),** it opens at once, but this publisher's retries still wait for the log. That now ends about 6 s later. Seeds 5, 13, 16 and 18 break `admission`, since the tablet behind the post is the last to get it, and two of them miss `rate` too.

[The bound](../one-bound-on-the-backlog.md) does not bear on these seeds, since the post accepts too little on them, and not too much.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out faults and changes of post.
