# One failed read erased the day's link counts

- **Found by** an independent model tester of the operator's tools and storage.
- **Symptom.** 150 kB became 776 B, which also reset the uplink quota.
- **Cause.** `read_day` returned no counts on any error, and the next save replaced the file.
- **Fix.** A day's file is replaced only after it has been read and added. Each use repeats a failed read, and `GET /v1/links` reports
  it.
- **Test.** The regression case `failed_read_erases_link_counts`.
- **Cost.** Not measured.
