# A damaged `api-token` prevented every start

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** The start failed with "stream did not contain valid UTF-8".
- **Cause.** Only `enroll` generated a token.
- **Fix.** The API server replaces a token that is missing, empty or not text, in place, and logs that. Clients must read it again.
- **Test.** The regression case `damaged_token_blocks_start`.
- **Cost.** Not measured.
