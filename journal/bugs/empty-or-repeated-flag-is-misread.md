# An empty or repeated flag was misread in silence
- State: fixed
- Kind: wrong
- Case: none
- Found by: a reader (a model)
- Test: `TestMistypedCommandsNameTheCause`

`--key ""`, as from an unset variable, drew a fresh key, so a rerun published everything again. `--node ""` meant this machine. Of `--subject a --subject b`, the first was dropped. Only three flags checked for an empty value.

One guard now stands round every flag of `tidecast` that takes a value. `--state` may still be given twice, since the package's services give it before the operator's own flags. So may `--listen`, which the manual's drill overrides. Refusing a second `--node` broke a tester's script that overrides a default, so that is added to the list, in front.

Cost: a script that relied on the last flag winning is refused, with the cause.
