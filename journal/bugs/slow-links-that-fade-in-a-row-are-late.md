# Behind two slow links whose losses come in runs, tablets can be 6 s late
- State: open
- Kind: promise
- Case: campaign seed 2251799813685944
- Found by: the campaign
- Test: `test/open/links/slow-links-that-fade-in-a-row-are-late.py`

**How it shows.** Three tablets and an observer lie behind two links of 40 packets/s in a row, which lose 5% of their frames in runs of 10. The load is over the cut. The p99 delay is 6.0 s, which breaks `admission` too. Three of eight other seeds fail, with as little as 84% of the cut.

**What is known.** The site's observers are no cause: with none, three of eight fail. With the same losses one by one, all eight pass. The slowest tablet's lag is 2 to 3.5 s all the time, and a block alone takes 1.7 s on such a link, so a fade has little room. It is not traced further.
