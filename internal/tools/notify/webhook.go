package notify

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
)

const (
	secretPrefix   = "whsec_"
	minSecretSize  = 24
	webhookTimeout = 15 * time.Second
	maxAnswerSize  = 64 << 10
)

// loadSecret returns the key in the file at path. With mayCreate, a missing file gets a random key.
func loadSecret(path string, mayCreate bool) ([]byte, error) {
	if mayCreate {
		key := make([]byte, sha256.Size)
		rand.Read(key)
		err := durablefile.Create(path, durablefile.Private, strings.NewReader(secretPrefix+base64.StdEncoding.EncodeToString(key)+"\n"))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	content, err := durablefile.ReadText(path)
	if err != nil {
		return nil, err
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(content)), secretPrefix))
	if err != nil || len(key) < minSecretSize {
		return nil, fmt.Errorf("%s does not hold %s and the base64 of at least %d bytes", path, secretPrefix, minSecretSize)
	}
	return key, nil
}

// webhook posts messages with the headers of the Standard Webhooks specification.
type webhook struct {
	url        string
	key        []byte
	httpClient *http.Client
}

func computeSignature(key []byte, id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// postMessage makes one attempt, which succeeds only with a 2xx status.
func (w *webhook) postMessage(ctx context.Context, id string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, webhookTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", computeSignature(w.key, id, timestamp, body))
	response, err := w.httpClient.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err // The URL may hold a secret.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswerSize) // This only keeps the connection open.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the status is %d, expected 2xx", response.StatusCode)
	}
	return nil
}
