# `wallet sign -` signed at a terminal without asking

**Found by** an independent test of the integrations.

**Cause.** Standard input that was not a terminal counted as a script, also when it carried the payment.

**Fix.** If standard input is the payment, the command asks on `/dev/tty`. Without a controlling terminal it signs as before.

**Cost.** A script that pipes a payment and is started from a terminal needs `--yes`.

**Test.** `TestPipedPaymentIsConfirmedOnTheControllingTerminal`.
