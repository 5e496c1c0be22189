# A report or order changes its name if the site is upgraded during a split
- State: open
- Kind: wrong
- Case: `names2/report-changes-its-name-across-the-upgrade`
- Found by: an independent tester (a model)
- Test: `test/open/names2/report-changes-its-name-across-the-upgrade.py`

**How it shows.** It takes several faults. The tester saw this: on folders that 89f110f wrote in a split, an SOS and a keyed order have other names after the meeting than a reader got before it (2 of 2). It is slight: the CHANGELOG says to upgrade in one piece. 89f110f has no names.

**Cause.** An earlier release's copy is named by its place or rank, and the copy that is sent again by its publisher.

**Weighed, and not built.** An earlier release's pages have no publishers, so a tablet that has only those cannot name an update by one. A name from the text alone would give two orders one name, and so one acknowledgement.
To ignore those pages would leave a cut-off tablet with no state. Saved maps and acknowledgements are also upgraded by place, and would each need the old packets.
