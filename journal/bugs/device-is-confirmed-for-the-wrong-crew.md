# A device was confirmed for the wrong crew

- State: fixed
- Kind: wrong
- Case: `device-is-confirmed-for-the-wrong-crew`
- Found by: a tester (a model)
- Test: `TestWhatOutlastsAShiftTakesNoCallSign`

**How it showed.** `publish --subject devices/UID` with a call sign succeeded. It did nothing for that crew, and gave the device to any tablet that was enrolled under that name.

**Cause.** Screens compare the value with enrolled names, and the post did not check it.

**Fix.** The post refuses a call sign there, as `site revoke` does, and gives the form with brackets. Screens take that form, and any spelling of the enrolled name. The dispatcher's button falls back on it.

**What it cost.** A screen of an earlier release does not know that form, and shows such a device's alarm twice.
