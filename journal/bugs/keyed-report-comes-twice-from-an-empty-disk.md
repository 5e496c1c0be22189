# A keyed report comes twice if its tablet has lost its disk and the post lacks history
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAKeyedReportFromAnEmptyDiskIsNotTakenForNew` in `internal/protocol/uplink`, which skips while it shows

Neither the tablet nor the post can tell that the key has been used.

**Proof.** This is for history of which every copy is lost. In run 1 the lost packets held the report, and its caller retries on an emptied tablet. In run 2 they held another, and the caller sends this one for the first time.
Every disk and request is the same. Run 2 must publish it, and run 1 must not. Waiting brings nothing back, and "not known" would be the answer to every keyed SOS of that tablet for good.

**Not covered by the proof.** The post may only lack history that others still hold. It could wait for that, but such waiting [held up every SOS of a boat](post-without-old-history-holds-up-every-sos-of-a-boat.md).

**Does the argument hold?** A tester (a model) who had not written it says: not at all. The node could answer `unknown`, and let the caller send it with no key.

**Weighed, and not built.** No tablet can tell that its disk is whole, since an old copy looks the same. So every keyed report would be in doubt at such a post, and the map and ATAK give every SOS a key.
To wait would hold each of those for good. To answer `unknown` needs a new fate in the API, and both screens would then send the SOS again with no key, which publishes it twice as now.
