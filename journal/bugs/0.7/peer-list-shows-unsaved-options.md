# `peer list` showed unsaved options as saved

**Found by** the review of 0.6.0, in its tests of users and clients.

**How it showed.** A row said `now and after a restart  metered`, and the restart dialed without that option.

**Cause.** Live and saved peers were matched by address only.

**Fix.** They are matched with their options, and a difference gives two rows.

**Test.** `answers/peer_list_shows_unsaved_options_as_saved`

**Cost.** None.
