package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/rowtemplate"
)

// The columns of a reading, as indexes of nem12ColumnNames.
const (
	nem12NMI = iota
	nem12Register
	nem12Suffix
	nem12Serial
	nem12Unit
	nem12Minutes
	nem12BaseUnit
	nem12Start
	nem12End
	nem12Value
	nem12BaseValue
	nem12Quality
	nem12Reason
	nem12ColumnCount
)

var nem12ColumnNames = []string{
	"nmi", "register", "suffix", "serial", "unit", "minutes", "base_unit",
	"start", "end", "value", "base_value", "quality", "reason",
}

// nem12StreamFields are the indexes, in a record 200, of the columns up to nem12Minutes.
var nem12StreamFields = [...]int{1, 3, 4, 6, 7, 8}

var (
	// nem12MarketZone has no daylight saving.
	nem12MarketZone     = time.FixedZone("AEST", 10*3600)
	nem12NMIPattern     = regexp.MustCompile(`^[0-9A-Za-z]+$`)
	nem12QualityPattern = regexp.MustCompile(`^[A-Z]\d{0,2}$`)
	nem12BaseUnits      = []string{"Wh", "VArh", "VAh", "W", "VAr", "VA", "V", "A", "pf"}
	nem12UnitFactors    = map[string]string{"": "1", "k": "1000", "m": "1000000"}
)

type nem12Interval struct{ value, quality, reason []byte }

// nem12Reader makes a record of each interval. A record 200 describes a stream, each 300 after it has one day's
// values, and the records 400 after that give the quality of ranges of its intervals.
type nem12Reader struct {
	lines   *lineReader
	sources []columnSource
	zone    *time.Location
	// dayParser keeps the fields of the day while parser reads other records.
	parser, dayParser csvParser
	fields            [nem12ColumnCount][]byte
	// intervalLength is zero before the first record 200.
	intervalLength time.Duration
	// scaler converts a value to the base unit. It is nil for an unknown unit.
	scaler       *rowtemplate.Template
	scalerRecord *rowtemplate.Record
	intervals    []nem12Interval
	nextIndex    int
	dayStart     time.Time
	// expectsEnd is set between a record 100 and its 900.
	expectsEnd, hasRecord bool
	line                  int
	text                  []byte
}

func (p *Parser) newNEM12Reader(lines *lineReader) (*nem12Reader, error) {
	sources, err := findColumns(nem12ColumnNames, p.fileColumns)
	if err != nil {
		return nil, fmt.Errorf("for NEM12, %w; --key-template and --value-template build the rows from them", err)
	}
	r := &nem12Reader{lines: lines, sources: sources, zone: nem12MarketZone}
	if p.options.TimeZone != nil {
		r.zone = p.options.TimeZone
	}
	return r, nil
}

func (r *nem12Reader) getPosition() int64 { return int64(r.line) }
func (r *nem12Reader) getText() []byte    { return trimLineEnding(r.text) }

func (r *nem12Reader) readRecord(record *rowtemplate.Record) error {
	for r.nextIndex == len(r.intervals) {
		r.nextIndex = 0
		r.intervals = r.intervals[:0]
		if err := r.readNextLine(); err != nil {
			r.intervals = r.intervals[:0]
			return err
		}
	}
	index := r.nextIndex
	r.nextIndex++
	for _, source := range r.sources {
		field, err := r.getField(source.fieldIndex, index)
		if err != nil {
			return newRowError("interval %d: %w", index+1, err)
		}
		record.SetField(source.columnIndex, field)
	}
	return nil
}

