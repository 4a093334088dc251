package wiretest

import (
	"math"
	"math/rand/v2"
	"reflect"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// MutateMessage returns a copy of message in which count seeded fields have boundary values: nil, zero, adjacent and
// maximal integers, and empty, truncated or extended lists. It returns nil if wire.Decode rejects the result.
func MutateMessage(random *rand.Rand, message wire.Message, count int) wire.Message {
	mutated, err := wire.Decode(wire.Encode(message))
	if err != nil {
		return nil
	}
	for range count {
		mutateValue(random, reflect.ValueOf(mutated).Elem())
	}
	if mutated, err = wire.Decode(wire.Encode(mutated)); err != nil {
		return nil
	}
	return mutated
}

// mutateValue changes value, or one seeded value that it contains.
func mutateValue(random *rand.Rand, value reflect.Value) {
	switch {
	case !value.CanSet():
	case value.CanUint():
		old := value.Uint()
		choices := []uint64{0, 1, old - 1, old + 1, old + 2, 64, 255, math.MaxInt32, math.MaxInt64 + 1, math.MaxUint64 - 2, math.MaxUint64}
		value.SetUint(choices[random.IntN(len(choices))])
	case value.CanInt():
		choices := []int64{0, -1, -2, value.Int() + 1, math.MinInt32, math.MaxInt32}
		value.SetInt(choices[random.IntN(len(choices))])
	case value.Kind() == reflect.Bool:
		value.SetBool(!value.Bool())
	case random.IntN(8) == 0:
		value.SetZero()
	case value.Kind() == reflect.Pointer && value.IsNil():
		value.Set(reflect.New(value.Type().Elem()))
	case value.Kind() == reflect.Pointer:
		mutateValue(random, value.Elem())
	case value.Kind() == reflect.Struct && value.NumField() > 0:
		mutateValue(random, value.Field(random.IntN(value.NumField())))
	case value.Kind() == reflect.Array:
		mutateValue(random, value.Index(random.IntN(value.Len())))
	case value.Kind() == reflect.Slice:
		mutateSlice(random, value)
	}
}

func mutateSlice(random *rand.Rand, slice reflect.Value) {
	switch choice := random.IntN(6); {
	case slice.Len() == 0 || choice == 0:
		slice.Set(reflect.Append(slice, reflect.Zero(slice.Type().Elem())))
	case choice == 1:
		slice.SetLen(random.IntN(slice.Len()))
	case choice == 2:
		slice.Set(reflect.AppendSlice(slice, slice))
	default:
		mutateValue(random, slice.Index(random.IntN(slice.Len())))
	}
}
