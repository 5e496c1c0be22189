# Orders expired as they arrived, after the post's clock had lost time
- State: fixed
- Kind: wrong
- Case: `tablet/order-expires-on-arrival-after-the-posts-power-cut`
- Found by: a tester
- Test: `TestAnOrderSoundsThoughThePostsClockHasLostTime` in `internal/api/livemap`

The screens' estimate of the post's clock ran on through the outage, and went back only if the post's own did. The clock of [the judge](../one-judge-for-the-screens.md) starts afresh from each newer packet.
