# Halts under unevenly equivocating producers (not a bug)

An independent test of the core saw two halts while all producers sealed two headers and showed the second to a fifth of the honest hosts, which were killed, paused and wiped meanwhile.
Without those faults the first header becomes final. The logs of those two runs were not kept.

One of 14 further runs halted, with 4 producers and 10 hosts, of which 3 signed anything. All 7 honest hosts had restarted while the height was open. Three had lost their signing records, and the other four
reported that the height has two sealed headers and that they may have signed either. Only two honest hosts had signed, and none twice.

That is the [restart rule](../../docs/protocol.md#restarts): a host cannot tell an old record from a current one, so at a height with two seals it signs only the recorded header. The first header needs
7 hosts and is shown to 8, so two hosts that restart before they vote suffice for the halt. A double seal [may halt finality](../../docs/guarantees.md#halts), and relaxing the rule would allow a double signature.
Producers now name the two seals in `detail`.