func (r *nem12Reader) getField(column, intervalIndex int) (_ []byte, err error) {
	interval, field := &r.intervals[intervalIndex], &r.fields[column]
	switch column {
	case nem12Start, nem12End:
		elapsed := time.Duration(intervalIndex+column-nem12Start) * r.intervalLength
		*field = r.dayStart.Add(elapsed).AppendFormat((*field)[:0], time.RFC3339)
	case nem12Value:
		*field = interval.value
	case nem12Quality:
		*field = interval.quality
	case nem12Reason:
		*field = interval.reason
	case nem12BaseValue, nem12BaseUnit:
		if r.scaler == nil {
			return nil, fmt.Errorf("the unit is %.40q, expected one of %q, which may follow k or M", r.fields[nem12Unit], nem12BaseUnits)
		}
		if column == nem12BaseValue {
			r.scalerRecord.SetField(0, interval.value)
			*field, err = r.scaler.AppendText((*field)[:0], r.scalerRecord)
		}
	}
	return *field, err
}

// parseLine returns the trimmed fields of the next line that is not blank.
func (r *nem12Reader) parseLine(parser *csvParser) (line []byte, _ [][]byte, err error) {
	for len(bytes.Trim(line, ",; \t\r\n")) == 0 {
		line, err = r.lines.readLine()
		if err != nil {
			return nil, nil, err
		}
		line = bytes.TrimPrefix(line, []byte("\ufeff"))
	}
	// A spreadsheet may have saved the file with another delimiter.
	parser.delimiter = ','
	if index := bytes.IndexAny(line, ",;\t"); index >= 0 {
		parser.delimiter = line[index]
	}
	parser.skipsSpaces = true
	err = parser.parseRecord(line, newLineSource(nil))
	for index, field := range parser.fields {
		parser.fields[index] = bytes.TrimSpace(field)
	}
	return line, parser.fields, err
}

// readNextLine fills r.intervals if the line is a day.
func (r *nem12Reader) readNextLine() error {
	line, fields, err := r.parseLine(&r.dayParser)
	r.line = r.lines.lineCount
	r.text = append(r.text[:0], line...)
	switch isAtEnd := err == io.EOF; { //nolint:errorlint // A wrapped one is a failure of the input.
	case isAtEnd && !r.hasRecord:
		return errors.New("the file is empty, expected NEM12 records")
	case isAtEnd && r.expectsEnd:
		return errors.New("the file ends without the record 900, so it may be truncated")
	case err != nil:
		return err
	}
	r.hasRecord = true
	switch string(fields[0]) {
	case "100":
		return r.readHeader(fields)
	case "200":
		return r.readStream(fields)
	case "300":
		return r.readDay(fields)
	case "500":
		return nil
	case "900":
		r.expectsEnd = false
		r.intervalLength = 0
		return nil
	}
	// The line may be a damaged record 200, whose days must not go to the previous meter.
	return fmt.Errorf("the record type is %.20q, expected NEM12's 100, 200, 300, 500 or 900, or 400 after a 300", fields[0])
}

func (r *nem12Reader) readHeader(fields [][]byte) error {
	if len(fields) < 2 || !strings.EqualFold(string(fields[1]), "NEM12") {
		return fmt.Errorf("the header is %.40q, expected the version NEM12", r.getText())
	}
	if r.expectsEnd {
		return errors.New("a new header precedes the record 900 of the last one, so the part above may be truncated")
	}
	r.expectsEnd = true
	r.intervalLength = 0
	return nil
}

func (r *nem12Reader) readStream(fields [][]byte) (err error) {
	if fieldCount := nem12StreamFields[nem12Minutes] + 1; len(fields) < fieldCount {
		return fmt.Errorf("the record 200 has %d fields, expected at least %d", len(fields), fieldCount)
	}
	previousUnit := string(r.fields[nem12Unit])
	for column, fieldIndex := range nem12StreamFields {
		r.fields[column] = append(r.fields[column][:0], fields[fieldIndex]...)
	}
	if !nem12NMIPattern.Match(r.fields[nem12NMI]) {
		return fmt.Errorf("the NMI is %.40q, expected letters and digits", r.fields[nem12NMI])
	}
	minutes, err := strconv.Atoi(string(r.fields[nem12Minutes]))
	if err != nil || minutes < 1 || 24*60%minutes != 0 {
		return fmt.Errorf("the interval length is %.40q, expected minutes that divide a day, such as 5, 15 or 30", r.fields[nem12Minutes])
	}
	r.intervalLength = time.Duration(minutes) * time.Minute
	if unit := string(r.fields[nem12Unit]); unit != previousUnit {
		return r.selectScaler(strings.ToLower(unit))
	}
	return nil
}

