package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

// sponsorFlags select who pays the fees. The zero value selects the sender.
type sponsorFlags struct {
	key keyFlags
	url string
}

func (f *sponsorFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "sponsor-url", "", "`URL` of a 'bucketchain sponsor' service that pays the fee")
	command.Flags().StringVar(&f.key.path, "sponsor-key", "", "key `file` of an account that pays the fee")
	command.Flags().StringVar(&f.key.passphrasePath, "sponsor-passphrase-file", "", "`file` whose first line is the passphrase of --sponsor-key (default: --passphrase-file, $"+wallet.PassphraseVariable+", or a prompt)")
	command.Flags().Var(&f.key.testAccount, "sponsor-test-account", "the `index` of a derived account, in place of --sponsor-key; test networks only")
	command.MarkFlagsMutuallyExclusive("sponsor-url", "sponsor-key", "sponsor-test-account")
}

// openSponsor returns nil if no flag selects one. defaultPassphrasePath may be empty.
func (f *sponsorFlags) openSponsor(command *cobra.Command, lightClient *client.Client, defaultPassphrasePath string) (client.Sponsor, error) {
	switch {
	case f.url != "" && client.CheckEndpointURL(f.url) != nil:
		return nil, errors.New("--sponsor-url is not an http or https URL")
	case f.url != "":
		return lightClient.NewHTTPSponsor(f.url), nil
	case f.key.path == "" && !f.key.testAccount.isSet:
		return nil, nil
	}
	if err := checkTestAccountUse(lightClient.Chain(), f.key.testAccount.isSet); err != nil {
		return nil, err
	}
	if f.key.passphrasePath = cmp.Or(f.key.passphrasePath, defaultPassphrasePath); f.key.path != "" {
		fmt.Fprintln(command.ErrOrStderr(), "Unlocking the sponsor's key.")
	}
	key, err := f.key.unlockKey(command)
	if errors.Is(err, wallet.ErrWrongPassphrase) {
		return nil, fmt.Errorf("--sponsor-key: %w; pass --sponsor-passphrase-file", err)
	} else if err != nil {
		return nil, fmt.Errorf("--sponsor-key: %w", err)
	}
	return lightClient.NewKeySponsor(key), nil
}
