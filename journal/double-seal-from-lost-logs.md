# Lost ordering logs give a double seal (open)

A documented limit, shown on real processes by an independent test of the core. Two of four producers lose their logs after sealing a header. A pool quorum tells them, at different times,
that it knows no seal, and they seal another. Half of the hosts sign each, and finality halts. No checker signs twice. `TestKnownBugLostOrderingLogsGiveADoubleSeal` shows it, and resumes if the logs are kept.

The cause is that the answer "no seal" binds a host to nothing: it may sign the first header a moment later.

## Design

Make the answer a durable promise, as in the first phase of Paxos. The query names an attempt number of the instance, and a header names its attempt.
A host answers "no seal" only if it has signed nothing there, syncs the number first, and then signs no header of a lower attempt. Producers start the attempt with a pool quorum of promises.

A host still signs one header at a height, so safety is unchanged. The first header can then get votes only from the hosts outside that quorum, and from dishonest ones.
The quorum itself is free to sign the second.

## Why it is not built

- One dishonest producer could collect promises at every height, and so keep the honest seal from its votes. A query must therefore be signed by a quorum of producers.
- Hosts that signed the first header cannot sign the second. If they and the dishonest hosts have a third of the stake, the height still halts. Only a rule that lets a host sign
  a second header removes that, and a certificate is final because none does.
- It adds a header field and a field of the signing record, and has had neither the model nor the simulation's seeds.
