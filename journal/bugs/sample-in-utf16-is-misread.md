# A sample that Windows had saved as UTF-16 was read as other updates
- State: fixed
- Kind: wrong
- Case: `programs/sample-in-utf16-is-misread`
- Found by: a developer (a model), by reading
- Test: `TestASampleAsWindowsOrAnOldMacSavesItHasTheSameUpdates`

**How it showed.** `plan --sample` and `book set` took each zero byte for a part of an update, and said nothing. A file whose lines end with a carriage return was one update.

**Cause.** The sample has a reader of its own, for JSON that is spread over lines, and that knew only a UTF-8 mark.

**Fix.** It decodes by the mark, and ends lines as `publish` does.

**What it cost.** Nothing.
