# The last release refused a promoted post's stick
- State: fixed
- Kind: promise
- Case: none
- Found by: a tester (a model)
- Test: `TestARecordSaysWhomAPromotionWentWithout` in `internal/host/stick`

**How it showed.** On a site of both releases, a tablet that had been out of reach could neither import the promoted spare's stick nor export to it: "upgrade tidecast".

**Cause.** A stick that [awaited some members](export-after-a-promotion-passes-without-accepted-updates.md) got version 5, whatever the site's level. The awaited tablets are the very ones that need it, and are upgraded last.

**Fix.** The version stays 4. The last release's export drops the list from the manifest, so `unheard.state` has a second copy.

**What it cost.** The last release's `read` overlooks the list, as it does with its own sticks. Its export does not strike a tablet off: export that folder again with this release.
