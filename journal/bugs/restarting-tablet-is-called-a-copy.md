# A tablet that kept restarting, or whose greetings were replayed, was called a copy
- State: fixed
- Kind: wrong
- Case: `record/restarting-tablet-is-called-a-copy`, `operator/replayed-beacons-accuse-a-tablet`
- Found by: an independent tester (a model)
- Test: `TestNeitherARunOfRestartsNorARepeatedBeaconAccusesAMember` in `internal/protocol/peers`, `TestOnlyARunningPeerIsProven` in `internal/host/udp`

**How it showed.** The post advised enrolling anew a tablet that restarted every 1.5 s. It did the same when a socket with no key repeated 30 old greetings.

**Cause.** A number that was listed twice for 8 s was a twin, whichever two peers they were, and whether or not they were there.

**Fix.** The same two peers must last for 8 s. On an ordinary network each must also answer a challenge, and so must a peer that seems to run another build. The challenge is a frame of an unknown link, which every release answers with a tagged drop.

**Wrong turns.** An echo in greetings would have been simpler, but older releases would not send it, and they are the ones that the other warning is about.

**Cost.** One datagram every 30 s to each suspect. A peer that cannot hear this node is no longer named.
