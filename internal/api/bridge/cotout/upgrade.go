package cotout

// firstUnsentSuffix names a file that had only the errands that the node had not taken, each once.
const firstUnsentSuffix = ".unsent1"

func (c *courier) upgrade(stem string, byKey map[string]*errand) {
	if name := stem + firstUnsentSuffix; c.read(name, byKey) && c.save() {
		_ = c.Disk.Remove(name) // their keys make it harmless to read them again
	}
}
