# A tablet that holds an accepted update does not deliver it, if all who knew of its acceptance are gone
- State: open
- Kind: promise
- Case: N147
- Found by: a reader (a model) of the checker's allowances
- Test: `TestTabletsDeliverAnAcceptedUpdateWhoseMarkDiedWithThePost` in `internal/protocol/ledger`, which skips while it shows

**How it shows.** An update's packets reach two far tablets, and its mark does not. The post and its panel then die. `eventual` owes the update to whoever is connected to a copy, and both tablets wait until a node with the mark, or a post, is in reach. Nothing is deleted.

**Proof.** In run 1 the post and two of its panel sync the update, and it is accepted. In run 2 none of their syncs has ended when they lose power. The two far tablets get the same frames in both, and then nothing.
`eventual` needs them to deliver in run 1, so waiting is no way out. `prefix` forbids it in run 2, where only two disks have held it.

With three or more holders, run 2 has three disks. But they are not on the panel, so a spare that hears the panel may give that number to another update, which `prefix` forbids too.

**What this does not cover.** A post could send nothing beyond its panel until it is marked, so that every copy carries its mark. The two runs would then differ. That adds a round trip and a sync to every update's delay, and fails where the panel is reached through other tablets. It was not built.

**Does the argument hold?** A tester (a model) who had not written it says: not as written, since the post syncs before it sends, and so run 2 has three disks. The fix above is rejected mainly for its cost.
