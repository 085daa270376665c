# Several console tabs gave wrong outcomes, or none

**Found by** the review of 0.6.0, in Chromium against real nodes.

| how it showed | cause | fix | test |
|---|---|---|---|
| "Not saved" became "Saved" when another tab saved another field of the task. | Writes were matched by their description. | They are matched by a hash of their operations, without preconditions and new ids. | `tabs.test.js` |
| A form still said "Submit it again" after another tab had repeated its draw. | Only messages about earlier writes were replaced. | A form keeps the writes that its message reports. | `tabs.test.js` |
| After a sign-out and sign-in in another tab, a save had no visible outcome. | Nothing ever left the sign-in screen. | A status that loads shows the application again. | `tabs.test.js` |
| Three windows on All items stopped updating. | Two streams each took the browser's six connections. | One tab has the streams and notifies the others, which send their query once for each change. They also poll, in case that tab has crashed. | `query-view.test.js`, with seven windows |
| A second tap on Save opened another task. | It hit what the form had covered. | The page ignores taps for 0.5 s after a form closes. | `query-view.test.js` |

One stream for each window would only have moved the limit to six windows. Web Locks would elect the owner more simply, but need a secure origin.

**Cost.** A window without the streams scans for All items at each change and every 3 s. Not measured.
