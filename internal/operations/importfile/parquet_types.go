package importfile

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// valueFormatter appends the text of a value that is not null.
type valueFormatter func(output []byte, value parquet.Value) []byte

// selectFormatter returns nil for a type whose bytes are its text. element is the column's entry in the file's schema.
func selectFormatter(columnType parquet.Type, element format.SchemaElement) (_ valueFormatter, isSupported bool) {
	var logical format.LogicalTypeValue
	if annotation := columnType.LogicalType(); annotation != nil {
		logical = annotation.Value
	}
	switch logical := logical.(type) {
	case nil, *format.StringType, *format.EnumType, *format.JsonType, *format.BsonType:
	case *format.IntType:
		if !logical.IsSigned {
			return formatUnsigned, true
		}
	case *format.DateType:
		return func(output []byte, value parquet.Value) []byte {
			return time.Unix(int64(value.Int32())*24*3600, 0).UTC().AppendFormat(output, time.DateOnly)
		}, true
	case *format.TimestampType:
		return newTimestampFormatter(logical), true
	case *format.UUIDType:
		return formatUUID, element.Type.V == format.FixedLenByteArray && element.TypeLength.V == int32(len(uuid.Nil))
	case *format.DecimalType:
		const maxScale = 100
		return newDecimalFormatter(int(logical.Scale)), logical.Scale >= 0 && logical.Scale <= maxScale
	default:
		return nil, false
	}
	switch columnType.Kind() {
	case parquet.Boolean:
		return func(output []byte, value parquet.Value) []byte { return strconv.AppendBool(output, value.Boolean()) }, true
	case parquet.Int32, parquet.Int64:
		return func(output []byte, value parquet.Value) []byte {
			return strconv.AppendInt(output, getInteger(value), 10)
		}, true
	case parquet.Float:
		return func(output []byte, value parquet.Value) []byte {
			return strconv.AppendFloat(output, float64(value.Float()), 'f', -1, 32)
		}, true
	case parquet.Double:
		return func(output []byte, value parquet.Value) []byte {
			return strconv.AppendFloat(output, value.Double(), 'f', -1, 64)
		}, true
	case parquet.Int96:
		return formatSparkTimestamp, true
	case parquet.FixedLenByteArray:
		// columnType lacks the annotations that the library does not implement, such as FLOAT16.
		return nil, element.LogicalType.Value == nil && !element.ConvertedType.Valid
	default:
		return nil, columnType.Kind() == parquet.ByteArray
	}
}

// formatType prefers the annotation in element, which columnType can lack.
func formatType(columnType parquet.Type, element format.SchemaElement) string {
	if element.LogicalType.Value != nil {
		return fmt.Sprint(element.LogicalType.Value)
	}
	return columnType.String()
}

func formatUUID(output []byte, value parquet.Value) []byte {
	return append(output, uuid.UUID(value.ByteArray()).String()...)
}

func getInteger(value parquet.Value) int64 {
	if value.Kind() == parquet.Int32 {
		return int64(value.Int32())
	}
	return value.Int64()
}

func formatUnsigned(output []byte, value parquet.Value) []byte {
	if value.Kind() == parquet.Int32 {
		return strconv.AppendUint(output, uint64(value.Uint32()), 10)
	}
	return strconv.AppendUint(output, value.Uint64(), 10)
}

// formatSparkTimestamp reads the nanoseconds of a day and its Julian number.
func formatSparkTimestamp(output []byte, value parquet.Value) []byte {
	const unixEpochDay = 2440588
	words := value.Int96()
	return time.Unix((int64(words[2])-unixEpochDay)*24*3600, int64(words[1])<<32|int64(words[0])).UTC().AppendFormat(output, time.RFC3339Nano)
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
	return func(output []byte, value parquet.Value) []byte {
		return convert(value.Int64()).UTC().AppendFormat(output, layout)
	}
}

func newDecimalFormatter(scale int) valueFormatter {
	return func(output []byte, value parquet.Value) []byte {
		var unscaled big.Int
		if kind := value.Kind(); kind == parquet.Int32 || kind == parquet.Int64 {
			unscaled.SetInt64(getInteger(value))
		} else if data := value.ByteArray(); unscaled.SetBytes(data).Bit(max(8*len(data)-1, 0)) == 1 {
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
			return output
		}
		return slices.Insert(output, len(output)-scale, '.')
	}
}
