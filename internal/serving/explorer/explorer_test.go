package explorer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func sendRequest(t *testing.T, method, path string) *httptest.ResponseRecorder {
	t.Helper()
	recorder := httptest.NewRecorder()
	NewHandler().ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), method, path, nil))
	return recorder
}

func TestEveryFileHasItsTypeAndThePolicy(t *testing.T) {
	for path, contentType := range map[string]string{
		"/": "text/html", "/page.js": "javascript", "/worker.js": "javascript", "/page.css": "text/css", "/icon.svg": "image/svg+xml",
	} {
		response := sendRequest(t, http.MethodGet, path)
		header := response.Header()
		if response.Code != http.StatusOK || response.Body.Len() == 0 || !strings.Contains(header.Get("Content-Type"), contentType) {
			t.Errorf("GET %s: status %d, %d bytes, header %v", path, response.Code, response.Body.Len(), header)
		}
		if policy := header.Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'none'") || strings.Contains(policy, "unsafe") {
			t.Errorf("GET %s: Content-Security-Policy is %q", path, policy)
		}
	}
}

func TestOtherPathsAndMethodsAreRefused(t *testing.T) {
	for _, path := range []string{"/missing", "/static/page.js", "/explorer.go", "/..%2Fexplorer.go"} {
		if status := sendRequest(t, http.MethodGet, path).Code; status != http.StatusNotFound && status != http.StatusBadRequest {
			t.Errorf("GET %s: status %d, expected 404 or 400", path, status)
		}
	}
	if status := sendRequest(t, http.MethodPost, "/").Code; status != http.StatusMethodNotAllowed {
		t.Errorf("POST /: status %d, expected 405", status)
	}
}
