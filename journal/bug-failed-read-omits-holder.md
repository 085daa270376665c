# One failed read left a holder out of the answer

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** The holders of a transaction had status 200, with a device in neither list.
- **Cause.** `CacheKey::load_value` turns an error into a missing value, which suits only values whose loss costs bytes.
- **Fix.** The holders and the record of arrivals return the error.
- **Test.** The regression case `failed_read_omits_holder`.
- **Cost.** Not measured.
