# A first fix of uploads from a full disk left the session of two full tablets open forever

- **Found by** an independent model tester of the fixes of storage, before their release.
- **Symptom.** Their live session discarded all that it received, also after both had space again. A single meeting never returned.
- **Cause.** A session that only serves sends no `Synced`, and ended only at the peer's `Synced`.
- **Fix.** It also ends after 5 s without a request, or 60 s on an uplink or with an archive. That covers any peer that withholds `Synced`.
- **Test.** The regression case `full_tablets_never_resume_session`.
- **Cost.** A meeting of two full tablets reports the full disk only after that timeout.
