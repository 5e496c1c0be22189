# A tablet that holds an accepted update does not deliver it, if all who knew of its acceptance are gone
- State: open
- Kind: hang
- Case: N147, `remains/holders-of-an-accepted-order-never-deliver-it`
- Found by: a reader (a model) of the checker's allowances
- Test: `TestTabletsDeliverAnAcceptedUpdateWhoseMarkDiedWithThePost` in `internal/protocol/ledger`, which skips while it shows, and `test/open/remains/holders-of-an-accepted-order-never-deliver-it.py`

**How it shows.** An update's packets reach two far tablets, and its mark does not. The post and its panel then die. `eventual` owes the update to whoever is connected to a copy, and both tablets wait until a node with the mark, or a post, is in reach. Nothing is deleted.

**Proof.** In both runs the post syncs the update and sends it, and the two far tablets sync it. In run 1 two of the panel sync it too, and it is accepted. In run 2 they lose power first. The far tablets get the same frames in both, and then none.

`eventual` needs them to deliver in run 1, so waiting is no way out. In run 2 the post stays dead, and the panel comes back with a spare, out of the far tablets' reach. No panel member has the update, so the spare takes over unasked and gives its number to another.
Had the far tablets delivered, one number would have two updates with no operator's act and no theft, which `prefix` forbids.

**What this does not cover.** It holds for as long as a packet may travel ahead of its mark. A post could send nothing beyond its panel until it is marked, so that every copy carries its mark. That adds a round trip and a sync to every update's delay, and needs another rule where the panel is reached through other tablets. It was not built, and its cost is no proof.

**Does the argument hold?** A tester (a model) rejected an earlier one, which counted two disks in run 2, though the post syncs before it sends. This one rests on the takeover, and no second reader has checked it.

Two testers (models) who had not written the proof uphold it only while packets may outrun their mark. To keep unmarked packets at the witnesses, and accept once they have saved the mark, would mend it. That is not built.

**Mended in part.** `read --unconfirmed` shows such an update. A tester (a model) staged the bug on real nodes, where it still shows: the holders deliver nothing, and their status does not mention it.
