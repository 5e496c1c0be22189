# After a burst, a small site with many equal links can be 6.5 s late
- State: open
- Kind: promise
- Case: campaign seed 694
- Found by: the campaign
- Test: `test/open/links/burst-makes-a-dense-site-late.py`

**How it shows.** Six nodes have eleven links of 200 packets/s, and a cut of 594. A burst of 2,100 updates comes on top of 230 a second. The p99 delay is 5.9 s, and 6.1 to 6.6 s on three other seeds.

**What is known.** Small disks add to it, but with no quotas it is still 5.2 s. In that run the time is spent after the post has taken the updates in: they wait about 5 s to be accepted. The post's pace is over 600, while the tablets get about 400 a second and up to a fifth of the frames are wasted. Why is not traced.

**Traced.** The trial's log has files of 128 packets, where a real one has far larger ones, and its syncs take 50 ms. So the post's disk carries about 430 packets a second, under a cut of 594. The post admits the cut, and its batches grow until each takes over a second.
Counting unsynced packets against the window gave 5.0 s with room for 1.5 s of them, and 6.6 s with room for 1 s. That was not kept. A real post may have only 8,192 packets unrecorded, so by reasoning its card would have to write under about 2 MB a second.
