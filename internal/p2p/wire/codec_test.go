package wire_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/protocol"
)

// encodeWithField returns the encoding of the zero message of messageType, with the CBOR of value in one field.
func encodeWithField(t *testing.T, messageType reflect.Type, fieldIndex int, value any) []byte {
	fields := make([]reflect.StructField, messageType.NumField())
	for index := range fields {
		if fields[index] = messageType.Field(index); fields[index].Name == "_" {
			fields[index] = reflect.StructField{Name: "_", PkgPath: "wire_test", Type: fields[index].Type, Tag: fields[index].Tag}
		}
	}
	fields[fieldIndex].Type = reflect.TypeFor[any]()
	edited := reflect.New(reflect.StructOf(fields))
	edited.Elem().Field(fieldIndex).Set(reflect.ValueOf(value))
	body, err := cbor.Marshal(edited.Interface())
	if err != nil {
		t.Fatal(err)
	}
	return append(wire.Encode(reflect.New(messageType).Interface())[:1], body...)
}

func TestEveryMessageTypeRoundTripsAndNoPrefixDecodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, messageType := range wire.ListMessageTypes() {
		message := wire.Message(reflect.New(messageType).Interface())
		for range 50 {
			encoded := wire.Encode(message)
			frame := bytes.Clone(encoded)
			decoded, err := wire.Decode(frame)
			clear(frame) // The transport reuses it.
			if err != nil || !bytes.Equal(wire.Encode(decoded), encoded) {
				t.Fatalf("%s %x does not round-trip: %v", messageType.Name(), encoded, err)
			}
			if _, err := wire.Decode(encoded[:random.IntN(len(encoded))]); !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("a prefix of %s %x has the error %v, expected ErrMalformed", messageType.Name(), encoded, err)
			}
			if mutated := wiretest.MutateMessage(random, message, 2); mutated != nil {
				message = mutated
			}
		}
	}
}

func TestLongTransferListHasTheLibrarysEncoding(t *testing.T) {
	checkedCount := 0
	for _, messageType := range wire.ListMessageTypes() {
		for _, count := range []int{399, 400, 1000} {
			message, transfers := reflect.New(messageType), make(protocol.TransferList, count)
			transfers[1].Memo = "memo"
			for field, value := range message.Elem().Fields() {
				if field.Type == reflect.TypeOf(transfers) {
					value.Set(reflect.ValueOf(transfers))
					checkedCount++
				}
			}
			expected, _ := cbor.Marshal(message.Interface())
			if actual := wire.AppendEncoded([]byte{7}, message.Interface()); actual[0] != 7 || !bytes.Equal(actual[2:], expected) {
				t.Errorf("%s with %d transfers differs from the library's encoding", messageType.Name(), count)
			}
		}
	}
	if checkedCount == 0 {
		t.Error("no message has a list of transfers")
	}
}

func TestProtocolValueDecodesOnlyFromItsCanonicalBytes(t *testing.T) {
	bodyType := reflect.TypeFor[wire.MissingTransfers]()
	if _, err := wire.Decode(encodeWithField(t, bodyType, 1, &protocol.TransferList{{Memo: "m"}})); err != nil {
		t.Fatal(err)
	}
	for name, encoded := range map[string][]byte{
		"transfer with an oversized memo": encodeWithField(t, bodyType, 1, []any{map[string]any{"Memo": strings.Repeat("m", protocol.MaxMemoSize+1)}}),
		"certificate as a map":            encodeWithField(t, reflect.TypeFor[wire.Final](), 0, map[string]any{"ListSet": make([]protocol.Hash, 17)}),
		"short hash":                      encodeWithField(t, bodyType, 0, []byte{1}),
	} {
		if _, err := wire.Decode(encoded); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func TestListOfOneByteElementsAllocatesLittle(t *testing.T) {
	const elementCount, maxBytesPerElement = 4000, 8
	for _, messageType := range wire.ListMessageTypes() {
		for index := range messageType.NumField() {
			if messageType.Field(index).Type.Kind() != reflect.Slice {
				continue
			}
			for _, element := range []cbor.RawMessage{{0x00}, {0x40}, {0x80}, {0xa0}, {0xf6}} {
				encoded := encodeWithField(t, messageType, index, slices.Repeat([]cbor.RawMessage{element}, elementCount))
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				_, err := wire.Decode(encoded)
				runtime.ReadMemStats(&after)
				if size := after.TotalAlloc - before.TotalAlloc; err == nil || size > elementCount*maxBytesPerElement {
					t.Errorf("%s.%s of %x elements: allocated %d bytes with the error %v", messageType.Name(), messageType.Field(index).Name, element, size, err)
				}
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 0))
	for _, messageType := range wire.ListMessageTypes() {
		message := reflect.New(messageType).Interface()
		f.Add(wire.Encode(message))
		if mutated := wiretest.MutateMessage(random, message, 8); mutated != nil {
			f.Add(wire.Encode(mutated))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := wire.Decode(data)
		if err != nil {
			return
		}
		// A node stores and forwards what it decoded, so that must decode again.
		if again, err := wire.Decode(wire.Encode(message)); err != nil || !reflect.DeepEqual(again, message) {
			t.Fatalf("%T changes when it is encoded and decoded again: %v", message, err)
		}
	})
}

func TestFullBatchOfTheLargestTransfersDecodes(t *testing.T) {
	deposit := protocol.Transfer{Memo: string(make([]byte, protocol.MaxMemoSize))}
	deposit.SetDeposit(protocol.Deposit{})
	if _, err := wire.Decode(wire.Encode(&wire.Transfers{Transfers: slices.Repeat([]protocol.Transfer{deposit}, wire.MaxForwardedCount)})); err != nil {
		t.Fatal(err)
	}
}
