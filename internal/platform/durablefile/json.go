package durablefile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
)

// JSON is file content that encodes Value as indented JSON.
type JSON struct{ Value any }

// WriteTo implements io.WriterTo.
func (j JSON) WriteTo(writer io.Writer) (int64, error) {
	data, err := json.MarshalIndent(j.Value, "", "  ")
	if err != nil {
		return 0, err
	}
	return bytes.NewReader(append(data, '\n')).WriteTo(writer)
}

// ReadJSON decodes the file at path into value, which has a "format" field. The file's "format" must equal format,
// which names its kind and version, or one of earlierFormats. The file must have no unknown field.
func ReadJSON(path, format string, value any, earlierFormats ...string) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	var envelope struct {
		Format string `json:"format"`
	}
	if err := json.Unmarshal(data, &envelope); err != nil {
		return fmt.Errorf("%s is not a %s file: %w", path, format, err)
	}
	if envelope.Format != format && !slices.Contains(earlierFormats, envelope.Format) {
		return fmt.Errorf("%s has format %.64q, expected %q", path, envelope.Format, format)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
