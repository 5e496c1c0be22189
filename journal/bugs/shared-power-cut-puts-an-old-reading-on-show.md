# A power cut of broker and bridge together can put an old reading back in the state

- State: fixed
- Kind: wrong
- Case: `shared-power-cut-puts-an-old-reading-on-show`
- Found by: a tester (a model)
- Test: `TestOnlyACopyThatWasSeenBeforeIsKeptFromTheState`

**How it showed.** A boat went back to its earlier position. It needs the bridge to have changed spools since the broker's last save, as it does after 8 MiB or a restart.

**Cause.** [The bridge knows a copy by what it has seen](broker-power-cut-puts-an-old-reading-on-show.md), and after a start has only the spools that are left. It removes a settled one at once.

**Fix.** Before a spool is removed, what each packet id last brought is saved in one file. A start reads that, and then the spools. The list is taken before the spools are written and saved after, so it never has a reading that a kill could keep from being published.

**What it cost.** A write of up to 1.7 MB a queue when a spool ends. If the disk takes no write, the spools go all the same, to make room: an old copy may then take its subject, marked.
