# A retried creation gave a second board

- **Found by** the independent check of the record of clients' requests on 0.6.0.
- **Showed as** two boards with one name on all devices, after a restored tablet had repeated `POST /v1/boards`.
- **Cause.** The id was random. An earlier entry called that unfixable.
- **Fix.** The id [derives from the request](../../decisions/request-identity.md#boards).
- **Tests.** `safety/board_creation_retry_*`, and 600 random histories in `board_creations.rs`.
- **Cost.** Such ids are not consecutive, so each is a range of its own in a set of boards. That includes the boards of an import. Such a board is never private. Not measured.