func (r *nem12Reader) selectScaler(unit string) (err error) {
	r.scaler = nil
	for _, baseUnit := range nem12BaseUnits {
		prefix, hasBase := strings.CutSuffix(unit, strings.ToLower(baseUnit))
		if factor, isPrefix := nem12UnitFactors[prefix]; hasBase && isPrefix {
			set := rowtemplate.NewSet(rowtemplate.Options{})
			r.scaler, err = set.ParseTemplate("{{value|number|scale " + factor + "}}")
			r.scalerRecord = set.NewRecord()
			r.fields[nem12BaseUnit] = []byte(baseUnit)
		}
	}
	return err
}

// readDay takes a record 300, and reads its records 400 even if it is invalid.
func (r *nem12Reader) readDay(fields [][]byte) error {
	if r.intervalLength == 0 {
		return errors.New("the record 300 follows no record 200")
	}
	dayErr := r.parseDay(fields)
	for {
		line, eventFields, err := r.parseLine(&r.parser)
		if err == io.EOF { //nolint:errorlint // A wrapped one is a failure of the input.
			r.lines.lineCount--
			break
		} else if err != nil {
			r.line = r.lines.lineCount
			return err
		}
		if string(eventFields[0]) != "400" {
			r.lines.returnLines(slices.Clone(line))
			break
		}
		if dayErr == nil {
			dayErr = r.parseEvent(eventFields)
		}
	}
	isVariable := func(interval nem12Interval) bool { return string(interval.quality) == "V" }
	if index := slices.IndexFunc(r.intervals, isVariable); dayErr == nil && index >= 0 {
		return newRowError("the day has the quality V, but no record 400 covers interval %d", index+1)
	}
	return dayErr
}

func (r *nem12Reader) parseDay(fields [][]byte) (err error) {
	const firstValueIndex = 2
	intervalCount := int(24 * time.Hour / r.intervalLength)
	qualityIndex := firstValueIndex + intervalCount
	hasLetter := func(field []byte) bool { return len(field) > 0 && field[0] >= 'A' }
	if slices.IndexFunc(fields, hasLetter) != qualityIndex || !nem12QualityPattern.Match(fields[qualityIndex]) {
		return newRowError("the record 300 must have a date, %d values of %s minutes, and then a quality such as A",
			intervalCount, r.fields[nem12Minutes])
	}
	r.dayStart, err = time.ParseInLocation("20060102", string(fields[1]), r.zone)
	if err != nil {
		return newRowError("the date is %.40q, expected yyyymmdd", fields[1])
	}
	if r.zone != nem12MarketZone && rowtemplate.HasClockChange(r.zone, r.dayStart.Year()) {
		return fmt.Errorf("NEM12 has no daylight saving, but %s does; omit --time-zone for the market's +10:00, or give an offset", r.zone)
	}
	for _, value := range fields[firstValueIndex:qualityIndex] {
		r.intervals = append(r.intervals, nem12Interval{value, fields[qualityIndex], getOptionalField(fields, qualityIndex+1)})
	}
	return nil
}

func (r *nem12Reader) parseEvent(fields [][]byte) error {
	first, _ := strconv.Atoi(string(getOptionalField(fields, 1))) // An invalid number is zero.
	last, _ := strconv.Atoi(string(getOptionalField(fields, 2)))
	quality, reason := slices.Clone(getOptionalField(fields, 3)), slices.Clone(getOptionalField(fields, 4))
	if first < 1 || last < first || last > len(r.intervals) || !nem12QualityPattern.Match(quality) {
		return newRowError("the day's record 400 in line %d must have two intervals from 1 to %d, and a quality", r.lines.lineCount, len(r.intervals))
	}
	for index := first - 1; index < last; index++ {
		r.intervals[index].quality = quality
		r.intervals[index].reason = reason
	}
	return nil
}
