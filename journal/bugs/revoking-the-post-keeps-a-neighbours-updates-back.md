# A restarted tablet could not prove a revoked post's packets to its neighbour
- State: fixed
- Kind: hang
- Case: `core/revoking-the-post-keeps-a-neighbours-updates-back`
- Found by: a tester (a model)
- Test: `TestATabletThatHoldsPartOfAVolumeCanProveItAfterARestart` in `internal/protocol/ledger`

**How it showed.** Two boats were cut off together after the post had been lost and revoked. One delivered 3,000 updates, and the other got none of them.

**Cause.** Such packets need their volume's list of sums. The holder had only a part of the volume, so it could not work that out, and it had kept the list that it fetched only in memory.

**Fix.** It saves the last 16 lists that it has fetched and cannot work out. Going by the signature instead would let the key's thief feed a cut-off tablet another history.

**What it cost.** A small file. A holder that never fetched the list still cannot give it.
