package version

import (
	"reflect"
	"strconv"
)

// GetFieldVersion returns the cluster version in a field's tag, as in `since:"5"`, or zero.
func GetFieldVersion(field reflect.StructField) int {
	number, _ := strconv.Atoi(field.Tag.Get("since"))
	return number
}

// CheckFields returns an error that wraps ErrNotFinalized if value contains, at any depth, a field that is set
// and whose GetFieldVersion is above activeVersion.
func CheckFields(value any, activeVersion int) error {
	if activeVersion >= Cluster {
		return nil
	}
	return checkValue(reflect.ValueOf(value), activeVersion)
}

func checkValue(value reflect.Value, activeVersion int) error {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		return checkValue(value.Elem(), activeVersion)
	case reflect.Slice, reflect.Array, reflect.Map:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			return nil
		}
		for _, element := range value.Seq2() {
			if err := checkValue(element, activeVersion); err != nil {
				return err
			}
		}
	case reflect.Struct:
		for field, member := range value.Fields() {
			if !field.IsExported() || isOmitted(member) {
				continue
			}
			if fieldVersion := GetFieldVersion(field); fieldVersion > activeVersion {
				return RequireVersion(value.Type().String()+"."+field.Name, fieldVersion, activeVersion)
			}
			if err := checkValue(member, activeVersion); err != nil {
				return err
			}
		}
	}
	return nil
}

func isOmitted(value reflect.Value) bool {
	return value.IsZero() || (value.Kind() == reflect.Slice || value.Kind() == reflect.Map) && value.Len() == 0
}
