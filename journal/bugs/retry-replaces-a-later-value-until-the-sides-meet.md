# At a promoted spare, a retry replaces a later value until the sides meet

- State: open
- Kind: wrong
- Case: what is left of `remains/retry-reopens-a-closed-road-after-a-promotion`
- Found by: a tester (a model)
- Test: `test/open/remains/retry-replaces-a-later-value-until-the-sides-meet.py`

**How it shows.** The post accepted "open" in a split, and the promoted spare "closed". The first command was run again at the spare, whose state then said "open".

**Cause.** The spare has never seen that key, and `publish` sends no stamp.

**Mended in part.** [The value is marked](retry-reopens-a-closed-road-after-a-promotion.md). [The post cannot do more](value-comes-again-after-a-split.md), but that proof does not cover the command, which could save a stamp with its key and send it again.
