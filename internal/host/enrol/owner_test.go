package enrol

import "testing"

func TestAnEarlierReleasesKeysMarkOnlyALogThatTheyAreNewTo(t *testing.T) {
	office, _ := newOffice(t)
	used, other := t.TempDir(), t.TempDir()
	var content identityContent
	ok(0, readKeyFile(office.Folder("boat"), IdentityFile, &content))
	content.MarksLog = false
	ok(0, writeKeyFile(office.Folder("boat"), IdentityFile, content))
	ok(0, writeKeyFile(used, IdentityFile, content))
	for range 2 {
		for folder, want := range map[string]bool{used: false, other: true} {
			if _, _, err := office.Install("boat", folder); err != nil || MarksLog(folder) != want {
				t.Errorf("MarksLog is not %v; %v", want, err)
			}
		}
	}
}
