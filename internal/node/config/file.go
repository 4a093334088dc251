package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/gateway"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/producer"
)

// Read returns the role's defaults overlaid with the file at path, unless that is empty. It leaves relative paths as they are.
func Read(path string, role api.Role) (*Config, error) {
	config := NewDefault(role)
	if path == "" {
		return config, nil
	}
	if err := decodeFile(path, config); err != nil {
		return nil, err
	}
	return config, nil
}

// Load reads the file at path, resolves its paths, applies overrides with Set and validates the result.
func Load(path string, role api.Role, overrides ...string) (*Config, error) {
	config, err := Read(path, role)
	if err != nil {
		return nil, err
	}
	config.ResolvePaths(filepath.Dir(path))
	if err := config.Set(overrides...); err != nil {
		return nil, err
	}
	if err := config.Validate(); err != nil {
		return nil, fmt.Errorf("configuration %s: %w", cmp.Or(path, "from flags"), err)
	}
	return config, nil
}

// Set applies assignments such as "producer.archive=true". A value that is not a TOML value is a string.
func (c *Config) Set(assignments ...string) error {
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return fmt.Errorf("setting %q has no value, expected KEY=VALUE", assignment)
		}
		if toml.Unmarshal([]byte("value="+value), new(any)) != nil {
			value = strconv.Quote(value)
		}
		if err := decodeStrictly([]byte(key+"="+value), c); err != nil {
			return fmt.Errorf("setting %q: %w", assignment, err)
		}
	}
	return nil
}

// FormatAssignment returns the assignment for Set that gives key a string value, whatever value looks like.
func FormatAssignment(key, value string) string { return key + "=" + strconv.Quote(value) }

// FormatListAssignment is FormatAssignment for a list of strings.
func FormatListAssignment(key string, values []string) string {
	quoted := make([]string, len(values))
	for index, value := range values {
		quoted[index] = strconv.Quote(value)
	}
	return key + "=[" + strings.Join(quoted, ",") + "]"
}

// Encode returns the commented TOML of the common keys and the role's section.
func (c *Config) Encode(role api.Role) []byte {
	file := struct {
		Common
		Producer *producer.Settings `toml:"producer,omitempty"`
		Checker  *checker.Settings  `toml:"checker,omitempty"`
		Leaf     *LeafSettings      `toml:"leaf,omitempty"`
		Gateway  *gateway.Settings  `toml:"gateway,omitempty"`
	}{Common: c.Common}
	switch role {
	case api.RoleProducer:
		file.Producer = &c.Producer
	case api.RoleGateway:
		file.Gateway = &c.Gateway
	default:
		file.Checker, file.Leaf = &c.Checker, &c.Leaf
	}
	return encode(file)
}

// Save atomically writes the version and the keys that differ from the defaults, so that the others follow the
// defaults of later releases.
func (c *Config) Save(path string, role api.Role) error {
	var values, defaults map[string]any
	if err := errors.Join(toml.Unmarshal(c.Encode(role), &values), toml.Unmarshal(NewDefault(role).Encode(role), &defaults)); err != nil {
		return err
	}
	delete(defaults, "version")
	deleteDefaults(values, defaults)
	content := fmt.Sprintf("# An omitted key has its default. 'bucketchain config %s' prints and explains every key.\n%s", role, encode(values))
	return durablefile.Replace(path, durablefile.Public, strings.NewReader(content))
}

func deleteDefaults(values, defaults map[string]any) {
	for key, value := range values {
		if reflect.DeepEqual(value, defaults[key]) {
			delete(values, key)
		} else if table, isTable := defaults[key].(map[string]any); isTable {
			deleteDefaults(value.(map[string]any), table)
		}
	}
}

func encode(value any) []byte {
	data, err := toml.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("config: %T is not encodable: %v", value, err))
	}
	return data
}

func decodeFile(path string, value any) error {
	data, err := durablefile.ReadText(path)
	if err != nil {
		return err
	}
	if err := decodeStrictly(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// obsoleteKeys are in every file that release 0.1 generated. They are ignored.
var obsoleteKeys = regexp.MustCompile(`^(checker\.relay|(checker|producer)\.relay\.(strategy|data_shards|total_shards))$`)

// decodeStrictly decodes TOML into value. Its errors name the line, and each unknown key.
func decodeStrictly(data []byte, value any) error {
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(value)
	if unknown := (*toml.StrictMissingError)(nil); errors.As(err, &unknown) {
		var faults []error
		for _, fault := range unknown.Errors {
			if key := strings.Join(fault.Key(), "."); !obsoleteKeys.MatchString(key) {
				line, _ := fault.Position()
				faults = append(faults, fmt.Errorf("line %d: unknown key %q", line, key))
			}
		}
		return errors.Join(faults...)
	}
	if fault := (*toml.DecodeError)(nil); errors.As(err, &fault) {
		line, _ := fault.Position()
		return fmt.Errorf("line %d: %w\n%s", line, err, fault.String())
	}
	return err
}
