package record

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

func (t tableOf[T]) appendTo(dir string) (err error) {
	file, err := os.OpenFile(filepath.Join(dir, t.file), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := wholeLines(file)
	if err != nil || size > 0 && len(*t.rows) == 0 {
		return err
	}
	if err := file.Truncate(size); err != nil {
		return err
	}
	out := csv.NewWriter(file)
	fields := t.columns()
	if size == 0 {
		if err := out.Write(fields); err != nil {
			return err
		}
	}
	var row T
	cells := t.cells(&row)
	for i := range *t.rows {
		row = (*t.rows)[i]
		for j, cell := range cells {
			fields[j] = format(cell)
		}
		if err := out.Write(fields); err != nil {
			return err
		}
	}
	out.Flush()
	return errors.Join(out.Error(), file.Sync())
}

func (t tableOf[T]) load(dir string) (err error) {
	file, err := os.Open(filepath.Join(dir, t.file))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := wholeLines(file)
	if err != nil {
		return err
	}
	if size > maxTable {
		return fmt.Errorf("%s is larger than the limit of %d GiB", file.Name(), maxTable>>30)
	}
	rest := &io.LimitedReader{R: io.NewSectionReader(file, 0, size), N: maxRow}
	in := csv.NewReader(rest)
	in.ReuseRecord = true
	header, err := in.Read()
	if err != nil || !t.wasOnce(header) {
		return fmt.Errorf("%s: the first line is not %q", file.Name(), strings.Join(t.columns(), ","))
	}
	var row T
	cells := t.cells(&row)[:len(header)]
	for {
		rest.N = maxRow
		fields, err := in.Read()
		if rest.N == 0 {
			return errLongRow(file)
		} else if err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
		for j, cell := range cells {
			if err := parse(fields[j], cell); err != nil {
				line, _ := in.FieldPos(j)
				return fmt.Errorf("%s: line %d: %s: %w", file.Name(), line, t.columns()[j], err)
			}
		}
		*t.rows = append(*t.rows, row)
	}
}

func errLongRow(file *os.File) error {
	return fmt.Errorf("%s has a row longer than the limit of %d MiB", file.Name(), maxRow>>20)
}

// wholeLines is the file's size less any last row that a dying box left unfinished.
func wholeLines(file *os.File) (int64, error) {
	end, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	for buffer, size := make([]byte, 512), end; end > 0; {
		if size-end > maxRow {
			return 0, errLongRow(file)
		}
		chunk := buffer[:min(end, int64(len(buffer)))]
		end -= int64(len(chunk))
		if _, err := file.ReadAt(chunk, end); err != nil {
			return 0, err
		}
		if i := bytes.LastIndexByte(chunk, '\n'); i >= 0 {
			return end + int64(i) + 1, nil
		}
	}
	return 0, nil
}

func format(cell any) string {
	switch v := cell.(type) {
	case *int:
		return strconv.Itoa(*v)
	case *uint32:
		return strconv.FormatUint(uint64(*v), 10)
	case *uint64:
		return strconv.FormatUint(*v, 10)
	case *float64:
		return strconv.FormatFloat(*v, 'f', 4, 64)
	case *bool:
		return strconv.FormatBool(*v)
	case *time.Duration:
		return strconv.FormatFloat(float64(*v)/1e9, 'f', -1, 64)
	case *[]byte:
		return base64.RawURLEncoding.EncodeToString(*v)
	default:
		// One line a row, and nothing that a spreadsheet would run.
		return strings.TrimLeft(strings.Join(strings.Fields(*cell.(*string)), " "), "=+-@ ")
	}
}

func parse(field string, cell any) (err error) {
	switch v := cell.(type) {
	case *int:
		*v, err = strconv.Atoi(field)
	case *uint32:
		var wide uint64
		wide, err = strconv.ParseUint(field, 10, 32)
		*v = uint32(wide)
	case *uint64:
		*v, err = strconv.ParseUint(field, 10, 64)
	case *float64:
		*v, err = strconv.ParseFloat(field, 64)
	case *bool:
		*v, err = strconv.ParseBool(field)
	case *time.Duration:
		var seconds float64
		if seconds, err = strconv.ParseFloat(field, 64); err == nil && !(math.Abs(seconds) < 1e9) {
			err = fmt.Errorf("%s is not a time in a run", field)
		}
		*v = time.Duration(math.Round(seconds * 1e9))
	case *[]byte:
		*v, err = base64.RawURLEncoding.DecodeString(field)
	default:
		*cell.(*string) = strings.Clone(field)
	}
	return err
}
