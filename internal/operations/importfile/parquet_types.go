package importfile

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// valueFormatter appends the text of a value that is not null. It fails for one that the column's type cannot have.
type valueFormatter func(output []byte, value parquet.Value) ([]byte, error)

// selectFormatter returns nil for a type whose bytes are its text. element is the column's entry in the file's schema.
func selectFormatter(columnType parquet.Type, element format.SchemaElement) (_ valueFormatter, isSupported bool) {
	if element.LogicalType.Value == nil && !element.ConvertedType.Valid {
		return selectPhysicalFormatter(element)
	} else if !hasAnnotation(columnType, element) {
		return nil, false
	}
	switch physical := element.Type.V; logical := columnType.LogicalType().Value.(type) {
	case *format.StringType, *format.EnumType, *format.JsonType, *format.BsonType:
		return nil, physical == format.ByteArray
	case *format.IntType:
		return newIntegerFormatter(logical), physical == format.Int32 && logical.BitWidth > 0 && logical.BitWidth <= 32 || physical == format.Int64 && logical.BitWidth == 64
	case *format.DateType:
		return func(output []byte, value parquet.Value) ([]byte, error) {
			return time.Unix(int64(value.Int32())*24*3600, 0).UTC().AppendFormat(output, time.DateOnly), nil
		}, physical == format.Int32
	case *format.TimestampType:
		return newTimestampFormatter(logical), physical == format.Int64 && logical.Unit.Value != nil
	case *format.UUIDType:
		return formatUUID, physical == format.FixedLenByteArray && element.TypeLength.V == int32(len(uuid.Nil))
	case *format.DecimalType:
		const maxScale = 100
		return newDecimalFormatter(int(logical.Scale)), logical.Scale >= 0 && logical.Scale <= maxScale &&
			slices.Contains([]format.Type{format.Int32, format.Int64, format.ByteArray, format.FixedLenByteArray}, physical)
	}
	return nil, false
}

// hasAnnotation reports whether columnType has the annotation of element. The library drops one that it does not
// implement, or that does not fit the physical type.
func hasAnnotation(columnType parquet.Type, element format.SchemaElement) bool {
	logical, converted := columnType.LogicalType(), columnType.ConvertedType()
	if logical != nil && element.LogicalType.Value != nil {
		return logical.String() == element.LogicalType.String()
	}
	return logical != nil && converted != nil && *converted == element.ConvertedType.V
}

func selectPhysicalFormatter(element format.SchemaElement) (_ valueFormatter, isSupported bool) {
	switch element.Type.V {
	case format.Boolean:
		return func(output []byte, value parquet.Value) ([]byte, error) {
			return strconv.AppendBool(output, value.Boolean()), nil
		}, true
	case format.Int32, format.Int64:
		return newIntegerFormatter(&format.IntType{BitWidth: 64, IsSigned: true}), true
	case format.Float:
		return func(output []byte, value parquet.Value) ([]byte, error) {
			return strconv.AppendFloat(output, float64(value.Float()), 'f', -1, 32), nil
		}, true
	case format.Double:
		return func(output []byte, value parquet.Value) ([]byte, error) {
			return strconv.AppendFloat(output, value.Double(), 'f', -1, 64), nil
		}, true
	case format.Int96:
		return formatSparkTimestamp, true
	}
	return nil, element.Type.V == format.ByteArray || element.Type.V == format.FixedLenByteArray && element.TypeLength.V > 0
}

// formatType names the annotation, if there is one, and the physical type.
func formatType(element format.SchemaElement) string {
	if element.LogicalType.Value != nil {
		return fmt.Sprintf("%s, stored as %s", element.LogicalType.Value, element.Type.V)
	} else if element.ConvertedType.Valid {
		return fmt.Sprintf("%s with the converted type %d", element.Type.V, element.ConvertedType.V)
	}
	return element.Type.V.String()
}

func formatUUID(output []byte, value parquet.Value) ([]byte, error) {
	return append(output, uuid.UUID(value.ByteArray()).String()...), nil
}

func getInteger(value parquet.Value) int64 {
	if value.Kind() == parquet.Int32 {
		return int64(value.Int32())
	}
	return value.Int64()
}

func newIntegerFormatter(integer *format.IntType) valueFormatter {
	unusedBitCount := 64 - int(integer.BitWidth)
	return func(output []byte, value parquet.Value) ([]byte, error) {
		number := getInteger(value)
		if integer.IsSigned && number<<unusedBitCount>>unusedBitCount == number {
			return strconv.AppendInt(output, number, 10), nil
		}
		// An unsigned number with all bits of its physical type is stored as a negative one.
		if unsigned := uint64(number) << unusedBitCount >> unusedBitCount; !integer.IsSigned && (integer.BitWidth >= 32 || unsigned == uint64(number)) {
			return strconv.AppendUint(output, unsigned, 10), nil
		}
		return nil, fmt.Errorf("the value %d is outside the type %s", number, integer)
	}
}

// formatSparkTimestamp reads the nanoseconds of a day and its Julian number.
func formatSparkTimestamp(output []byte, value parquet.Value) ([]byte, error) {
	const unixEpochDay = 2440588
	words := value.Int96()
	day, timeOfDay := int64(int32(words[2])), time.Duration(int64(words[1])<<32|int64(words[0]))
	if timeOfDay.Abs() > 24*time.Hour {
		return nil, fmt.Errorf("the INT96 timestamp has the time of day %s", timeOfDay)
	}
	return time.Unix((day-unixEpochDay)*24*3600, int64(timeOfDay)).UTC().AppendFormat(output, time.RFC3339Nano), nil
}

func newTimestampFormatter(timestamp *format.TimestampType) valueFormatter {
	layout, convert := time.RFC3339Nano, func(count int64) time.Time { return time.Unix(0, count) }
	if !timestamp.IsAdjustedToUTC {
		layout = "2006-01-02T15:04:05.999999999"
	}
	switch timestamp.Unit.Value.(type) {
	case *format.MilliSeconds:
		convert = time.UnixMilli
	case *format.MicroSeconds:
		convert = time.UnixMicro
	}
	return func(output []byte, value parquet.Value) ([]byte, error) {
		return convert(value.Int64()).UTC().AppendFormat(output, layout), nil
	}
}

func newDecimalFormatter(scale int) valueFormatter {
	return func(output []byte, value parquet.Value) ([]byte, error) {
		var unscaled big.Int
		if kind := value.Kind(); kind == parquet.Int32 || kind == parquet.Int64 {
			unscaled.SetInt64(getInteger(value))
		} else if data := value.ByteArray(); len(data) == 0 {
			return nil, errors.New("the decimal has no bytes")
		} else if unscaled.SetBytes(data).Bit(8*len(data)-1) == 1 {
			// The bytes are in two's complement.
			unscaled.Sub(&unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(data))))
		}
		if unscaled.Sign() < 0 {
			output = append(output, '-')
		}
		start := len(output)
		for output = unscaled.Abs(&unscaled).Append(output, 10); len(output)-start <= scale; {
			output = slices.Insert(output, start, '0')
		}
		if scale == 0 {
			return output, nil
		}
		return slices.Insert(output, len(output)-scale, '.'), nil
	}
}
