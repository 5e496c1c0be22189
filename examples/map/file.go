package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"time"
)

const (
	// Saves are saveGap apart, or as much more as keeps them to saveRate bytes a second. A late save loses
	// nothing, since the node still has the updates.
	saveGap  = 2 * time.Second
	saveRate = 50_000
	// slackBytes of replaced features may pile up in the file, beyond the map's own size, before it is written anew.
	slackBytes  = 1 << 20
	largestFile = 8 * mostBytes
	// fileFormat is 0 in the files of the first release, which hold one record with no places.
	fileFormat = 2
)

// record is a line of the file: the first has the whole map, and each later one what changed since.
type record struct {
	state
	Format int `json:"format"`
}

// stateFile keeps an atlas on disk.
type stateFile struct {
	name  string
	atlas *atlas
	bytes int
	// edition and revision are what the file holds. With no edition it cannot be added to.
	edition  string
	revision uint64
}

func openState(name string) (*stateFile, error) {
	f := &stateFile{name: name, atlas: newAtlas()}
	if err := f.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; remove it to draw the map from the start", name, err)
	}
	return f, nil
}

func (f *stateFile) load() error {
	info, err := os.Stat(f.name)
	if err != nil {
		return err
	}
	// Saving would overwrite a file that was named by mistake.
	notAMap := errors.New("it is not a saved map")
	if !info.Mode().IsRegular() || info.Size() > largestFile {
		return notAMap
	}
	file, err := os.Open(f.name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	const opening = `{"cursor":`
	in := bufio.NewReader(file)
	start, _ := in.Peek(len(opening))
	ours, records := string(start) == opening, json.NewDecoder(in)
	for count, current := 0, false; ; count++ {
		var r record
		switch err := records.Decode(&r); {
		case r.Format > fileFormat:
			return errors.New("a newer version of this program saved it")
		case err == nil && r.Features != nil:
			f.atlas.restore(r)
			current = r.Format == fileFormat
		case errors.Is(err, io.EOF) && current:
			f.edition, f.revision, f.bytes = f.atlas.edition, f.atlas.revision, int(info.Size())
			return nil
		case count > 0 || info.Size() == 0:
			return nil // a crash cut the last save short, and the node has its updates
		case ours:
			log.Printf("%s cannot be read (%v): keeping it as %[1]s.damaged, and drawing the map again", f.name, err)
			return os.Rename(f.name, f.name+".damaged")
		default:
			return notAMap
		}
	}
}

func (a *atlas) restore(r record) {
	saved := r.Features
	r.Features = a.state.Features
	if r.Alerts == nil {
		r.Alerts = a.state.Alerts
	}
	a.state = r.state
	for key, e := range saved {
		if r.Format != fileFormat {
			f, err := parseFeature(e.Feature)
			if err != nil {
				a.state.Bad++
				continue
			}
			// It is taken for as new as it can be, so that no recovered update replaces it wrongly.
			key, e.Feature, e.Removed, e.Place = cmp.Or(f.key, key), f.json, f.removes, placeOf(r.Cursor)
			e.Place[2] = e.Seq
		}
		e.Removed = e.Removed || wasDrawnWrongly(e)
		a.put(key, e)
	}
}

// wasDrawnWrongly finds what earlier releases saved as features: points at 0, 0 and the ends of alarms.
func wasDrawnWrongly(e entry) bool {
	return bytes.Contains(e.Feature, []byte(`{"coordinates":[0,0],"type":"Point"}`)) || bytes.Contains(e.Feature, []byte(`"type":"b-a-o-can"`))
}

// save adds the changes to the file, or replaces it whole. It returns how long to wait for the next.
func (f *stateFile) save() (wait time.Duration, err error) {
	edition := f.edition
	if f.bytes > 2*f.atlas.size()+slackBytes {
		edition = ""
	}
	c := f.atlas.changes(edition, f.revision)
	if c.Revision == f.revision {
		return saveGap, nil
	}
	var line bytes.Buffer
	if err := encode(&line, record{c.state, fileFormat}); err != nil {
		return saveGap, err
	}
	if c.Edition == edition {
		err = writeSynced(f.name, os.O_APPEND, line.Bytes())
	} else if f.bytes, err = 0, writeSynced(f.name+".new", os.O_CREATE|os.O_TRUNC, line.Bytes()); err == nil {
		err = os.Rename(f.name+".new", f.name)
	}
	if f.edition = ""; err == nil {
		f.edition, f.revision, f.bytes = c.Edition, c.Revision, f.bytes+line.Len()
	}
	return max(saveGap, time.Duration(line.Len())*time.Second/saveRate), err
}

func writeSynced(name string, flags int, data []byte) error {
	file, err := os.OpenFile(name, os.O_WRONLY|flags, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// encode leaves < and > as they are, or a feature full of them would take six times its size.
func encode(out io.Writer, value any) error {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
