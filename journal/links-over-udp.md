# Links over plain UDP

## The problem

The node expects a radio that says who is in reach, and has slots, dials and drops. UDP has none of them. They lie below the
handshake, so nothing above protects them, yet strangers and replays must change nothing. These choices were argued and tested,
not measured.

## Choices

- **A peer is a random number drawn at each start**, not an address or a member. An address would make one node two peers when it
  is both listed and found, and make a restarted node look like its old self. With the number, an old life's frames match no link.
  The price is that what a node has learnt about a peer is lost when that peer restarts.
- **Greetings, dials and drops carry a tag keyed by the site's public key.** Without it, another site on the LAN would hold slots
  until its handshakes timed out, over and over. It keeps out those who have no folder. A revoked tablet can still make tags, and
  is stopped by the handshake.
- **A dial echoes the receiver's latest round, and counts the dialler's dials.** A dial replaces any link to the same peer, so a
  replayed one would otherwise end a good link. The echo limits a dial's life to 6 s, and the count covers those.
- **A frame for an unknown link is answered with a drop**, no longer than the frame. That repairs a lost drop and tells of a
  restart within one round trip, so drops need no retries.
- **Broadcast, not multicast.** A multicast group must be joined on each interface as it appears, and Android hides its
  interfaces. A broadcast needs only an address. IPv6 and odd addresses came later: see [untidy networks](untidy-networks.md).

## Limits

Every node hears every greeting, so a LAN of 800 costs each 800 small datagrams a second. The reader rests between batches, so
as not to wake for each. I have not run that crowd.
