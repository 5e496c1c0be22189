# A loose card swallows a queued SOS
- State: fixed
- Kind: loss
- Case: `core1/loose-card-swallows-a-queued-sos`
- Found by: a tester (a model), on real processes
- Test: `TestNothingIsWrittenWhereAFoldersDiskWas` in `internal/base/vfs`

While a card was unmounted, the node made a new `log/` in the bare mount point, and queued an SOS there. The card then hid it.

The folder is now made again only in the very directory that it was opened in. If that directory is replaced, the node must be restarted.
