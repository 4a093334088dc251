package notify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	secretPrefix   = "whsec_"
	minSecretSize  = 24
	webhookTimeout = 15 * time.Second
	maxAnswerSize  = 64 << 10
	// defaultPause follows status 429 without Retry-After, and maxPause bounds that header.
	defaultPause = time.Second
	maxPause     = time.Hour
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

// parseWebhookURL returns the URL without surrounding white space. Its error omits the URL, which may hold a secret.
func parseWebhookURL(text string) (string, error) {
	text = strings.TrimSpace(text)
	if target, err := url.Parse(text); err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Hostname() == "" {
		return "", errors.New("--webhook is not an http or https URL; write a /, ? or # in its password as %2F, %3F or %23")
	}
	return text, nil
}

// webhook posts messages with the headers of the Standard Webhooks specification. It is safe for concurrent use.
type webhook struct {
	url        string
	key        []byte
	httpClient *http.Client
	// slots bounds the requests in progress.
	slots *semaphore.Weighted

	mutex sync.Mutex
	// resumeTime is the end of the pause that the receiver has asked for.
	resumeTime time.Time
}

func computeSignature(key []byte, id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// refusal is a response without a 2xx status. pause is the time that it asks for, or 0.
type refusal struct {
	status int
	pause  time.Duration
}

func (r *refusal) Error() string {
	if r.pause > 0 {
		return fmt.Sprintf("the status is %d, with a pause of %s", r.status, r.pause.Round(time.Second))
	}
	return fmt.Sprintf("the status is %d, expected 2xx", r.status)
}

func getPause(err error) time.Duration {
	if failure, ok := errors.AsType[*refusal](err); ok {
		return failure.pause
	}
	return 0
}

// postEvent makes one attempt once a slot is free and the receiver's pause has ended, and returns the request's duration.
// With mayPause, a pause that the response asks for applies to every request.
func (w *webhook) postEvent(ctx context.Context, event *Event, mayPause bool) (time.Duration, error) {
	body, err := json.Marshal(event)
	if err != nil {
		return 0, err
	}
	if err := w.slots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer w.slots.Release(1)
	for pause := w.extendPause(0); pause > 0 && ctx.Err() == nil; pause = w.extendPause(0) {
		timing.Sleep(ctx, pause)
	}
	startTime := time.Now()
	if err = w.postMessage(ctx, event.Data.ID.String(), body); err != nil {
		if mayPause {
			w.extendPause(getPause(err))
		}
		err = fmt.Errorf("the webhook of payment %s in block %d failed: %w", event.Data.ID, event.Data.Number, err)
	}
	return time.Since(startTime), err
}

// extendPause makes the pause last at least duration from now, and returns what remains of it.
func (w *webhook) extendPause(duration time.Duration) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	duration = max(duration, w.resumeTime.Sub(now))
	w.resumeTime = now.Add(duration)
	return duration
}

// postMessage succeeds only with a 2xx status.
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
	if response.StatusCode/100 == 2 {
		return nil
	}
	return &refusal{response.StatusCode, getRequestedPause(response)}
}

// getRequestedPause reads Retry-After as seconds or as a date on the receiver's clock.
func getRequestedPause(response *http.Response) time.Duration {
	text := response.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxPause)
	}
	if retryTime, err := http.ParseTime(text); err == nil {
		responseTime, _ := http.ParseTime(response.Header.Get("Date"))
		return min(retryTime.Sub(cmp.Or(responseTime, time.Now())), maxPause)
	}
	if response.StatusCode == http.StatusTooManyRequests {
		return defaultPause
	}
	return 0
}

// isUnreachable reports whether a request failed before the receiver could see its content.
func isUnreachable(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}
