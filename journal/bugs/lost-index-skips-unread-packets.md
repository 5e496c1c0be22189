# A post that loses its index on a failing disk publishes a retry twice
- State: fixed
- Kind: wrong
- Case: its test
- Found by: the campaign
- Test: `TestAnIndexThatIsLostWhileTheNewestPacketsCannotBeReadStillGetsThem` in `internal/protocol/ledger/repeat`

**How it shows.** The post's syncs and reads failed for 2 s. An update that it accepted as number 544 was retried, and delivered again as 744.

**Cause.** When the index is lost, the post adds its unreleased packets to it again. It passed over any that it could not read, and their release then counted them as indexed.

**Fix.** Such a packet becomes a gap in the index, and is read once it can be. That costs nothing.
