# A revocation that came on a stick stopped an honest post
- State: fixed
- Kind: hang
- Case: `import-of-a-revocation-stops-the-post`
- Found by: an independent tester (a model)
- Test: `TestAPostThatImportsTheRevocationOfItsForerunnerCarriesOn` in `internal/protocol/ledger`

**How it showed.** A spare had taken over from a thief. Once the revocation was imported, it waited for `promote`, "because its log is missing". By radio it carries on.

**Cause.** The tool made the record forget the void term. Having no post's key, it left out the other half, which is that the promotion still holds.

**Fix.** [A tool leaves the record alone](import-erases-the-later-promotion.md).

**Cost.** None.
