# On a full disk, a restart of the map forgot its unsent SOS and its acknowledgements
- State: fixed
- Kind: loss
- Case: Q110, `ended-sos-shows-as-through-after-a-full-disk`
- Found by: a tester (a model)
- Test: `TestAnSOSThatIsSentOnAFullDiskOutlastsARestart`

**How it showed.** The manual said so, and the bar warned of it.

**Cause.** The map kept no room for what the node cannot give back.

**Fix.** It keeps a ballast, which those two files draw on. The bar then warns until the disk has room again.

**What it cost.** 512 KiB of disk. A disk that was full before the map first ran, or that fails, still saves nothing.
