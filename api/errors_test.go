package api

import (
	"encoding/json"
	"testing"
	"time"
)

func TestRefusalCarriesItsCauseRetryDelayAndExpectedNonce(t *testing.T) {
	plain := NewError(CodeOverloaded, "full")
	refusal := plain.WithCause(CauseNonceGap, 1500*time.Microsecond)
	refusal.ExpectedNonce = "0"
	const expected = `{"code":"overloaded","message":"full","cause":"nonce_gap","retry_after_ms":2,"expected_nonce":"0"}`
	if data, _ := json.Marshal(refusal); string(data) != expected {
		t.Errorf("JSON is %s, expected %s", data, expected)
	}
	if nonce, exists := refusal.GetExpectedNonce(); nonce != 0 || !exists || refusal.GetRetryDelay() != 2*time.Millisecond {
		t.Errorf("nonce is %d (%t) and delay is %s, expected 0 and 2ms", nonce, exists, refusal.GetRetryDelay())
	}
	if _, exists := plain.GetExpectedNonce(); exists || plain.GetRetryDelay() != time.Second {
		t.Errorf("an error without a cause has a nonce (%t) or the delay %s, expected none and 1s", exists, plain.GetRetryDelay())
	}
}
