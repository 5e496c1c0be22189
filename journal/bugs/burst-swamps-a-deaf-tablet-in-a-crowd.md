# A burst leaves a crowd's deaf tablet far behind
- State: open
- Kind: promise
- Case: campaign seed 2305843009222523962
- Found by: the campaign
- Test: `test/open/links/burst-swamps-a-deaf-tablet-in-a-crowd.py`

**How it shows.** One tablet of twelve hears no group frames. After a burst it lacks 790 packets. Of 20 seeds, 16 break `admission`, and 7 `delay` too.

**Cause.** The speaker's rate of 530 passes for the narrowest link, and sizes the window. The deaf tablet's copies get 150 a second. The checker's cut for such a crowd is 35, so `admission` allows only 175 packets.

**Why it is open.** Ignoring the narrowest link while a tablet says that it takes copies changed nothing, since this one seldom says so. The post needs word of such a tablet before the burst.

[Serving its oldest block first](quotas-hold-up-a-deaf-tablets-oldest-block.md) leaves this as it was, at 8.9 s of the cut. In a trace of the last burst, the post admits 990 packets in 3 s.
The deaf tablet's links stay at 90 a second meanwhile, since their allowances cannot rise while the speaker fills the channel. They reach 230 only once the post's window has shut.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out shared channels and group frames.
