# Short datagrams that overtook long ones choked the site
- State: fixed
- Kind: promise
- Case: `outside/short-datagrams-that-overtake-choke-the-site`
- Found by: a tester (a model)
- Test: `TestShortFramesThatOvertakeDoNotChokeALink`

**How it showed.** A router let short datagrams pass a queue in which long ones waited 0.3 s. It lost nothing, yet the site got 7 to 35 updates a second of 150.

**Cause.** The receiver waited at most 100 ms for a frame that had been overtaken, and learnt nothing from one that came after its sender had heard of the loss. The sender took the 0.3 s for a long frame's air time, and its round trip from short frames.

**Fix.** The receiver learns from every late frame. One frame is believed up to 80 ms, as before, and each further one can lengthen the wait by a quarter. So one straggler cannot put off the news of real losses.

A sender that sees three short frames arrive 40 ms before a long one, and no long frame do so, measures the link afresh from long frames alone. The path then looks like any far link. The verdict ends a minute after the last such frame, once a short one stays behind.

In the link's rig, leads of 0.05 to 1.5 s carry the whole load within 20 s, whether they are there from the start or not. The real case gets 149 of 150, at most 0.3 s late.

**What it cost.** On such a path a real loss is known only after the lead and a quarter, and an idle link is not timed. Both ends need the change. A lead of 30 ms is under the threshold: it carries the load, but the link's rate can be misread for some seconds.
