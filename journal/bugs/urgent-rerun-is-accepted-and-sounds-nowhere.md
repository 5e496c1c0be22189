# A rerun with `--urgent` was accepted, and sounded nowhere
- State: fixed
- Kind: wrong
- Case: `programs/urgent-rerun-is-accepted-and-sounds-nowhere`
- Found by: a tester (a model)
- Test: `TestARerunIsKnownByItsMeaning`

**How it showed.** An order went out as routine by mistake, and was run again under its key with the flag. That exited 0, and no tablet had an order.

**Cause.** The comparison of a repeat left urgency out.

**Fix.** A routine update cannot stand for an urgent one, so the rerun is refused, and told to use a new key. The reverse is still a repeat. To hash the urgency would have published it, but would rename every order across the upgrade.

**What it cost.** Nothing.
