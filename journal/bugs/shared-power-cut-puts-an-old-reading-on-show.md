# A power cut of broker and bridge together can put an old reading back in the state

- State: open
- Kind: wrong
- Case: `shared-power-cut-puts-an-old-reading-on-show`
- Found by: a tester (a model)
- Test: `test/open/remains/shared-power-cut-puts-an-old-reading-on-show.py`

**How it shows.** A boat went back to its earlier position. It needs the bridge to have changed spools since the broker's last save, as it does after 8 MiB or a restart.

**Cause.** [The bridge knows a copy by what it has seen](broker-power-cut-puts-an-old-reading-on-show.md), and after a start has only the spools that are left. It removes a settled one at once.

**What a cure needs.** Their ids and hashes would stay until the broker must have saved.
