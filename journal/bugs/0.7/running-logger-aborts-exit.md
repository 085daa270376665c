# A running logger aborted a Python app at exit

**Found by** the review of 0.6.0, in its test of the bindings.

**How it showed.** SIGABRT, if the logger had replaced itself or blocked for over 5 s.

**Cause.** CPython ends a thread at exit by unwinding its stack, which had Rust frames.

**Fix.** The wheel runs the logger on a daemon thread of Python. The library's thread only waits for it, and `set_logger` releases that wait. The bare generated module has no such wrapper.

**Test.** `test_a_program_exits_although_its_logger_never_returns`

**Cost.** One more thread, and two thread switches for each record. Not measured.
