package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

const signedSettingsFormat = "bucketchain/signed-settings/v1"

// signedSettingsFile names the configuration of a member's latest consent to a migration. It is beside the keys.
type signedSettingsFile struct {
	Format            string        `json:"format"`
	ConfigurationHash protocol.Hash `json:"configuration_hash"`
}

func (m *Member) getSignedSettingsPath() string {
	return filepath.Join(filepath.Dir(m.keysFile), fmt.Sprintf("%s.%s.signed-settings.json", m.Keys.Name, m.Chain.ID))
}

// SaveSignedSettings makes Migrate refuse a plan whose configuration has another hash.
func (m *Member) SaveSignedSettings(configurationHash protocol.Hash) error {
	return durablefile.Replace(m.getSignedSettingsPath(), durablefile.Public, durablefile.JSON{Value: signedSettingsFile{signedSettingsFormat, configurationHash}})
}

// checkSignedSettings refuses a plan that this member's latest consent has replaced. Earlier consents stay valid, so two
// plans can exist, and their nodes would reject each other's blocks.
func (m *Member) checkSignedSettings(plan *protocol.Chain) error {
	var file signedSettingsFile
	if err := durablefile.ReadJSON(m.getSignedSettingsPath(), signedSettingsFormat, &file); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || file.ConfigurationHash == plan.GetMigration().Configuration.Configuration.Hash() {
		return err
	}
	return fmt.Errorf("the plan does not have the settings that %s signed last, so the other nodes may run another plan; "+
		"if all operators use this one, repeat 'migrate sign' with its settings", m.Keys.Name)
}
