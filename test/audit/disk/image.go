package disk

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Image is a folder at rest.
type Image struct {
	files   map[string]content
	folders map[string]Image
}

func newImage() Image { return Image{map[string]content{}, map[string]Image{}} }

// Load reads a real folder.
func Load(path string) (Image, error) {
	image := newImage()
	entries, err := os.ReadDir(path)
	if err != nil {
		return image, err
	}
	for _, entry := range entries {
		name := filepath.Join(path, entry.Name())
		if entry.IsDir() {
			if image.folders[entry.Name()], err = Load(name); err != nil {
				return image, err
			}
			continue
		}
		data, err := os.ReadFile(name)
		if err != nil {
			return image, err
		}
		f := newFile(content{})
		f.write(data, 0)
		image.files[entry.Name()] = f.cached
	}
	return image, nil
}

// WithoutFolders returns the files at the top alone. For a node, those are its keys.
func (im Image) WithoutFolders() Image { return Image{im.files, map[string]Image{}} }

// Damage flips bits in each file whose name has the suffix: the first anywhere, and up to two more near the head and the tail.
func (im Image) Damage(suffix string, bits int, random *rand.Rand) {
	for _, name := range slices.Sorted(maps.Keys(im.folders)) {
		im.folders[name].Damage(suffix, bits, random)
	}
	for _, name := range slices.Sorted(maps.Keys(im.files)) {
		c := im.files[name]
		written := slices.Sorted(maps.Keys(c.pages))
		if !strings.HasSuffix(name, suffix) || len(written) == 0 {
			continue
		}
		for _, at := range []int{random.IntN(len(written)), 0, max(0, len(written)-2)}[:bits] {
			c.detach(written[at])[random.IntN(pageSize)] ^= 1 << random.IntN(8)
		}
	}
}
