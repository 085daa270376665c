// A reporter of `node --test`. The summary of .ci/run collects its lines.

import { stripVTControlCharacters } from "node:util";

/** Yields one line with the name and message of each failed test. @param {AsyncIterable<import("node:test/reporters").TestEvent>} events */
export default async function* reportFailures(events) {
  for await (const { type, data } of events) {
    if (type !== "test:fail") continue;
    yield `FAIL ${data.name}: ${stripVTControlCharacters(data.details.error.message).replace(/\s+/g, " ")}\n`;
  }
}
