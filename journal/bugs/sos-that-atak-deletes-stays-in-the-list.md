# An SOS that was deleted from ATAK stayed in the list of calls

- State: fixed
- Kind: wrong
- Case: `sos-that-atak-deletes-stays-in-the-list`
- Found by: a tester (a model)
- Test: `TestEachFormOfARemovalIsKnownWhateverItsLength`

**How it showed.** `cot-in` heard a deletion of a crew's SOS, and every screen obeyed it. `tidecast sos` went on listing the call as unseen, and was sure. A long GeoJSON removal did the same.

**Cause.** The list reads only the routine updates that the post has marked as ends, and the post knew a removal only as GeoJSON of up to 512 bytes.

**Fix.** The post also marks ATAK's deletion of a crew's id, and either form at any length. It now looks for a null geometry and not any null, so that a feed which only names crews is not marked.

**What it cost.** The post searches each of its routine updates for the crews' prefix, where it searched only short ones. That was not measured.
