package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/protocol"
)

// amountUsage ends the usage of every amount flag.
const amountUsage = `; a count of the smallest unit, or an amount such as "12.50 INR"`

var errUnitUnknown = errors.New("the chain's unit is not known yet")

// amountValue makes an integer flag an amount. It passes the count of the smallest unit to that flag.
type amountValue struct {
	pflag.Value
	// pendingText is the flag's text while it waits for the unit, and otherwise empty.
	pendingText string
}

func (v *amountValue) Type() string { return "amount" }

func (v *amountValue) Set(text string) error {
	v.pendingText = ""
	err := v.setAmount("the value", text, func() (protocol.Unit, error) { return protocol.Unit{}, errUnitUnknown })
	if errors.Is(err, errUnitUnknown) {
		v.pendingText = text
		return nil
	}
	return err
}

func (v *amountValue) setAmount(name, text string, getUnit func() (protocol.Unit, error)) error {
	amount, err := csvtable.ParseAmount(name, text, getUnit)
	if err != nil {
		return err
	}
	return v.Value.Set(strconv.FormatUint(amount, 10))
}

// declareAmountFlags makes the integer flags with names take amounts. They have their values before command's RunE.
// getUnit is called only for an amount that is not a whole number.
func declareAmountFlags(command *cobra.Command, getUnit func() (protocol.Unit, error), names ...string) {
	for _, name := range names {
		flag, previous := command.Flags().Lookup(name), command.PreRunE
		value := &amountValue{Value: flag.Value}
		flag.Value, flag.Usage = value, flag.Usage+amountUsage
		command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
			if previous != nil {
				err = previous(command, arguments)
			}
			if err == nil && value.pendingText != "" {
				err = value.setAmount("--"+name, value.pendingText, getUnit)
			}
			return err
		}
	}
}

// declareGenesisAmountFlags is declareAmountFlags for the amounts of a configuration whose unit the flags have set.
func declareGenesisAmountFlags(command *cobra.Command, unit *protocol.Unit, names ...string) {
	declareAmountFlags(command, func() (protocol.Unit, error) { return *unit, nil }, names...)
}

// overrideUnit returns unit with each field of flagUnit whose flag was given.
func overrideUnit(unit, flagUnit protocol.Unit, given *pflag.FlagSet) protocol.Unit {
	if given.Changed("unit") {
		unit.Name = flagUnit.Name
	}
	if given.Changed("unit-decimals") {
		unit.Decimals = flagUnit.Decimals
	}
	return unit
}

// newUnitReader returns a function that reads the unit of the chain once. A configuration can change the unit, so the
// function asks the endpoints for the latest block. Without any, it returns the unit that the wallet has last seen.
func (f *walletNetworkFlags) newUnitReader(command *cobra.Command) func() (protocol.Unit, error) {
	return sync.OnceValues(func() (unit protocol.Unit, _ error) {
		isOffline := f.isOffline()
		ctx, cancel := context.WithTimeout(command.Context(), defaultSendTimeout)
		defer cancel()
		if err := client.RetryWhileBusy(ctx, func() error {
			lightClient, err := f.openClient(ctx, isOffline)
			if err == nil && !isOffline {
				_, err = lightClient.RefreshLatestCertificate(ctx)
			}
			if err != nil {
				return err
			}
			if unit = lightClient.Chain().GetUnit(); isOffline && unit == (protocol.Unit{}) {
				return errors.New("this state directory has seen none, and the chain may have set one since; pass --endpoints")
			}
			return nil
		}); err != nil {
			return unit, fmt.Errorf("reading the chain's unit, which a whole count of the smallest unit does not need: %w", err)
		}
		return unit, nil
	})
}
