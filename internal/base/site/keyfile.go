package site

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"tidecast/internal/base/vfs"
)

const fileVersion = 1

// envelope is every key file: JSON that says what it is before it says anything else.
type envelope struct {
	Format   string          `json:"format"`
	Version  int             `json:"version"`
	Content  json.RawMessage `json:"content"`
	Checksum uint32          `json:"checksum"` // a flipped bit in a key would otherwise look like a dead radio
}

func checksum(content json.RawMessage) uint32 {
	return crc32.ChecksumIEEE(bytes.Join(bytes.Fields(content), nil))
}

func formatOf(name string) string { return "tidecast " + name }

// writeKeyFile replaces folder/name whole and durably, readable by its owner alone.
func writeKeyFile(folder, name string, content any) error {
	raw, err := json.Marshal(content)
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(envelope{formatOf(name), fileVersion, raw, checksum(raw)}, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(folder, name+".*.new")
	if err != nil {
		return err
	}
	_, err = file.Write(append(text, '\n'))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), filepath.Join(folder, name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return vfs.SyncDirectory(folder)
}

func readKeyFile(folder, name string, content any) error {
	path := filepath.Join(folder, name)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file envelope
	if err := json.Unmarshal(text, &file); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	if file.Format != formatOf(name) {
		return fmt.Errorf("%s is not a %s file", path, formatOf(name))
	}
	if file.Version != fileVersion {
		return fmt.Errorf("%s has format %d, and this tidecast reads %d", path, file.Version, fileVersion)
	}
	if file.Checksum != checksum(file.Content) {
		return fmt.Errorf("%s is damaged: its checksum is wrong", path)
	}
	if err := json.Unmarshal(file.Content, content); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

// key32 is a key or a seed, which in a file must be exactly 32 bytes.
type key32 [32]byte

func (k key32) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

func (k *key32) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(k)) {
		return errors.New("a key has the wrong length")
	}
	_, err := hex.Decode(k[:], text)
	return err
}
