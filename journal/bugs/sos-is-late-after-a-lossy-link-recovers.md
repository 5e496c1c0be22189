# Behind a slow link that has just stopped losing most of its frames, a long SOS can take 5.6 s
- State: open
- Kind: promise
- Case: campaign seed 72057594051100007
- Found by: the campaign
- Test: `test/open/links/sos-is-late-after-a-lossy-link-recovers.py`

**How it shows.** Three tablets each send an urgent report of 2,500 bytes every 3 s, and one also sends pictures. Their only way to the post carries 40 packets/s, and loses 70% of them for 10 s.
A report that is queued 5 s after that ends reaches the post 5.6 s later, which breaks `heard`.

**What is known.** The backlog crosses at about 2.5 KB a second for the next 10 s. Each report crosses up to three times: as its author's pieces, as a keeper's, and as a heard one. Why the link stays so slow is not traced.

It is not only [one party's backlog ahead of another's](sos-waits-behind-other-calls-on-a-link.md): with parties taking turns it still breaks. It passes if the carrier keeps at most 8 more pieces in a link's outbox for calls
(`w.outbox < w.limit+leastOutbox || backlog == 0` in `way.wait`). That was one run, so it may be luck, and the kept trials were not run with it.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out traffic towards the post.
