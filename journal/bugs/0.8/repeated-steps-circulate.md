# Repeated steps circulate in a live crew

> A crew and its gateway asked each other for their neighborhoods without end.

**How it showed.** In a simulation of release 0.7.0, a gateway received 1.4 MB of requests, inventories and sets in one hour, and almost no entries. One step of the
simulator took 144 s. With [demands](../../decisions/relay-demands.md) it became common, since stream 0x46 no longer levels a crew's logs: one tablet of 400 used 69 s of CPU, against a median of 1.4.

**Cause.** A log of each request and its outcome showed a cycle of three parts.

1. The fourth request of a round merges all remaining classes of boards. It states their common coverage, and for each board only a count of the further dots.
2. The sender chose the boards on which it covers more dots than that count. But it can send only up to a cut that it knows or can walk to. One archived entry without its
   causal past raises its count and not its cut. So it sent steps that the requester had, with or without entries.
3. The requester counted each step as news, and announced it to its other peers. They began a new round, whose fourth request had the same result.

Each repeated step also added its cut to the known cuts again, which displaced useful ones.

**Fix.** The sender compares the requester's counts with the cut that it can reach (`Plan::is_within_surplus`), which saves the bytes. The requester drops a step that adds neither coverage nor a cut, or that the session
has delivered before (`fetch/repeated_steps.rs`). That ends any such cycle, also one that forgotten cuts or merged coverage records would cause. It costs a hash of the cut and the scope for each step.

My first fix dropped only steps without entries, and the simulation still had cycles. Two randomized tests with 60 and 16 seeds did not find one: it takes four classes that no peer can serve.

**Test.** `demands::live_tablets_stop_asking_once_no_response_adds_history` counts the bytes of three live tablets in their second minute: 93,553 before, and below 200 with either half of the fix.
