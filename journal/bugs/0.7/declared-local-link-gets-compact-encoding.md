# A link that was declared local got the encoding of an uplink

Found in the profile of a fleet run, in which the codec had over a fifth of all CPU time.

**Cause.** A long catch-up, an urgent snapshot and a gateway's choice of a state transfer assume an uplink until the link is known to be local. `is_known_local` counted a measurement, but not
`--local-peer` or `"local":true`, although those promise a local link at any rate.

**Fix.** It counts the declaration too.

**Test.** `a_declared_class_overrides_the_measurement_and_metered_overrides_local`.

**Cost.** Such a catch-up on a declared link takes more bytes, as it does on a measured one. Neither that nor the gain in CPU time was measured by itself.
