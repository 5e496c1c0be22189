# Packets that an import refused still made the post doubt its log
- State: fixed
- Kind: hang
- Case: `remains/refused-stick-keeps-the-post-waiting`
- Found by: a tester (a model)
- Test: `TestPacketsThatAnImportRefusesGiveThePostNoDoubt` in `internal/host/stick`

**How it showed.** A stick was lengthened with packets that no post had signed. After the import the post called its log old, and waited for a tablet that was off.

**Cause.** The doubt must be saved before any packet is, so it was taken from the length of the stick, before any signature was checked.

**Fix.** The import first looks for the last packet beyond the log that verifies.

**What it cost.** It reads one more block, or all that is false.
