# One failed read emptied the mirror during its trim

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** The latest transactions and their request ids lost their local second copy.
- **Cause.** `trim_mirror` took an unreadable mirror for an empty one.
- **Fix.** A failed read ends the trim, and the next maintenance repeats it.
- **Test.** The regression case `failed_read_empties_mirror`.
- **Cost.** Not measured.
