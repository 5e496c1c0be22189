# A short backlog was taken for a long one while new links were slow
- State: fixed
- Kind: promise
- Case: seed 930043
- Found by: the campaign
- Test: `TestABacklogIsNotGivenUpWhileNewLinksAreSlow` in `internal/protocol/admit`

A tablet came back lacking 3,246 packets, on two links of 40. That is 41 s, so it was owed within the minute. For its first 6 s it took in only 39 to 64 a second, and its links read as low. So it judged the backlog long, and asked for nothing.
The post sent 420 a second meanwhile. When the tablet knew better it lacked 5,050, which no ceiling could clear in time.

For its first 8 s, a tablet whose backlog would be short on the slowest links that a site may have now holds the post to what those would bring. The trial keeps every promise, and is kept. I did not trace why the links read low.

**Cost.** If the tablet is really behind something narrower, the post is held to 40 packets/s for each of its links, for 8 s, in vain. That needs a backlog of under 1,800 packets a link.
